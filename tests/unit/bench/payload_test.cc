#include "bench/common/payload.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace poolkv::bench {
namespace {

Bytes payload(size_t size, uint64_t stamp) {
  Bytes value(size);
  fill_payload(value, stamp);
  return value;
}

TEST(Payload, NoticesAnyOneBit) {
  for (const size_t size : {1, 7, 8, 63, 64, 65, 1000}) {
    Bytes value = payload(size, 42);
    EXPECT_TRUE(is_payload(value, 42));
    EXPECT_EQ(claimed_stamp(value), 42);
    for (size_t bit = 0; bit < size * 8; ++bit) {
      value[bit / 8] ^= std::byte{1} << (bit % 8);
      EXPECT_FALSE(is_payload(value, 42)) << "bit " << bit << " of " << size << " bytes";
      value[bit / 8] ^= std::byte{1} << (bit % 8);
    }
  }
}

TEST(Payload, NoticesTornShortAndShuffledValues) {
  const Bytes whole = payload(64 * kKiB, 1);
  Bytes torn = payload(64 * kKiB, 2);
  std::copy_n(whole.begin(), whole.size() - 8, torn.begin());
  EXPECT_FALSE(is_payload(torn, 1));
  EXPECT_FALSE(is_payload(std::span(whole).first(32 * kKiB), 1));
  Bytes shuffled = whole;
  std::swap_ranges(&shuffled[4 * kKiB], &shuffled[8 * kKiB], &shuffled[8 * kKiB]);
  EXPECT_FALSE(is_payload(shuffled, 1));
}

}  // namespace
}  // namespace poolkv::bench
