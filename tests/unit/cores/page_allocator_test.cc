#include "owner/core/disk/page_allocator.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace poolkv::owner {
namespace {

TEST(PageAllocator, TakesAllOfSomeRunsOrNone) {
  PageAllocator allocator(100);
  ASSERT_TRUE(allocator.take(PageRuns{{10, 10}}));
  EXPECT_FALSE(allocator.take(PageRuns{{0, 5}, {19, 2}}));
  EXPECT_FALSE(allocator.take(PageRuns{{30, 5}, {34, 1}}));
  EXPECT_FALSE(allocator.take(PageRuns{{99, UINT32_MAX}}));
  EXPECT_EQ(allocator.free_pages(), 90);
}

TEST(PageAllocator, GivesNoPageTwiceAndFillsAnAgedDiskToItsLastPage) {
  constexpr uint32_t kPages = 100'000;
  PageAllocator allocator(kPages);
  std::vector<bool> is_taken(kPages);
  const auto flip = [&](const PageRuns& runs, bool to) {
    for (const PageRun run : runs) {
      for (uint32_t page = run.first; page < run.first + run.count; ++page) {
        ASSERT_NE(is_taken.at(page), to);
        is_taken[page] = to;
      }
    }
  };
  Random random(1);
  std::vector<PageRuns> values;
  for (int written = 0; written < 10'000; ++written) {
    const auto pages = static_cast<uint32_t>(4 + random.next() % 125);
    std::optional<PageRuns> runs;
    while (!(runs = allocator.allocate(pages))) {
      ASSERT_LT(allocator.free_pages(), pages);
      std::swap(values[random.next() % values.size()], values.back());
      flip(values.back(), false);
      allocator.release(values.back());
      values.pop_back();
    }
    flip(*runs, true);
    values.push_back(*runs);
  }
  EXPECT_EQ(std::ranges::count(is_taken, false), allocator.free_pages());
}

}  // namespace
}  // namespace poolkv::owner
