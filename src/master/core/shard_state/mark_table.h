#pragma once

#include <absl/container/btree_map.h>

#include "master/core/membership/roster.h"

namespace poolkv::master {

// The furthest mark of each owner's disk that one shard has committed: see owner::DiskMarks. An
// heir takes over its predecessor's entry, so there is at most one for each member.
class MarkTable {
 public:
  using Marks = absl::btree_map<Incarnation, protocol::DiskMark>;

  void raise(Incarnation owner, protocol::DiskMark mark) {
    marks_[owner] = std::max(of(owner), mark);
  }

  void pass_to_heirs(const Roster& roster) {
    for (const auto& [owner, mark] : std::exchange(marks_, {})) {
      if (const auto keeper = roster.is_fenced(owner) ? roster.heir_of(owner) : owner) {
        raise(*keeper, mark);
      }
    }
  }

  protocol::DiskMark of(Incarnation owner) const {
    const auto found = marks_.find(owner);
    return found != marks_.end() ? found->second : protocol::DiskMark{};
  }
  const Marks& all() const { return marks_; }

 private:
  Marks marks_;
};

}  // namespace poolkv::master
