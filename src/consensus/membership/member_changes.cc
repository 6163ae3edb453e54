#include "consensus/membership/member_changes.h"

#include "base/codec.h"
#include "base/sabotage.h"
#include "consensus/membership/placement.h"
#include "consensus/raft/quorum.h"

namespace poolkv::consensus {

MemberChanges::MemberChanges(Context& context, GroupId group, const ReplicaState& state, Raft& raft,
                             const Followers& followers)
    : context_(context),
      group_(group),
      state_(state),
      raft_(raft),
      followers_(followers),
      voters_(state.membership().voters),
      former_voters_(voters_) {}

std::vector<MasterId> MemberChanges::possible_voters() const {
  std::vector<MasterId> voters = voters_;
  std::ranges::copy_if(former_voters_, std::back_inserter(voters),
                       [&](MasterId voter) { return !contains(voters_, voter); });
  return voters;
}

std::vector<MasterId> MemberChanges::sound_voters(Time now) const {
  // Two disks that share a vote would be counted as two, and so make a group seem stronger.
  const std::optional<MasterId> outgoing = outgoing_voter(possible_voters());
  std::vector<MasterId> voters = voters_;
  std::erase_if(voters, [&](MasterId voter) {
    if (!contains(former_voters_, voter) || (outgoing && have_same_name(voter, *outgoing))) {
      return true;
    }
    if (voter == context_.options.self) {
      return !context_.would_lead;
    }
    const auto follower = followers_.find(voter);
    return follower == followers_.end() || now >= follower->second.sound_until;
  });
  return voters;
}

void MemberChanges::move_toward_placement(bool is_outdated, Time now) {
  const auto placement = context_.placements.find(group_);
  if (state_.is_changing_members() || !context_.placements_are_current ||
      placement == context_.placements.end()) {
    return;
  }
  const std::vector<MasterId> connected = context_.network.connected();
  std::vector<MasterId> keeping_up{context_.options.self};
  for (const auto& [master, follower] : followers_) {
    if (follower.keeps_up && follower.has_promised_until(now) && contains(connected, master)) {
      keeping_up.push_back(master);
    }
  }
  const std::vector<MasterId>& voters = state_.membership().voters;
  if (is_outdated) {
    std::erase_if(keeping_up, [&](MasterId master) { return !has_name_of(voters, master); });
  }
  GroupPlacement wanted = placement->second;
  for (const auto& [master, until] : context_.stranded) {
    if (group_ == kRootGroup && now < until && !contains(wanted.voters, master) &&
        !contains(wanted.observers, master)) {
      wanted.observers.push_back(master);
    }
  }
  auto change = next_change(state_.membership(), wanted, context_.options.self, keeping_up);
  const bool ends_a_vote = change && contains(voters, change->master) && !outgoing_voter(voters);
  if (change && !(is_outdated && ends_a_vote)) {
    change->change_id = context_.random.next() | 1;
    raft_.propose({.changes_members = true, .data = encode(*change)});
  }
}

// That an entry is committed reaches a disk only with a later entry. Until then a restart finds the
// former voters, and an idle group would stay so for ever.
void MemberChanges::on_applied() {
  if (state_.membership().voters != voters_) {
    former_voters_ = std::exchange(voters_, state_.membership().voters);
    seal_after_ = state_.last().index;
    if (enforced(Safeguard::kSealChanges)) {
      raft_.propose({});
    }
  }
  if (state_.applied().index > seal_after_ || !enforced(Safeguard::kSealChanges)) {
    former_voters_ = voters_;
  }
}

}  // namespace poolkv::consensus
