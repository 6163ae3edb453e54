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
    while (!entries_.empty() && unapplied_bytes_ < kWindowBytes &&
           groups_.propose(group_, entries_.front())) {
      unapplied_bytes_ += entries_.front().size();
      entries_.pop_front();
    }
  }

  bool empty() const { return entries_.empty(); }
  void on_applied(size_t entry_bytes) { unapplied_bytes_ -= entry_bytes; }

 private:
  static constexpr size_t kEntryBytes = 16 * kKiB;
  // Small, so that applying a flood of writes never keeps a master from its leases for long.
  static constexpr size_t kWindowBytes = 128 * kKiB;

  consensus::Groups& groups_;
  GroupId group_;
  std::deque<Bytes> entries_;
  size_t unapplied_bytes_ = 0;
};

}  // namespace poolkv::master
