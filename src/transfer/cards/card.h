#pragma once

#include <atomic>

#include "base/clock.h"
#include "net/io/interfaces.h"

namespace poolkv::transfer {

// One of this owner's network cards for values. Thread-safe, except where it says otherwise.
struct Card {
  // Its address has no size if the interface had none at the start. Then it is never used.
  const net::Interface interface;
  // Whether another interface is on its subnet, so that routes cannot tell the two apart.
  const bool shares_subnet = false;

  std::atomic<bool> has_carrier = true;
  std::atomic<Time> heard{};          // When any packet is last known to have come by it.
  std::atomic<Time> failed{};         // When any path through it last failed.
  std::atomic<bool> is_dead = false;  // The verdict for the operator: see `Cards::sweep`.

  std::atomic<uint64_t> bytes_sent = 0;  // Of values.
  std::atomic<uint64_t> bytes_received = 0;
  std::atomic<uint64_t> failures = 0;

  // Under the Puller's lock.
  uint64_t load = 0;  // Bytes that are awaited by it.
  Time tested{};      // When one link through it was last pinged for its sake.
  Time searched{};    // When all were.

  bool has_address() const { return interface.address.size > 0; }
};

}  // namespace poolkv::transfer
