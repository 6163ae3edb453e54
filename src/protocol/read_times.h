#pragma once

#include <array>
#include <string_view>

#include "base/clock.h"

namespace poolkv::protocol {

// Where a read's time went. Its blocks travel side by side, so the owner's phases are those of the
// block that came last. They add up to the wait, but for a copy that overlaps the transfer.
struct ReadTimes {
  Duration queueing{};    // Between the worker and its owner, both ways.
  Duration lookup{};      // Until the block's holders were known, and those of all before it.
  Duration room{};        // For an eviction or a move.
  Duration connecting{};  // For a link to the source.
  Duration transfer{};    // Including any sources that failed.
  Duration copy{};        // To the caller's buffers.
};

struct ReadPhase {
  std::string_view name;
  Duration ReadTimes::*time;
};

inline constexpr std::array<ReadPhase, 6> kReadPhases = {{
    {"queueing", &ReadTimes::queueing},
    {"lookup", &ReadTimes::lookup},
    {"room", &ReadTimes::room},
    {"connecting", &ReadTimes::connecting},
    {"transfer", &ReadTimes::transfer},
    {"copy", &ReadTimes::copy},
}};

inline ReadTimes& operator+=(ReadTimes& times, const ReadTimes& more) {
  for (const ReadPhase& phase : kReadPhases) {
    times.*phase.time += more.*phase.time;
  }
  return times;
}

inline Duration total(const ReadTimes& times) {
  Duration sum{};
  for (const ReadPhase& phase : kReadPhases) {
    sum += times.*phase.time;
  }
  return sum;
}

}  // namespace poolkv::protocol
