#include "consensus/recovery/roll_call.h"

#include "base/sabotage.h"

namespace poolkv::consensus {

bool has_seen_beyond(const std::vector<ObservedCommit>& observed_commits, EntryId best) {
  return std::ranges::any_of(observed_commits, [&](const ObservedCommit& seen) {
    return EntryId{seen.term_span.term, seen.term_span.last} > best;
  });
}

// Those that a backup has as silent may have returned since, and be its only witnesses. So any two
// sets that pass must share an owner.
void RollCall::take(const Attendance& attendance) {
  present_ = attendance.present;
  absent_ = attendance.missing;
  awaits_strangers_ = attendance.lacks_strangers;
  wins_a_tie_ = attendance.present_and_live > attendance.missing.size();
  if (enforced(Safeguard::kAwaitSilentOwners)) {
    absent_.insert(absent_.end(), attendance.silent.begin(), attendance.silent.end());
  }
  drop_the_excused();
}

void RollCall::excuse(const std::vector<std::string>& owners) {
  excused_.insert(owners.begin(), owners.end());
  drop_the_excused();
}

void RollCall::drop_the_excused() {
  std::erase_if(absent_, [&](const std::string& owner) { return excused_.contains(owner); });
}

std::span<const std::string> RollCall::awaited_owners() const {
  const bool are_enough =
      present_ + (wins_a_tie_ ? 1 : 0) > absent_.size() || !enforced(Safeguard::kAwaitOwners);
  return are_enough ? std::span<const std::string>() : absent_;
}

bool RollCall::allows_floor(bool most_voters_have_floors) const {
  return ((awaited_owners().empty() && !awaits_strangers_) || most_voters_have_floors) &&
         (!lacks_seen_entries_ || !enforced(Safeguard::kAwaitSeenEntries));
}

}  // namespace poolkv::consensus
