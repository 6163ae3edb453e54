// A crowded master spends most of its time on frames, so both ends of its links send few.
// journal/committing-runs.md has the figures.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace poolkv::protocol {

// What nobody waits for rides with the link's next frame. It gets one of its own only once the link
// has been quiet for so many whole turns.
inline constexpr Duration kLazyTurn = 20ms;
constexpr int lazy_turns(bool is_crowded) {
  return is_crowded ? 7 : 1;
}

// When a crowded link may next have a frame for a write or its answer: a token bucket. A host that
// saves in runs stays within it, and never waits. One with plain keys gathers its writes.
class FramePace {
 public:
  Time next() const { return paid_until_ - kBurst; }
  void on_frame(Time now) { paid_until_ = std::clamp(paid_until_, now, now + kBurst) + kGap; }

  static constexpr Duration kGap = 25ms;  // Also the longest wait.
  static constexpr int kFramesInBurst = 16;

 private:
  static constexpr Duration kBurst = kGap * (kFramesInBurst - 1);

  Time paid_until_;
};

}  // namespace poolkv::protocol
