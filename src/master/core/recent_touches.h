#pragma once

#include <array>

#include "base/clock.h"
#include "base/digest.h"
#include "protocol/timing.h"

namespace poolkv::master {

// Keeps a hot key from flooding its holders with news that they already have.
class RecentTouches {
 public:
  bool is_news(const Digest& key, Time now) {
    Entry& entry = entries_[key.low % entries_.size()];
    if (entry.key == key.high && now < entry.quiet_until) {
      return false;
    }
    entry = {key.high, now + protocol::kTouchInterval};
    return true;
  }

 private:
  struct Entry {
    uint64_t key = 0;
    Time quiet_until;
  };

  std::array<Entry, 256> entries_{};
};

}  // namespace poolkv::master
