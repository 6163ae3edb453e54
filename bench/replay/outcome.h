#pragma once

#include <atomic>

#include "protocol/read_times.h"

namespace poolkv::bench {

// What became of one request. Its worker writes it into shared memory, and every figure of the
// report is computed from these afterwards.
struct Outcome {
  enum class State : uint8_t {
    kNotRun,     // Or its worker died under it.
    kServed,     // It got an answer, if only a miss or a refusal.
    kFailed,     // Some part had no answer in time.
    kAbandoned,  // Its worker was a whole timeout behind.
  };

  std::atomic<State> state;

  // From when the request was due.
  Duration queued;     // Until a thread of its worker was free.
  Duration started;    // Beyond `queued`, this is the replayer's own lateness.
  Duration looked_up;  // Until the prefix's length was known, if that was asked first.
  Duration read;       // Until the bytes were in hand.
  Duration verified;   // Until the last of them had been checked.
  Duration ended;
  // Until the last write was acknowledged: from `verified` in a restore, else from when it was due.
  Duration write;
  Duration save_queued;        // The part of a restore's `write` until a saving thread took it up.
  protocol::ReadTimes phases;  // Of the store's part in `read`.

  uint32_t hits;
  uint32_t local_hits;
  uint64_t hit_bytes;  // As the trace gives their sizes.
  uint64_t verified_bytes;

  uint32_t puts;
  uint32_t refused_puts;
  uint32_t
      dropped_puts;  // Those of the refused for which the worker's own queue had no room or time.
  uint32_t unknown_puts;
  uint64_t written_bytes;

  uint32_t corrupt;
  uint32_t stale;
  uint32_t lost;
  std::atomic<uint32_t> changed_while_held;
};

}  // namespace poolkv::bench
