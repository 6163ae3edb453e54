#include "owner/core/disk/page_allocator.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace poolkv::owner {
namespace {

TEST(PageAllocatorTest, WritesFollowEachOtherEvenIfEarlierPagesAreFree) {
  PageAllocator allocator(100);
  const PageRuns first = *allocator.allocate(10);
  ASSERT_TRUE(allocator.allocate(10));
  allocator.release(first);
  const PageRuns third = *allocator.allocate(10);
  ASSERT_EQ(third.size(), 1);
  EXPECT_EQ(third[0].first, 20);
}

TEST(PageAllocatorTest, TakesAllOfTheNamedPagesOrNone) {
  PageAllocator allocator(100);
  ASSERT_TRUE(allocator.take(PageRuns{{10, 10}}));
  EXPECT_FALSE(allocator.take(PageRuns{{0, 5}, {19, 2}}));
  EXPECT_FALSE(allocator.take(PageRuns{{30, 5}, {32, 5}}));
  EXPECT_FALSE(allocator.take(PageRuns{{99, 2}}));
  EXPECT_FALSE(allocator.take(PageRuns{{50, UINT32_MAX}}));
  EXPECT_EQ(allocator.free_pages(), 90);
}

TEST(PageAllocatorTest, MixedSizesFillTheDiskAndNeverShareAPage) {
  constexpr uint32_t kPages = 1 << 16;
  Random random(1);
  PageAllocator allocator(kPages);
  std::vector<bool> is_used(kPages);
  std::vector<PageRuns> values;
  const auto mark = [&](const PageRuns& runs, bool used) {
    uint32_t pages = 0;
    for (const auto [first, count] : runs) {
      for (uint32_t page = first; page < first + count; ++page, ++pages) {
        EXPECT_NE(is_used.at(page), used);
        is_used[page] = used;
      }
    }
    return pages;
  };
  uint64_t free_at_evictions = 0;
  uint64_t evictions = 0;
  for (int step = 0; step < 20'000; ++step) {
    const auto pages = static_cast<uint32_t>(random.below(64 << random.below(4)));
    std::optional<PageRuns> runs;
    while (!(runs = allocator.allocate(pages))) {
      free_at_evictions += allocator.free_pages();
      ++evictions;
      std::swap(values[random.below(values.size())], values.back());
      mark(values.back(), false);
      allocator.release(values.back());
      values.pop_back();
    }
    ASSERT_LE(runs->size(), kMostRunsPerValue);
    ASSERT_EQ(mark(*runs, true), pages);
    values.push_back(*runs);
  }
  EXPECT_LT(free_at_evictions / evictions, kPages / 25);
  for (const PageRuns& runs : values) {
    allocator.release(runs);
  }
  EXPECT_TRUE(allocator.take(PageRuns{{0, kPages}}));
}

}  // namespace
}  // namespace poolkv::owner
