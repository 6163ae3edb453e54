#pragma once

#include <bit>

#include "base/ids.h"

namespace poolkv::protocol {

inline constexpr size_t kMostBlocksInRun = 64;

// The ids of a run's blocks. They have one writer, and lie within 64 of the first.
struct RunIds {
  WriteId first;
  uint64_t mask = 0;  // Bit k stands for the sequence k above the first.

  bool empty() const { return mask == 0; }
  size_t size() const { return static_cast<size_t>(std::popcount(mask)); }

  // False unless the id fits, and is above all the others.
  [[nodiscard]] bool add(WriteId id) {
    if (empty()) {
      *this = {id, 1};
      return true;
    }
    const uint64_t offset = id.sequence - first.sequence;
    if (id.writer != first.writer || offset >= kMostBlocksInRun || mask >> offset != 0) {
      return false;
    }
    mask |= uint64_t{1} << offset;
    return true;
  }

  // In rising order.
  void for_each(auto visit) const {
    for (uint64_t rest = mask; rest != 0; rest &= rest - 1) {
      visit(WriteId{first.writer, first.sequence + static_cast<uint64_t>(std::countr_zero(rest))});
    }
  }
};

}  // namespace poolkv::protocol
