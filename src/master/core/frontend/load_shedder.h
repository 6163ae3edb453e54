#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/clock.h"
#include "base/percent.h"

namespace poolkv::master {

// Decides what one link thread turns away. Its only queue is its sockets, where a request waits for
// one *lap*: the time that the thread takes to come back to a link. Renewals wait there too, so
// laps must stay short. Long ones shed saves, and very long ones are cut short by refusing reads.
// Only the last lap is remembered, so an overload ends with one short one.
class LoadShedder {
 public:
  // No lap serves reads for longer. A renewal may wait for two, and has 800 ms to spare.
  static constexpr Duration kLongestLap = 250ms;
  // Any more for a frame, or for each KiB of a large one, is a stall and not work, so shedding
  // would not cure it. But a thread that keeps stalling in one lap is short of cores.
  static constexpr Duration kLongestFrame = 25ms;

  // The thread turns to one of its `links`. `last_lap` is kept for each, and starts at zero.
  void begin_visit(uint64_t& last_lap, size_t links, Time now);
  void begin_frame(Time now, size_t bytes = 0);
  // The thread may now sleep, which is no part of a lap.
  void end_round(Time now);

  // Whether to serve the next so many of the current frame.
  bool admit_reads(size_t count);
  // How many of their saves owners should still make.
  Percent admitted_saves() const;

 private:
  void end_lap();
  // The least of several, since a frame may have been slow for other reasons.
  Duration read_cost() const { return std::ranges::min(last_read_costs_); }

  uint64_t lap_ = 1;
  size_t visits_ = 0;  // In this lap.
  size_t served_ = 0;  // Reads, in this lap.
  size_t refused_ = 0;
  int stalls_ = 0;     // In this lap.
  Duration length_{};  // Of this lap, up to the current frame.
  std::optional<Time> frame_began_;
  Duration longest_frame_{};
  int reads_in_frame_ = 0;
  std::array<Duration, 3> last_read_costs_{};
  Duration reads_until_{};  // A length, for this visit.
  Duration overrun_{};
  Percent admitted_saves_ = kAll;
};

}  // namespace poolkv::master
