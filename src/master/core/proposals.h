#pragma once

#include <deque>

#include "base/codec.h"
#include "consensus/groups.h"

namespace poolkv::master {

// Commands on their way into a group's log, many to an entry. It is bounded because each owner
// keeps only so many writes in flight.
template <class Command>
class Proposals {
 public:
  Proposals(consensus::Groups& groups, GroupId group) : groups_(groups), group_(group) {}

  void add(const Command& command) {
    if (entries_.empty() || entries_.back().size() >= kEntryBytes) {
      entries_.emplace_back();
    }
    encode(command, entries_.back());
  }

  void flush() {
    while (!entries_.empty() && groups_.propose(group_, entries_.front())) {
      entries_.pop_front();
    }
  }

 private:
  static constexpr size_t kEntryBytes = 64 * kKiB;

  consensus::Groups& groups_;
  GroupId group_;
  std::deque<Bytes> entries_;
};

}  // namespace poolkv::master
