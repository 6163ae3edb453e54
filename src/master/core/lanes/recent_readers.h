#pragma once

#include <array>
#include <atomic>

#include "protocol/value.h"

namespace poolkv::master {

// About how many grants the link threads have lately given on each value. A value's first readers
// are sent to its holders, which needs no list of the others. Any thread may call it: a count that
// is lost in a race, or to another value, only sends one more reader there.
class RecentReaders {
 public:
  // Returns how many came before this one, up to kMaxReplicas.
  size_t add(const protocol::Value& value) {
    std::atomic<uint32_t>& slot = slots_[value.key.high % slots_.size()];
    const auto tag = static_cast<uint32_t>((value.key.high >> 32) + value.id.sequence) * kCounts;
    const uint32_t seen = slot.load(std::memory_order_relaxed);
    const uint32_t before = seen - tag < kCounts ? seen - tag : 0;
    if (before < protocol::kMaxReplicas) {
      slot.store(tag + before + 1, std::memory_order_relaxed);
    }
    return before;
  }

 private:
  static constexpr uint32_t kCounts = 8;
  static_assert(protocol::kMaxReplicas < kCounts);

  std::array<std::atomic<uint32_t>, 4096> slots_{};
};

}  // namespace poolkv::master
