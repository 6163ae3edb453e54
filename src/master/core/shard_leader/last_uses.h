#pragma once

#include <vector>

#include "base/clock.h"
#include "base/digest.h"

namespace poolkv::master {

// About when each key was last saved or read, so that repairs can begin with what is in use. Keys
// share its cells, so one may pass for more recent than it is.
class LastUses {
 public:
  void note(const Digest& key, Time now) { cells_[key.high % kCells] = cell_for(now); }

  // The earliest time if this leader has seen none.
  Time of(const Digest& key, Time now) const {
    const uint16_t cell = cells_[key.high % kCells];
    return cell == 0 ? Time::min() : now - static_cast<uint16_t>(cell_for(now) - cell) * kTick;
  }

 private:
  static constexpr size_t kCells = 128 * 1024;
  static constexpr Duration kTick = 100ms;  // A cell comes round in under two hours.

  static uint16_t cell_for(Time time) {
    return static_cast<uint16_t>(time.time_since_epoch() / kTick);
  }

  std::vector<uint16_t> cells_ = decltype(cells_)(kCells);
};

}  // namespace poolkv::master
