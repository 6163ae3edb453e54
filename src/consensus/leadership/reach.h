// A master's reach is the number of callers that hear it and are heard by it. Raft sees only the
// links between masters, and would keep for ever a leader that no caller can reach. So each voter's
// reach is compared with the best of its group. With no callers, or an even split, all are equal.
#pragma once

#include <algorithm>
#include <cstdint>

#include "consensus/timing.h"

namespace poolkv::consensus {

// A master learns where groups should be from its own replica of the root. Once that has fallen out
// of step, the groups that it leads would not follow a change of masters, so each caller counts for
// half. Where the root has no leader at all, that is so for every master, and nothing moves.
constexpr uint32_t weigh_reach(uint32_t callers, bool is_in_step_with_root) {
  return is_in_step_with_root ? 2 * callers : callers;
}

// Callers come and go at slightly different times on each master, and that must move no group.
inline constexpr Duration kPoorReachFor = 1500ms;

// A leader goes when a quarter of the callers would gain. A new leader costs all of them their
// grants, so for fewer it waits much longer: see ShortReach.
constexpr bool is_poor_reach(uint64_t reach, uint64_t best) {
  return best > 0 && 4 * reach <= 3 * best;
}

// A transfer target needs clearly more than that, or a group could go back and forth.
constexpr bool is_good_reach(uint64_t reach, uint64_t best) {
  return 10 * reach >= 9 * best;
}

// A master also gives way if it long lacks any caller, while most voters reach more. So a caller is
// served while it is cut off from a minority, and no bad host heaps all groups on one master.
// Counts differ for a moment whenever any caller comes or goes, so no break starts the wait anew.
class ShortReach {
 public:
  void on_tick(bool is_short) {
    lasted_ =
        std::clamp<Duration>(lasted_ + (is_short ? kTick : -kRecovery * kTick), 0s, kOfLeader + 1s);
  }

  bool unseats_leader() const { return lasted_ >= kOfLeader; }
  bool bars_target() const { return lasted_ >= kOfTarget; }

 private:
  static constexpr Duration kOfLeader = 25s;
  static constexpr Duration kOfTarget = 750ms;  // Less than its probation.
  static constexpr int kRecovery = 3;

  Duration lasted_{};
};

}  // namespace poolkv::consensus
