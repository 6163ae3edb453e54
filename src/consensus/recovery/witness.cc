#include "consensus/recovery/witness.h"

#include "base/sabotage.h"

namespace poolkv::consensus {

bool Witness::accepts(const MembershipHistory& membership_history) const {
  const bool satisfies_masters = (membership_history.has(own_) && membership_history.has(heard_)) ||
                                 !enforced(Safeguard::kMastersWitness);
  return satisfies_masters && satisfies_owners(membership_history);
}

bool Witness::is_supplanted_by(const MembershipHistory& membership_history) const {
  const auto is_news = [&](const ObservedCommit& seen) { return !own_in_.has(seen.change_id); };
  return !membership_history.has(own_) && satisfies_owners(membership_history) &&
         std::ranges::any_of(owners_, is_news);
}

void Witness::remember(const MembershipHistory& membership_history, LogIndex applied) {
  if (const ChangeId change_id = membership_history.newest_committed(applied); change_id > own_) {
    own_ = change_id;
    own_in_ = membership_history;
  }
}

void Witness::hear(const MembershipHistory& membership_history, LogIndex applied) {
  if (const ChangeId change_id = membership_history.newest_committed(applied);
      change_id > heard_ && accepts(membership_history)) {
    heard_ = change_id;
    heard_in_ = membership_history;
  }
}

// The master that was heard may have had a false history, which must not keep the true one out.
void Witness::take_owners_word(std::vector<ObservedCommit> observed_commits) {
  owners_ = std::move(observed_commits);
  if (!satisfies_owners(heard_in_)) {
    heard_ = {};
  }
}

std::optional<Past> Witness::past_of(MasterId master) const {
  const auto found = pasts_.find(master);
  return found != pasts_.end() ? std::optional(found->second) : std::nullopt;
}

Term Witness::highest_term_near(Term own) const {
  constexpr uint64_t kSpan = kLeastResetLeap / 2;
  Term highest = own;
  for (const ObservedCommit& seen : owners_) {
    if (raw(seen.term) / kSpan == raw(own) / kSpan) {
      highest = std::max(highest, seen.term);
    }
  }
  return highest;
}

bool Witness::satisfies_owners(const MembershipHistory& membership_history) const {
  return std::ranges::all_of(
      owners_, [&](const ObservedCommit& seen) { return membership_history.has(seen.change_id); });
}

}  // namespace poolkv::consensus
