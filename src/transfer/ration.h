// How many bytes a lane may have asked for and not yet received. Whatever is asked beyond what the
// network carries in a moment waits in its queues, ahead of every small read, and blocks that are
// all asked for at once all arrive last. The figures are in journal/small-behind-large.md.
#pragma once

#include <absl/container/btree_map.h>

#include "base/bytes.h"
#include "base/clock.h"

namespace poolkv::transfer {

// Not thread-safe.
class Ration {
 public:
  struct Portion {
    uint64_t serial = 0;
    uint64_t bytes = 0;
    Time taken;
  };

  uint64_t size() const;
  // A portion that is long overdue stops counting: its source is stopped, slow, or waits itself.
  bool has_room(Time now);
  Portion take(uint64_t bytes, Time now);
  void give_back(const Portion& portion, bool has_arrived, Time now);

  // Of the farthest source in use.
  void set_round_trip(Duration round_trip) { round_trip_ = round_trip; }

 private:
  void stop_counting(uint64_t serial);

  absl::btree_map<uint64_t, Portion> counted_;
  uint64_t counted_bytes_ = 0;
  uint64_t last_serial_ = 0;
  size_t under_way_ = 0;

  // The best ever seen, so a spell without cores cannot make the ration a bottleneck of its own.
  double bytes_per_second_ = 0;
  Duration round_trip_{};
  Duration usual_wait_ = 10ms;
  Time sample_start_;
  uint64_t sample_bytes_ = 0;
};

}  // namespace poolkv::transfer
