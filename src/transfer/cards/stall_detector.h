#pragma once

#include <algorithm>

#include "net/io/socket.h"

namespace poolkv::transfer {

// Tells a dead path from a peer that is stopped or busy: that one's kernel still acknowledges.
class StallDetector {
 public:
  // Twice the time for which Linux may hold an acknowledgement back. It is also well below the
  // 150 ms after which a put turns to another holder, and the 400 ms that a read waits at last.
  static constexpr Duration kLongestSilence = 80ms;

  // `heard` is when anything last came by the link's path, and `failures` are that path's.
  bool has_stalled(const net::Traffic& traffic, Time heard, unsigned failures, Time now) {
    if (!traffic.awaits_acknowledgement) {
      awaited_since_ = Time::max();
      return false;
    }
    awaited_since_ = std::min(awaited_since_, now);
    // A link that has yet to connect knows no round trip, so each try has more time than the last.
    const Duration patience =
        kLongestSilence * (1U << std::min(failures, 2U)) + 2 * traffic.round_trip;
    return now - std::max(awaited_since_, heard) > patience;
  }

 private:
  Time awaited_since_ = Time::max();
};

}  // namespace poolkv::transfer
