#pragma once

#include "base/clock.h"
#include "base/percent.h"

namespace poolkv::master {

// Decides what one link thread turns away, by the *standing wait* in its queue of reads. As in
// CoDel, that is the shortest wait of a whole interval, so neither a burst nor a stall counts.
class LoadShedder {
 public:
  static constexpr Duration kInterval = 100ms;
  // A longer wait brings larger frames, so a thread gets more done as it falls behind. Saves are
  // shed only where that gain has run out, and then by degrees.
  static constexpr Duration kAllSavesUpTo = 100ms;
  static constexpr Duration kNoSavesFrom = 250ms;
  static constexpr Duration kLongestWait = 400ms;

  // Owners hear of a change only with their next renewal, and the evictions that their saves cause
  // come later still. Any faster, and the load would swing from all saves to refused reads.
  static constexpr Percent kRecoveryPerInterval = 10;

  // At each poll: how long the next read has waited, or zero if there is none.
  void on_wait(Duration wait, Time now);
  // For whatever reason. A full queue moves fast, so its waits alone would let saves back in.
  void on_refused_read();

  // How many of their saves owners should still make.
  Percent admitted_saves() const { return admitted_saves_; }
  // Never while any save is admitted.
  bool refuses_read(Duration wait) const { return wait > kLongestWait && admitted_saves_ == 0; }

 private:
  Time interval_began_;
  Duration shortest_{};       // In this interval.
  bool has_refused_ = false;  // Likewise.
  Percent admitted_saves_ = kAll;
};

}  // namespace poolkv::master
