// How many bytes a lane may have asked for and not yet received. Whatever is asked beyond what the
// network carries in a moment waits in its queues and, unless it honours priorities, so does every
// small read. A limit slows large reads where their sources are uneven, so it is in force only
// once small reads are seen to wait. The figures are in journal/small-behind-large.md.
#pragma once

#include <absl/container/btree_map.h>

#include "base/bytes.h"
#include "base/clock.h"

namespace poolkv::transfer {

// Not thread-safe.
class InflightLimiter {
 public:
  struct Portion {
    uint64_t serial = 0;
    uint64_t bytes = 0;
    Time taken;
  };

  static constexpr uint64_t kNoLimit = UINT64_MAX;

  uint64_t size(Time now) const;
  // A portion that is long overdue stops counting: its source is stopped, slow, or waits itself.
  bool has_room(Time now);
  Portion take(uint64_t bytes, Time now);
  void give_back(const Portion& portion, bool has_arrived, Time now);

  // A piece of a small read has just arrived, after this long.
  void note_small_read(Duration wait, Time now);
  // The least counts: any other may be inflated by the very queue. Zero is unknown.
  void note_round_trip(Duration round_trip);

 private:
  uint64_t size_in_force() const;
  void stop_counting(uint64_t serial);

  absl::btree_map<uint64_t, Portion> counted_;
  uint64_t counted_bytes_ = 0;
  uint64_t last_serial_ = 0;
  uint64_t bytes_under_way_ = 0;  // Overdue ones too.

  unsigned late_small_reads_ = 0;  // In a row.
  Time last_late_small_read_;
  Time in_force_until_;

  // The best ever seen, so a spell without cores cannot make the limit a bottleneck of its own.
  double bytes_per_second_ = 0;
  Duration round_trip_{};
  Duration usual_wait_{};
  Time sample_start_;
  uint64_t sample_bytes_ = 0;
};

}  // namespace poolkv::transfer
