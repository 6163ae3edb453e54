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
    if (entries_.empty() || entries_.back().bytes.size() >= kEntryBytes) {
      entries_.emplace_back();
    }
    encode(command, entries_.back().bytes);
  }

  // Returns how many entries it has proposed.
  size_t flush(Time now) {
    size_t proposed = 0;
    while (!entries_.empty() && unapplied_bytes_ < kWindowBytes &&
           groups_.propose(group_, entries_.front().bytes)) {
      unapplied_bytes_ += entries_.front().bytes.size();
      entries_.pop_front();
      ++proposed;
    }
    for (auto entry = entries_.rbegin(); entry != entries_.rend() && !entry->held_since; ++entry) {
      entry->held_since = now;
    }
    is_overloaded_ = !entries_.empty() && now - *entries_.front().held_since > kLongestBurst;
    return proposed;
  }

  bool is_overloaded() const { return is_overloaded_; }
  bool empty() const { return entries_.empty(); }
  void on_applied(size_t entry_bytes) { unapplied_bytes_ -= entry_bytes; }

 private:
  struct Entry {
    Bytes bytes;
    std::optional<Time> held_since;
  };

  // To wait for the window is no overload in itself: a disk may be slow for a moment.
  static constexpr Duration kLongestBurst = 1s;
  static constexpr size_t kEntryBytes = 16 * kKiB;
  // Enough for a shard's part of the target's rate while a commit takes up to 280 ms. Beyond it,
  // commands wait here, and not on the way to the followers.
  static constexpr size_t kWindowBytes = 256 * kKiB;

  consensus::Groups& groups_;
  GroupId group_;
  std::deque<Entry> entries_;
  size_t unapplied_bytes_ = 0;
  bool is_overloaded_ = false;
};

}  // namespace poolkv::master
