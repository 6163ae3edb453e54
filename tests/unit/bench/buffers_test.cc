#include "bench/replay/stores/buffers.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/random.h"
#include "bench/common/payload.h"
#include "bench/replay/script.h"

namespace poolkv::bench {
namespace {

bool is_resident(MutableByteSpan whole_pages) {
  std::vector<unsigned char> pages(whole_pages.size() / sysconf(_SC_PAGESIZE));
  return mincore(whole_pages.data(), whole_pages.size(), pages.data()) == 0 &&
         std::ranges::count(pages, 0) == 0;
}

TEST(Buffers, AreTouchedAheadForMoreHeldReadsThanThereAreThreads) {
  constexpr size_t kReads = 40;
  Trace trace{.keys = 2};
  trace.requests.assign(kReads, {.op = Op::kGet, .hold = 1s, .blocks = {{0, kMiB}, {1, kMiB / 4}}});
  std::atomic<uint64_t> cold = 0;
  Needs needs = write_scripts(trace, {1, 1}, /*threads=*/2)[0].needs;
  needs.cold_buffers = &cold;
  Buffers buffers(needs, allocate_private);

  std::vector<Buffers::Loan> loans;
  while (loans.size() < kReads) {
    loans.push_back(buffers.borrow(std::array<size_t, 2>{kMiB, kMiB / 4}));
    EXPECT_TRUE(std::ranges::all_of(loans.back().pieces, is_resident));
  }
  EXPECT_EQ(cold, 0);

  EXPECT_FALSE(is_resident(buffers.borrow(std::array<size_t, 1>{16 * kMiB}).pieces[0]));
  EXPECT_EQ(cold, 1);
}

TEST(Buffers, AreNotPlannedForRequestsThatHaveLongEnded) {
  Trace trace{.keys = 1};
  for (int second = 0; second < 100; ++second) {
    trace.requests.push_back({.due = second * 1s, .blocks = {{0, kMiB}}});
  }
  EXPECT_EQ(write_scripts(trace, {1, 1}, /*threads=*/4)[0].needs.buffer_bytes, kMiB);
}

TEST(Buffers, NeverLendAByteTwiceAndUseAgainWhatComesBack) {
  std::atomic<uint64_t> cold = 0;
  size_t allocated = 0;
  Buffers buffers({.cold_buffers = &cold}, [&](size_t bytes) {
    allocated += bytes;
    return allocate_private(bytes);
  });
  Random random(1);
  std::array<Buffers::Loan, 12> loans;
  for (int step = 0; step < 1000; ++step) {
    const size_t which = random.below(loans.size());
    const auto stamp = [&](size_t piece) { return which * 100 + piece; };
    for (size_t piece = 0; piece < loans[which].pieces.size(); ++piece) {
      ASSERT_TRUE(is_payload(loans[which].pieces[piece], stamp(piece)));
    }
    std::vector<size_t> sizes(random.below(8));
    std::ranges::generate(sizes, [&] { return random.below(3) * random.below(100'000); });
    loans[which] = buffers.borrow_filled(
        sizes, [&](size_t piece, MutableByteSpan buffer) { fill_payload(buffer, stamp(piece)); });
  }
  EXPECT_GT(allocated, 2 * kMiB);
  EXPECT_LE(allocated, 8 * kMiB);
}

}  // namespace
}  // namespace poolkv::bench
