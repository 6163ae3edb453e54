#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/timing.h"

namespace poolkv::owner {

// How far apart to keep the frames to one master. A frame costs it, and the network, as much as
// many requests. Where frames wait in a queue anyway, they may as well wait here and go as one.
class LinkPace {
 public:
  Duration delay() const { return delay_; }
  Duration gap() const { return std::min(delay_, protocol::kLongestGap); }

  // True if the master should hear of it: there is a delay, or there was one until now.
  bool on_round_trip(Time sent, Time now) {
    if (sent <= last_sent_) {
      return false;  // Renewals travel together, one for each shard.
    }
    last_sent_ = sent;
    shortest_ = std::min(shortest_, now - sent);
    std::shift_right(delays_.begin(), delays_.end(), 1);
    delays_.front() = now - sent - shortest_;
    // Only a standing queue counts, so a hiccup slows nothing down afterwards.
    const Duration standing = std::ranges::min(delays_);
    const Duration before = std::exchange(delay_, standing < kShortestGap ? 0s : standing);
    return before > 0s || delay_ > 0s;
  }

 private:
  static constexpr Duration kShortestGap = 2ms;

  Time last_sent_;
  Duration shortest_ = Duration::max();
  std::array<Duration, 3> delays_{};
  Duration delay_{};
};

}  // namespace poolkv::owner
