#include "owner/core/repair/graceful_stop.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

// Notes may be slow or lost, but an owner that answered long ago may have died since.
constexpr Duration kAnswerGoodFor = protocol::kSilentAfter;
// So that the questions of a large pool neither hold the core up nor fill a link.
constexpr size_t kSlotsPerRound = 32768;
// For each partner. Saves wait in the same line there, and a whole fleet may be stopping.
constexpr size_t kMostBeingVerified = 4;

}  // namespace

void GracefulStop::begin() {
  stage_ = Stage::kStopping;
  began_ = context_.now;
  fleet_.leave();
}

void GracefulStop::ask_others() {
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

GracefulStop::Questions GracefulStop::next_questions() {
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
void GracefulStop::end_lap() {
  next_slot_ = 0;
  std::erase_if(partners_, [](const auto& entry) { return !entry.second.is_named; });
  for (auto& [incarnation, partner] : partners_) {
    partner.is_named = false;
  }
}

// Even with no values, since only a recent answer counts.
void GracefulStop::ask(Incarnation partner, std::span<const WriteId> values) {
  do {
    const auto some = values.first(std::min(values.size(), protocol::kMostValuesInNote));
    fleet_.post(partner,
                protocol::Leaving{context_.self, context_.now, {some.begin(), some.end()}});
    values = values.subspan(some.size());
  } while (!values.empty());
}

// Of owners that stop together the oldest goes first, or each would undo the other's answers.
void GracefulStop::on_leaving(const protocol::Leaving& leaving) {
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

void GracefulStop::on_staying(const protocol::Staying& staying) {
  const auto found = partners_.find(staying.sender);
  if (found == partners_.end() || staying.asked_at > context_.now ||
      staying.withdrawals < found->second.withdrawals) {
    return;
  }
  Partner& partner = found->second;
  if (std::exchange(partner.withdrawals, staying.withdrawals) != staying.withdrawals) {
    partner.values.clear();
    partner.to_verify.clear();
  }
  partner.asked_at = std::max(partner.asked_at, staying.asked_at);
  for (const WriteId value : staying.values) {
    if (copies_.peek(value) != nullptr && partner.values.emplace(value, Word::kHoldsIt).second) {
      partner.to_verify.push_back(value);
    }
  }
  verify_more(staying.sender, partner);
}

void GracefulStop::verify_more(Incarnation holder, Partner& partner) {
  while (!partner.to_verify.empty() && partner.being_verified.size() < kMostBeingVerified) {
    const WriteId value = partner.to_verify.front();
    partner.to_verify.pop_front();
    const Copy* copy = copies_.peek(value);
    if (copy == nullptr || copy->role != Role::kSaved) {
      partner.values.erase(value);
    } else if (!enforced(Safeguard::kVerifyBeforeLeaving)) {
      partner.values[value] = Word::kHasReadIt;
    } else if (partner.being_verified.insert(value).second) {
      verifier_.verify({copy->value, {holder}},
                       std::bind_front(&GracefulStop::on_verified, this, holder, value));
    }
  }
}

// After a failure the next lap asks for the value again, since the holder may only have been slow.
void GracefulStop::on_verified(Incarnation holder, WriteId value, bool is_good) {
  const auto found = partners_.find(holder);
  if (found == partners_.end()) {
    return;
  }
  Partner& partner = found->second;
  partner.being_verified.erase(value);
  if (partner.values.erase(value) > 0 && is_good) {
    partner.values[value] = Word::kHasReadIt;
  }
  verify_more(holder, partner);
}

bool GracefulStop::try_to_go(bool is_overdue) {
  const auto keeps_it_here = [&](const Copy& copy) {
    return may_be_last(copy) && (!is_overdue || enforced(Safeguard::kKeepLastCopies));
  };
  if ((is_overdue || is_drained()) && std::ranges::none_of(copies_.by_slot(), keeps_it_here)) {
    stage_ = Stage::kGone;
  }
  return stage_ == Stage::kGone;
}

bool GracefulStop::is_drained() const {
  const Space& space = copies_.space();
  const size_t kept = space.count(BlockState::kSaved) + space.count(BlockState::kPinned) +
                      space.count(BlockState::kPending);
  return !fleet_.is_live(context_.self) &&
         (kept == 0 || fleet_.live_machines() < context_.settings.replicas);
}

bool GracefulStop::is_or_may_be_holder() const {
  return std::ranges::any_of(copies_.by_slot(), [](const Copy& copy) {
    return !copy.ended && (copy.offers > 0 || copy.role == Role::kSaved);
  });
}

size_t GracefulStop::last_copies() const {
  return std::ranges::count_if(copies_.by_slot(),
                               [&](const Copy& copy) { return may_be_last(copy); });
}

bool GracefulStop::may_be_last(const Copy& copy) const {
  const auto has_it = [&](Incarnation holder) { return can_count_on(holder, copy.value.id); };
  const auto is_elsewhere = [&] {
    // An old record may name a holder that has been dismissed, and has not heard of that either.
    return (copies_.has_current_record(copy, began_) ||
            !enforced(Safeguard::kLeaveOnCurrentRecords)) &&
           std::ranges::any_of(protocol::named(copy.holders), has_it);
  };
  return !copy.ended && (copy.offers > 0 || (copy.role == Role::kSaved && !is_elsewhere()));
}

bool GracefulStop::can_count_on(Incarnation holder, WriteId value) const {
  const auto found = partners_.find(holder);
  if (found == partners_.end() || fleet_.find(holder) == nullptr) {
    return false;
  }
  const Partner& partner = found->second;
  const auto word = partner.values.find(value);
  return partner.asked_at > last_answered_ && context_.now < partner.asked_at + kAnswerGoodFor &&
         word != partner.values.end() && word->second == Word::kHasReadIt;
}

}  // namespace poolkv::owner
