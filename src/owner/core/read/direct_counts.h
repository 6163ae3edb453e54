#pragma once

#include <array>
#include <cstdint>

namespace poolkv::owner {

// Totals since the start.
struct DirectCounts {
  // Of the values that workers would have taken directly.
  uint64_t looked_up = 0;
  uint64_t hinted = 0;
  uint64_t repeated = 0;
  uint64_t hot = 0;
  uint64_t without_link = 0;
  uint64_t corrupt = 0;

  std::array<uint64_t, 4> returned_links{};  // For each protocol::LinkOutcome.
  uint64_t links_cut_off = 0;
};

}  // namespace poolkv::owner
