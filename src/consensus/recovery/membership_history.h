// A backup from before a change of members can elect the former members, who then go on with a
// history of their own. Terms and indexes cannot tell that one from the true one, so each change
// leaves a random change id. A committed change id is in every log that could rightly be elected
// afterwards.
#pragma once

#include <algorithm>
#include <compare>
#include <vector>

#include "base/ids.h"

namespace poolkv {

// Zero is none, which every history has.
struct ChangeId {
  LogIndex index{};     // Of the change, or of the reset.
  uint64_t random = 0;  // Zero for a reset, whose index no other history reaches.

  friend auto operator<=>(const ChangeId&, const ChangeId&) = default;
};

// The change ids of one group's history, oldest first. None is ever forgotten, or a false history
// could pass for one that once had it. The list grows only with the changes that the operator
// makes.
struct MembershipHistory {
  static MembershipHistory after_reset(LogIndex foundation) { return {foundation, {{foundation}}}; }

  bool has(ChangeId change_id) const {
    return change_id == ChangeId{} || change_id.index < horizon ||
           std::ranges::binary_search(change_ids, change_id);
  }

  ChangeId newest() const { return change_ids.empty() ? ChangeId{} : change_ids.back(); }

  // A reset may turn out void until an entry has followed it.
  ChangeId newest_committed(LogIndex applied) const {
    ChangeId newest;
    for (const ChangeId change_id : change_ids) {
      if (change_id.random != 0 ? change_id.index <= applied : change_id.index < applied) {
        newest = change_id;
      }
    }
    return newest;
  }

  friend bool operator==(const MembershipHistory&, const MembershipHistory&) = default;

  LogIndex horizon{};  // Of the last reset, which outranks any change id from before.
  std::vector<ChangeId> change_ids;
};

}  // namespace poolkv
