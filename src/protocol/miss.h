// Why a read did not get a value. It is only counted, and decides nothing.
#pragma once

#include <array>
#include <cstdint>
#include <numeric>
#include <string_view>

namespace poolkv::protocol {

enum class Miss : uint8_t {
  kNeverSaved,  // Or deleted, or gone for so long that its shard has forgotten it.
  kEvicted,
  kLost,
  kLate,  // The value, or the answer about it, did not come in time.
};

inline constexpr std::array<std::string_view, 4> kMissNames{"never_saved", "evicted", "lost",
                                                            "late"};

struct MissCounts {
  std::array<uint64_t, kMissNames.size()> by_reason{};

  // The reason may come from another process.
  void count(Miss why) { ++by_reason[static_cast<size_t>(why) % by_reason.size()]; }
  uint64_t total() const { return std::reduce(by_reason.begin(), by_reason.end()); }

  void operator+=(const MissCounts& other) {
    for (size_t reason = 0; reason < by_reason.size(); ++reason) {
      by_reason[reason] += other.by_reason[reason];
    }
  }
};

}  // namespace poolkv::protocol
