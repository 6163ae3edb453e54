// What a group's log is made of.
#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace poolkv::consensus {

// Of two logs, the one whose last id is greater is the more up to date.
struct EntryId {
  Term term{};
  LogIndex index{};

  friend auto operator<=>(const EntryId&, const EntryId&) = default;
};

// Every group begins with a snapshot of an empty state here, so a replica with no log at all always
// gets a snapshot first, and learns the members from it.
inline constexpr EntryId kFoundation{Term{1}, LogIndex{1}};

// A reset raises a group's term by more than this. Elections that commit nothing never do, since a
// candidate first needs a quorum's consent, and then tries only a few times a second.
inline constexpr uint64_t kLeastResetLeap = 1 << 19;

struct Entry {
  EntryId id;
  bool changes_members = false;  // Then the data is a MemberChange.
  Bytes data;                    // Empty in an entry that only marks a moment.
};

// The numbers are those of etcd's ConfChangeType.
enum class Role : uint8_t { kVoter = 0, kNone = 1, kLearner = 3 };

struct MemberChange {
  Role role{};
  MasterId master{};
  EntryId refilled_to;  // See Refill. Zero says nothing.
};

// This member once began with an empty disk, and had to catch up to here. A log of its name that
// ends earlier is on a disk that was replaced, and lacks whatever the member acknowledged since.
struct Refill {
  MasterId master{};
  EntryId to;
};

inline EntryId refilled_to(const std::vector<Refill>& refills, MasterId master) {
  const auto found = std::ranges::find(refills, master, &Refill::master);
  return found != refills.end() ? found->to : EntryId{};
}

inline bool contains(const std::vector<MasterId>& masters, MasterId master) {
  return std::ranges::find(masters, master) != masters.end();
}

struct Membership {
  std::vector<MasterId> voters;
  std::vector<MasterId> learners;
  std::vector<Refill> refills;

  Role role_of(MasterId master) const {
    if (contains(voters, master)) {
      return Role::kVoter;
    }
    return contains(learners, master) ? Role::kLearner : Role::kNone;
  }

  void apply(const MemberChange& change) {
    if (change.role == Role::kNone || change.refilled_to != EntryId{}) {
      std::erase_if(refills, [&](const Refill& refill) { return refill.master == change.master; });
    }
    if (change.refilled_to != EntryId{}) {
      refills.push_back({change.master, change.refilled_to});
      return;
    }
    std::erase(voters, change.master);
    std::erase(learners, change.master);
    if (change.role != Role::kNone) {
      (change.role == Role::kVoter ? voters : learners).push_back(change.master);
    }
  }
};

}  // namespace poolkv::consensus
