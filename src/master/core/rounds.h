// When the consensus thread proposes what the shards' leaders have queued. All of one round shares
// its frames, and one sync on each master, so rounds that are further apart cost less and make
// writes wait longer. The figures are in journal/faster-saves.md.
#pragma once

#include "base/clock.h"
#include "master/core/frontend/signal.h"

namespace poolkv::master {

struct Round {
  size_t led = 0;  // Shards.
  size_t proposers = 0;
  size_t commands = 0;
  size_t joined = 0;           // Blocks that followed another in a run, which is one command.
  bool is_unfinished = false;  // Some leader waits for consensus to make headway.
};

// For any thread.
struct RoundSignals {
  Signal awaited;  // Some leader has work that a caller waits for.
  Signal hurried;  // An owner is short of room. The next write's round will mostly do.

  [[nodiscard]] bool claim_wake() {
    const bool is_hurried = hurried.claim_wake();
    return awaited.claim_wake() || is_hurried;
  }
};

class RoundPacer {
 public:
  explicit RoundPacer(RoundSignals& signals) : signals_(signals) {}

  // If true, make a round now, and then call `end`.
  [[nodiscard]] bool begin(Time now);
  void end(const Round& round, bool is_crowded, Time now);
  // When to ask again, unless a signal is raised meanwhile.
  Time next_poll(Time now) const;

 private:
  Time next_round() const;

  RoundSignals& signals_;
  Time last_round_;
  Time last_entry_;
  Time earliest_;
  Time earliest_if_awaited_;
  bool is_unfinished_ = false;
};

}  // namespace poolkv::master
