#include "owner/core/cluster/departure.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

// Notes may be slow or lost, but an owner that answered long ago may have died since.
constexpr Duration kAnswerGoodFor = protocol::kSilentAfter;
// So that the questions of a large pool neither hold the core up nor fill a link.
constexpr size_t kSlotsPerRound = 32768;

}  // namespace

void Departure::begin() {
  stage_ = Stage::kStopping;
  fleet_.leave();
}

void Departure::ask_others() {
  if (stage_ != Stage::kStopping) {
    return;
  }
  Questions questions = next_questions();
  for (const auto& [partner, answered] : partners_) {
    if (fleet_.is_present(partner)) {
      ask(partner, questions[partner]);
    }
  }
}

Departure::Questions Departure::next_questions() {
  Questions questions;
  const size_t end = std::min(copies_.slot_count(), next_slot_ + kSlotsPerRound);
  for (; next_slot_ < end; ++next_slot_) {
    const Copy& copy = copies_.by_slot()[next_slot_];
    for (const Incarnation holder : protocol::named(copy.holders)) {
      if (copy.role == Role::kSaved && !copy.ended && holder != context_.self) {
        Partner& partner = partners_[holder];
        partner.is_named = true;
        if (!partner.values.contains(copy.value.id)) {
          questions[holder].push_back(copy.value.id);
        }
      }
    }
  }
  if (next_slot_ == copies_.slot_count()) {
    end_lap();
  }
  return questions;
}

// To ask a former partner would only make it forget the answers that it has had.
void Departure::end_lap() {
  next_slot_ = 0;
  std::erase_if(partners_, [](const auto& entry) { return !entry.second.is_named; });
  for (auto& [incarnation, partner] : partners_) {
    partner.is_named = false;
  }
}

// Even with no values, since only a recent answer counts.
void Departure::ask(Incarnation partner, std::span<const WriteId> values) {
  do {
    const auto some = values.first(std::min(values.size(), protocol::kMostValuesInNote));
    fleet_.post(partner,
                protocol::Leaving{context_.self, context_.now, {some.begin(), some.end()}});
    values = values.subspan(some.size());
  } while (!values.empty());
}

// Of owners that stop together the oldest goes first, or each would undo the other's answers.
void Departure::on_leaving(const protocol::Leaving& leaving) {
  const bool stays =
      stage_ == Stage::kServing || (stage_ == Stage::kStopping && leaving.sender < context_.self);
  if (!stays || leaving.values.size() > protocol::kMostValuesInNote) {
    return;
  }
  protocol::Staying staying{context_.self, leaving.asked_at, leaving.values, copies_.withdrawals()};
  std::erase_if(staying.values,
                [&](WriteId value) { return !copies_.vouch_for(value, leaving.sender); });
  last_answered_ = context_.now;
  fleet_.post(leaving.sender, staying);
}

void Departure::on_staying(const protocol::Staying& staying) {
  const auto found = partners_.find(staying.sender);
  if (found == partners_.end() || staying.asked_at > context_.now ||
      staying.withdrawals < found->second.withdrawals) {
    return;
  }
  Partner& partner = found->second;
  if (std::exchange(partner.withdrawals, staying.withdrawals) != staying.withdrawals) {
    partner.values.clear();
  }
  partner.asked_at = std::max(partner.asked_at, staying.asked_at);
  for (const WriteId value : staying.values) {
    if (copies_.peek(value) != nullptr) {
      partner.values.insert(value);
    }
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

bool Departure::is_or_may_be_holder() const {
  return std::ranges::any_of(copies_.by_slot(), [](const Copy& copy) {
    return !copy.ended && (copy.offers > 0 || copy.role == Role::kSaved);
  });
}

size_t Departure::last_copies() const {
  return std::ranges::count_if(copies_.by_slot(),
                               [&](const Copy& copy) { return may_be_last(copy); });
}

bool Departure::may_be_last(const Copy& copy) const {
  const auto has_it = [&](Incarnation holder) { return can_count_on(holder, copy.value.id); };
  const bool is_only_here =
      copy.role == Role::kSaved && std::ranges::none_of(protocol::named(copy.holders), has_it);
  return !copy.ended && (copy.offers > 0 || is_only_here);
}

bool Departure::can_count_on(Incarnation holder, WriteId value) const {
  const auto found = partners_.find(holder);
  if (found == partners_.end() || fleet_.find(holder) == nullptr) {
    return false;
  }
  const Partner& partner = found->second;
  return partner.asked_at > last_answered_ && context_.now < partner.asked_at + kAnswerGoodFor &&
         partner.values.contains(value);
}

}  // namespace poolkv::owner
