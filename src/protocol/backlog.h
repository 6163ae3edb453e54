// An owner's backlog is how long one more MiB takes on its link, as its peers have lately found. So
// it grows with a queue, with a link that is slow, and with a lack of cores. Zero is unknown.
// Readers, writers and the status all go by it. See journal/backlogs.md.
#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"

namespace poolkv::protocol {

// A transfer's wait for its first byte counts as so many more.
inline constexpr uint64_t kBytesOfOverhead = 256 * kKiB;

// Of a link on which so many bytes have taken so long.
constexpr Duration backlog_of(uint64_t bytes, Duration took) {
  return std::chrono::round<Duration>(
      took * (static_cast<double>(kMiB) / static_cast<double>(bytes + kBytesOfOverhead)));
}

// The lower median of those that are known.
inline Duration usual_backlog(std::vector<Duration> backlogs) {
  std::erase(backlogs, Duration{});
  std::ranges::sort(backlogs);
  return backlogs.empty() ? Duration{} : backlogs[(backlogs.size() - 1) / 2];
}

// An owner is judged by the others, so an even overload makes none slow, and never more than half
// of them are.
constexpr bool is_slow(Duration backlog, Duration usual) {
  constexpr int kFactor = 5;
  constexpr Duration kLeast = 4ms;  // Any host has a wait for a core as long as this.
  return usual > 0s && backlog > kLeast && backlog / kFactor > usual;
}

}  // namespace poolkv::protocol
