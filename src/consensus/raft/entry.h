// What a group's log is made of.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/master_id.h"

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

// Release 0.1 could reset a group, which raised its term by more than this. Elections that commit
// nothing never do, since a candidate first needs a quorum's consent, and then tries only a few
// times a second.
inline constexpr uint64_t kLeastResetLeap = 1 << 19;

// A reset founded the group again, at a term and an index that are the same multiple of that. It
// was void unless all voters obeyed, so a log that still ends there counts as no log.
constexpr bool is_unfinished_reset(EntryId id) {
  return id != EntryId{} && raw(id.term) == raw(id.index) && raw(id.term) % kLeastResetLeap == 0;
}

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
  uint64_t change_id = 0;  // Random. See consensus/recovery/membership_history.h.
};

inline bool contains(const std::vector<MasterId>& masters, MasterId master) {
  return std::ranges::find(masters, master) != masters.end();
}

inline bool has_name_of(const std::vector<MasterId>& masters, MasterId master) {
  return std::ranges::any_of(masters, [&](MasterId any) { return have_same_name(any, master); });
}

struct Membership {
  std::vector<MasterId> voters;
  std::vector<MasterId> learners;

  Role role_of(MasterId master) const {
    if (contains(voters, master)) {
      return Role::kVoter;
    }
    return contains(learners, master) ? Role::kLearner : Role::kNone;
  }

  // Another disk of that master's name, if one is a member. A voter comes first.
  std::optional<MasterId> namesake_of(MasterId master) const {
    for (const std::vector<MasterId>* members : {&voters, &learners}) {
      for (const MasterId member : *members) {
        if (member != master && have_same_name(member, master)) {
          return member;
        }
      }
    }
    return std::nullopt;
  }

  void apply(const MemberChange& change) {
    std::erase(voters, change.master);
    std::erase(learners, change.master);
    if (change.role != Role::kNone) {
      (change.role == Role::kVoter ? voters : learners).push_back(change.master);
    }
  }
};

}  // namespace poolkv::consensus
