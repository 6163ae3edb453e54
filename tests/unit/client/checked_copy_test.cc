#include "base/checked_copy.h"

#include <gtest/gtest.h>

#include <cstring>
#include <thread>

#include "base/random.h"
#include "client/attach/guarded_mapping.h"

namespace poolkv::client {
namespace {

// The definition, bit by bit.
uint32_t crc_after(std::byte byte, uint32_t so_far, uint32_t polynomial) {
  uint32_t state = ~so_far ^ static_cast<uint32_t>(byte);
  for (int bit = 0; bit < 8; ++bit) {
    state = (state >> 1) ^ ((state & 1) != 0 ? polynomial : 0);
  }
  return ~state;
}

// Element n is the checksum after n bytes.
std::vector<Checksum> checksums_of_prefixes(ByteSpan bytes, Checksum so_far) {
  std::vector<Checksum> checksums{so_far};
  for (const std::byte byte : bytes) {
    const auto [castagnoli, ieee, is_ieee_zero] = checksums.back();
    checksums.push_back(
        {crc_after(byte, castagnoli, 0x82f63b78), crc_after(byte, *ieee, 0xedb88320)});
  }
  return checksums;
}

std::vector<const ChecksumKernel*> every_kernel_and_none() {
  std::vector<const ChecksumKernel*> kernels{nullptr};
  for (const ChecksumKernel& kernel : checksum_kernels()) {
    kernels.push_back(&kernel);
  }
  return kernels;
}

// To read or write beyond either end of `source_` or `target_` faults.
class CheckedCopy : public testing::TestWithParam<const ChecksumKernel*> {
 protected:
  static constexpr size_t kBytes = 128 * kKiB;
  static constexpr size_t kLine = 64;
  static inline const Checksum kSoFar{0x9e3779b9, 0x7f4a7c15};
  static constexpr std::byte kUntouched{0xa5};

  void SetUp() override {
    if (GetParam() != nullptr && !GetParam()->can_run()) {
      GTEST_SKIP() << "this processor lacks the instructions";
    }
    Random random(1);
    std::ranges::generate(source_, [&] { return static_cast<std::byte>(random.next()); });
  }

  ~CheckedCopy() override {
    unmap_guarded(source_);
    unmap_guarded(target_);
  }

  // Whether `copy(to)` gives that checksum, and writes just the bytes of `from`.
  template <class Copy>
  bool is_exact(ByteSpan from, size_t alignment, Checksum checksum, Copy copy) {
    Bytes expected(alignment + from.size() + kLine, kUntouched);
    copy_bytes(expected, target_.data());
    copy_bytes(from, &expected[alignment]);
    return copy(&target_[alignment]) == checksum &&
           std::memcmp(target_.data(), expected.data(), expected.size()) == 0;
  }

  const MutableByteSpan source_ = *map_fresh_pages_guarded(kBytes);
  const MutableByteSpan target_ = *map_fresh_pages_guarded(kBytes);
};

TEST_P(CheckedCopy, AKernelIsRightAtEveryAlignmentAndLengthUpToSeveralStrides) {
  const ChecksumKernel* kernel = GetParam();
  const auto checksum = kernel != nullptr ? kernel->checksum : portable_checksum;
  for (size_t start = 0; start < kLine; ++start) {
    const std::vector<Checksum> expected =
        checksums_of_prefixes(source_.subspan(start, 1600), kSoFar);
    for (size_t length = 0; length < expected.size(); ++length) {
      const ByteSpan from = source_.subspan(start, length);
      const auto copy = [&](std::byte* to) {
        return kernel != nullptr ? kernel->copy(from, to, kSoFar)
                                 : copy_into_pool(from, to, kSoFar, nullptr);
      };
      ASSERT_EQ(checksum(from, kSoFar), expected[length]) << start << "+" << length;
      // Each alignment of the target meets each length, and each alignment of the source.
      ASSERT_TRUE(is_exact(from, (start + length) % kLine, expected[length], copy))
          << start << "+" << length;
    }
  }
}

TEST_P(CheckedCopy, IsRightBothWaysUpToTheEndOfAMapping) {
  for (const size_t length : std::initializer_list<size_t>{
           0, 1, kLeastUncachedBytes - 1, kLeastUncachedBytes, 32 * kKiB + 1, 70'001, kBytes}) {
    const ByteSpan from = source_.last(length);
    const Checksum alone = checksums_of_prefixes(from, {}).back();
    const Checksum continued = checksums_of_prefixes(from, kSoFar).back();
    const auto in = [&](std::byte* to) { return copy_into_pool(from, to, kSoFar, GetParam()); };
    const auto out = [&](std::byte* to) { return copy_out_of_pool(from, to, GetParam()); };
    for (size_t alignment = 0; alignment < kLine && length < kBytes; ++alignment) {
      ASSERT_TRUE(is_exact(from, alignment, continued, in)) << length << " to " << alignment;
      ASSERT_TRUE(is_exact(from, alignment, alone, out)) << length << " to " << alignment;
    }
    EXPECT_EQ(in(target_.last(length).data()), continued);
    EXPECT_EQ(out(target_.last(length).data()), alone);
    EXPECT_EQ(kSoFar.extended_by(from), continued);
  }
}

#if !defined(__SANITIZE_THREAD__)  // These races are the tests.

// Whether `is_right()` every time, while another thread writes to `bytes`.
template <class IsRight>
bool holds_under_writes_to(MutableByteSpan bytes, IsRight is_right) {
  std::atomic<size_t> laps = 0;
  const std::jthread scribbler([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::ranges::fill(bytes, static_cast<std::byte>(++laps));
    }
  });
  for (int tries = 0; tries < 1000 || laps < 1000; ++tries) {
    if (!is_right()) {
      return false;
    }
  }
  return true;
}

TEST_P(CheckedCopy, TheChecksumIsOfWhatWasStoredThoughTheSourceChanges) {
  const MutableByteSpan from = source_.first(kLeastUncachedBytes + 200);
  EXPECT_TRUE(holds_under_writes_to(from, [&] {
    const Checksum checksum = copy_into_pool(from, &target_[1], {}, GetParam());
    return checksum == Checksum::of(target_.subspan(1, from.size()));
  }));
}

TEST_P(CheckedCopy, AStrayWriteToThePoolNeverGetsIntoTheChecksum) {
  const ByteSpan from = source_.first(kLeastUncachedBytes + 200);
  EXPECT_TRUE(holds_under_writes_to(target_.subspan(1, from.size()), [&] {
    return copy_into_pool(from, &target_[1], {}, GetParam()) == Checksum::of(from);
  }));
}

#endif

INSTANTIATE_TEST_SUITE_P(Kernels, CheckedCopy, testing::ValuesIn(every_kernel_and_none()),
                         [](const auto& each) { return each.param ? each.param->name : "none"; });

}  // namespace
}  // namespace poolkv::client
