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
// Only the last few laps are remembered, so an overload ends within three short ones.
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

  // The next ones of the current frame. The clock is read only between frames, so within one the
  // lap's length goes by what reads have lately cost.
  bool admits_reads() const { return length_ + reads_in_frame_ * read_cost() <= reads_until_; }
  void count_reads(size_t served) { reads_in_frame_ += static_cast<int>(served); }
  // How many of their saves owners should still make.
  Percent admitted_saves() const { return admitted_saves_; }

 private:
  void end_lap();
  // The least of several, since a frame may have been slow for other reasons.
  Duration read_cost() const { return std::ranges::min(last_read_costs_); }

  uint64_t lap_ = 1;
  size_t visits_ = 0;  // In this lap.
  int stalls_ = 0;     // In this lap.
  Duration length_{};  // Of this lap, up to the current frame.
  std::optional<Time> frame_began_;
  Duration longest_frame_{};
  int reads_in_frame_ = 0;
  std::array<Duration, 3> last_read_costs_{};
  Duration reads_until_{};  // A length, for this visit.
  Duration overrun_{};
  std::array<Duration, 3> last_lengths_{};
  Percent admitted_saves_ = kAll;
};

}  // namespace poolkv::master
