#include "bench/common/payload.h"

#include <algorithm>
#include <cstring>

namespace poolkv::bench {
namespace {

constexpr size_t kLineBytes = 64;
// The processor's own prefetcher stops at the end of each page.
constexpr size_t kPrefetchBytes = 4096;

using Lanes16 = uint64_t __attribute__((vector_size(16)));
using Lanes32 = uint64_t __attribute__((vector_size(32)));

// Word i is stamp + i * step. The step is odd, so no two words of a value are equal, and it depends
// on the stamp and the size, so no stretch of one value fits into another.
struct Pattern {
  Pattern(uint64_t stamp, size_t size) : first(stamp), step(scramble(scramble(stamp) + size) | 1) {}

  uint64_t word(size_t index) const { return first + index * step; }
  std::byte byte(size_t offset) const {
    return static_cast<std::byte>(word(offset / 8) >> (offset % 8 * 8));
  }

  uint64_t first;
  uint64_t step;
};

// Writes `size` bytes, a whole number of lines, or compares them if they are const.
template <class Lanes, class Byte>
[[gnu::always_inline]] inline bool sweep(Byte* data, size_t size, Pattern pattern) {
  constexpr size_t kWords = sizeof(Lanes) / 8;
  Lanes expected{};
  Lanes difference{};
  for (size_t lane = 0; lane < kWords; ++lane) {
    expected[lane] = pattern.word(lane);
  }
  for (size_t line = 0; line < size; line += kLineBytes) {
    __builtin_prefetch(data + std::min(line + kPrefetchBytes, size), 0, 2);
#pragma GCC unroll 4
    for (size_t offset = 0; offset < kLineBytes; offset += sizeof(Lanes)) {
      if constexpr (std::is_const_v<Byte>) {
        Lanes found;
        std::memcpy(&found, data + line + offset, sizeof found);
        difference |= found ^ expected;
      } else {
        std::memcpy(data + line + offset, &expected, sizeof expected);
      }
      expected += kWords * pattern.step;
    }
  }
  uint64_t any = 0;
  for (size_t lane = 0; lane < kWords; ++lane) {
    any |= difference[lane];
  }
  return any == 0;
}

#ifdef __x86_64__
template <class Byte>
[[gnu::target("avx2")]] bool sweep_wide(Byte* data, size_t size, Pattern pattern) {
  return sweep<Lanes32>(data, size, pattern);
}
#endif

template <class Byte>
bool sweep_lines(Byte* data, size_t size, Pattern pattern) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) {
    return sweep_wide(data, size, pattern);
  }
#endif
  return sweep<Lanes16>(data, size, pattern);
}

}  // namespace

void fill_payload(MutableByteSpan value, uint64_t stamp) {
  const Pattern pattern(stamp, value.size());
  const size_t whole = value.size() / kLineBytes * kLineBytes;
  sweep_lines(value.data(), whole, pattern);
  for (size_t offset = whole; offset < value.size(); ++offset) {
    value[offset] = pattern.byte(offset);
  }
}

bool is_payload(ByteSpan value, uint64_t stamp) {
  const Pattern pattern(stamp, value.size());
  const size_t whole = value.size() / kLineBytes * kLineBytes;
  bool equal = sweep_lines(value.data(), whole, pattern);
  for (size_t offset = whole; offset < value.size(); ++offset) {
    equal = equal && value[offset] == pattern.byte(offset);
  }
  return equal;
}

uint64_t claimed_stamp(ByteSpan value) {
  uint64_t stamp = 0;
  std::copy_n(value.data(), std::min(value.size(), sizeof stamp),
              reinterpret_cast<std::byte*>(&stamp));
  return stamp;
}

}  // namespace poolkv::bench
