#include "owner/core/cluster/departure.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

// Notes may be slow or lost, but an owner that answered long ago may have died since.
constexpr Duration kAnswerGoodFor = protocol::kSilentAfter;

}  // namespace

void Departure::begin() {
  stage_ = Stage::kStopping;
  fleet_.leave();
}

void Departure::ask_others() {
  if (stage_ != Stage::kStopping) {
    return;
  }
  for (const Incarnation other : fleet_.others_present()) {
    fleet_.post(other, protocol::Leaving{context_.self, context_.now});
  }
}

// Of owners that stop together the oldest goes first, or each would undo the other's answers.
void Departure::on_leaving(const protocol::Leaving& leaving) {
  if (stage_ == Stage::kServing || (stage_ == Stage::kStopping && leaving.sender < context_.self)) {
    last_answered_ = context_.now;
    fleet_.post(leaving.sender, protocol::Staying{context_.self, leaving.asked_at});
  }
}

void Departure::on_staying(const protocol::Staying& staying) {
  if (fleet_.find(staying.sender) != nullptr && staying.asked_at <= context_.now) {
    Time& asked_at = answers_[staying.sender];
    asked_at = std::max(asked_at, staying.asked_at);
  }
}

bool Departure::try_to_go(bool is_overdue) {
  const auto keeps_it_here = [&](const Copy& copy) {
    return may_be_last(copy) && (!is_overdue || enforced(Safeguard::kKeepLastCopies));
  };
  if ((is_overdue || is_drained()) && std::ranges::none_of(copies_.by_slot(), keeps_it_here)) {
    stage_ = Stage::kGone;
  }
  return stage_ == Stage::kGone;
}

bool Departure::is_drained() const {
  const Space& space = copies_.space();
  const size_t kept = space.count(BlockState::kSaved) + space.count(BlockState::kPinned) +
                      space.count(BlockState::kPending);
  return !fleet_.is_live(context_.self) &&
         (kept == 0 || fleet_.live_machines() < context_.settings.replicas);
}

size_t Departure::last_copies() const {
  return std::ranges::count_if(copies_.by_slot(),
                               [&](const Copy& copy) { return may_be_last(copy); });
}

bool Departure::may_be_last(const Copy& copy) const {
  if (copy.ended) {
    return false;
  }
  const auto holders = protocol::named(copy.holders);
  if (copy.role == Role::kPending) {
    // Another's put or a repair may be committed with this copy before this owner hears of it.
    return copy.value.id.writer != context_.self || !holders.empty();
  }
  return copy.role == Role::kSaved &&
         std::ranges::none_of(holders, [&](Incarnation holder) { return can_count_on(holder); });
}

bool Departure::can_count_on(Incarnation holder) const {
  const auto answer = answers_.find(holder);
  return answer != answers_.end() && answer->second > last_answered_ &&
         context_.now < answer->second + kAnswerGoodFor && fleet_.find(holder) != nullptr;
}

}  // namespace poolkv::owner
