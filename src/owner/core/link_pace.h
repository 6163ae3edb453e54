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
  Duration gap() const { return gap_; }

  // True if the gap has changed.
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
    const Duration gap = standing < kShortestGap ? 0s : std::min(standing, protocol::kLongestGap);
    return std::exchange(gap_, gap) != gap;
  }

 private:
  static constexpr Duration kShortestGap = 2ms;

  Time last_sent_;
  Duration shortest_ = Duration::max();
  std::array<Duration, 3> delays_{};
  Duration gap_{};
};

}  // namespace poolkv::owner
