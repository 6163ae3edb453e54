#include "master/core/shard_state/page_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "base/random.h"

namespace poolkv::master {
namespace {

void churn_extents(PageHeap& heap, uint8_t seed) {
  Random random(seed);
  std::vector<std::pair<std::span<std::byte>, std::byte>> held(200);
  for (int step = 0; step < 5000; ++step) {
    auto& [extent, fill] = held[random.below(held.size())];
    if (!extent.empty()) {
      ASSERT_EQ(std::ranges::count(extent, fill), extent.size());
      heap.release(extent);
    }
    const size_t wanted = 1 + random.below(5000);
    extent = heap.allocate(wanted);
    ASSERT_GE(extent.size(), wanted);
    fill = static_cast<std::byte>(random.next());
    std::ranges::fill(extent, fill);
  }
  for (const auto& [extent, fill] : held) {
    heap.release(extent);
  }
}

TEST(PageHeap, GivesThreadsExtentsThatNeverOverlapAndJoinsThemAgain) {
  PageHeap heap;
  {
    const std::jthread other([&] { churn_extents(heap, 1); });
    churn_extents(heap, 2);
  }
  heap.allocate(PageHeap::kSlabBytes);
  EXPECT_EQ(heap.slabs(), 1);
}

TEST(PageHeap, KeepsNoSlabForItsSparesOnceATableHasGone) {
  PageHeap heap;
  std::vector<std::span<std::byte>> pages;
  while (heap.slabs() < 3) {
    pages.push_back(heap.allocate(4 * kKiB));
  }
  heap.release(pages[1]);
  heap.release(pages[2]);
  EXPECT_EQ(heap.allocate(4 * kKiB).data(), pages[2].data());  // It was not joined to the other.
  EXPECT_EQ(heap.allocate(4 * kKiB).data(), pages[1].data());
  std::swap(pages[1], pages.back());  // So two slabs have spares at first.
  std::ranges::for_each(pages, std::bind_front(&PageHeap::release, &heap));
  EXPECT_EQ(heap.slabs(), 1);
}

TEST(PageHeap, ReturnsEmptySlabsButTheLast) {
  PageHeap heap;
  std::vector<std::span<std::byte>> extents;
  while (heap.slabs() < 3) {
    extents.push_back(heap.allocate(PageHeap::kSlabBytes / 2));
  }
  std::ranges::for_each(extents, std::bind_front(&PageHeap::release, &heap));
  EXPECT_EQ(heap.slabs(), 1);
}

}  // namespace
}  // namespace poolkv::master
