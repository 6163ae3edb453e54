#pragma once

#include <array>

#include "base/clock.h"
#include "base/digest.h"
#include "protocol/timing.h"

namespace poolkv::protocol {

// Keeps a hot key from flooding its leader and its holders with news that they already have.
class RecentTouches {
 public:
  bool is_news(const Digest& key, Time now) {
    Entry& entry = entries_[key.low % entries_.size()];
    if (entry.key == key.high && now - entry.passed_on < kTouchInterval) {
      return false;
    }
    entry = {key.high, now};
    return true;
  }

  // Whether the key's holders may not have heard yet. In a busy shard it is soon forgotten.
  bool is_under_way(const Digest& key, Time now) const {
    const Entry& entry = entries_[key.low % entries_.size()];
    return entry.key == key.high && now - entry.passed_on < kTouchUnderWay;
  }

 private:
  struct Entry {
    uint64_t key = 0;
    Time passed_on;
  };

  std::array<Entry, 256> entries_{};
};

}  // namespace poolkv::protocol
