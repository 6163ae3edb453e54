// A backup from before a change of members can elect the former members, who then go on with a
// history of their own. Terms and indexes cannot tell that one from the true one, so each change
// leaves a random stamp. A committed stamp is in every log that could rightly be elected
// afterwards.
#pragma once

#include <algorithm>
#include <compare>
#include <vector>

#include "base/ids.h"

namespace poolkv {

// Zero is none, which every history has.
struct Stamp {
  LogIndex index{};     // Of the change, or of the reset.
  uint64_t random = 0;  // Zero for a reset, whose index no other history reaches.

  friend auto operator<=>(const Stamp&, const Stamp&) = default;
};

// The stamps of one group's history, oldest first. None is ever forgotten, or a false history could
// pass for one that once had it. The list grows only with the changes that the operator makes.
struct Lineage {
  static Lineage after_reset(LogIndex foundation) { return {foundation, {{foundation}}}; }

  bool has(Stamp stamp) const {
    return stamp == Stamp{} || stamp.index < horizon || std::ranges::binary_search(stamps, stamp);
  }

  Stamp newest() const { return stamps.empty() ? Stamp{} : stamps.back(); }

  // A reset may turn out void until an entry has followed it.
  Stamp newest_committed(LogIndex applied) const {
    Stamp newest;
    for (const Stamp stamp : stamps) {
      if (stamp.random != 0 ? stamp.index <= applied : stamp.index < applied) {
        newest = stamp;
      }
    }
    return newest;
  }

  friend bool operator==(const Lineage&, const Lineage&) = default;

  LogIndex horizon{};  // Of the last reset, which outranks any stamp from before.
  std::vector<Stamp> stamps;
};

}  // namespace poolkv
