#include "base/checksum_kernels.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum_polynomials.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace poolkv {

#if defined(__x86_64__)
namespace {

// A checksum is a remainder, so 16 bytes can be replaced by their product with a constant, added to
// 16 bytes further on. That is a fold. A pass folds each stride of its input onto the next, and
// takes the checksum of only the last. Without VPCLMULQDQ this is slower than two passes.

constexpr size_t kLineBytes = 64;
constexpr size_t kSums = 4;  // So many folds at once hide a multiplication's latency.
constexpr size_t kPrefetchBytes = 4 * kKiB;  // The processor's own stops at the end of a page.

// The constants for the first and the second half of 16 bytes.
struct FoldFactors {
  explicit consteval FoldFactors(size_t distance)
      : first(static_cast<int64_t>(crc::Both::shift(crc::Both::kOne, 8 * distance + 63))),
        second(static_cast<int64_t>(crc::Both::shift(crc::Both::kOne, 8 * distance - 1))) {}

  int64_t first;
  int64_t second;
};

// A cache line in registers. These types have all that differs between processors. No vector goes
// into or out of a function by value, since the passes are compiled for no particular one.

struct Avx512Line {
  [[gnu::target("avx512f")]] void load(const std::byte* from) {
    bytes = _mm512_loadu_si512(from);
    asm("" : "+v"(bytes));  // Or the compiler may load it once for each use.
  }
  [[gnu::target("avx512f")]] void store_uncached(std::byte* to) const {
    _mm512_stream_si512(reinterpret_cast<__m512i*>(to), bytes);
  }
  [[gnu::target("avx512f")]] void add_state(int64_t state) { bytes ^= __m512i{state}; }
  [[gnu::target("avx512f,vpclmulqdq")]] void fold_onto(const Avx512Line& next, FoldFactors by) {
    const __m512i factors = _mm512_set4_epi64(by.second, by.first, by.second, by.first);
    bytes = _mm512_clmulepi64_epi128(bytes, factors, 0x00) ^
            _mm512_clmulepi64_epi128(bytes, factors, 0x11) ^ next.bytes;
  }

  __m512i bytes;
};

struct Avx2Line {
  [[gnu::target("avx2")]] void load(const std::byte* from) {
    low = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from));
    high = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from) + 1);
    asm("" : "+x"(low), "+x"(high));
  }
  [[gnu::target("avx2")]] void store_uncached(std::byte* to) const {
    _mm256_stream_si256(reinterpret_cast<__m256i*>(to), low);
    _mm256_stream_si256(reinterpret_cast<__m256i*>(to) + 1, high);
  }
  [[gnu::target("avx2")]] void add_state(int64_t state) { low ^= __m256i{state}; }
  [[gnu::target("avx2,vpclmulqdq")]] void fold_onto(const Avx2Line& next, FoldFactors by) {
    const __m256i factors{by.first, by.second, by.first, by.second};
    low = _mm256_clmulepi64_epi128(low, factors, 0x00) ^
          _mm256_clmulepi64_epi128(low, factors, 0x11) ^ next.low;
    high = _mm256_clmulepi64_epi128(high, factors, 0x00) ^
           _mm256_clmulepi64_epi128(high, factors, 0x11) ^ next.high;
  }

  __m256i low;
  __m256i high;
};

// Takes all the whole strides off the front of `bytes`. A stride is kSums lines, and
// `load(at, line)` gets one.
template <class Line, class Load>
Checksum fold_strides(ByteSpan& bytes, Checksum so_far, Load load) {
  constexpr size_t kStride = kSums * kLineBytes;
  if (bytes.size() < kStride) {
    return so_far;
  }
  const std::byte* at = bytes.data();
  bytes = bytes.last(bytes.size() % kStride);
  std::array<Line, kSums> sums{};
#pragma GCC unroll 4
  for (size_t i = 0; i < kSums; ++i) {
    load(at + i * kLineBytes, sums[i]);
  }
  sums[0].add_state(static_cast<int64_t>(crc::joint_state(~so_far.castagnoli, ~*so_far.ieee)));
  while ((at += kStride) != bytes.data()) {
#pragma GCC unroll 4
    for (size_t i = 0; i < kSums; ++i) {
      __builtin_prefetch(at + kPrefetchBytes + i * kLineBytes);
      Line line{};
      load(at + i * kLineBytes, line);
      sums[i].fold_onto(line, FoldFactors(kStride));
    }
  }
  Line total = sums[0];
#pragma GCC unroll 4
  for (size_t i = 1; i < kSums; ++i) {
    total.fold_onto(sums[i], FoldFactors(kLineBytes));
  }
  const Checksum zero_states{UINT32_MAX, UINT32_MAX};
  return portable_checksum(std::as_bytes(std::span(&total, 1)), zero_states);
}

template <class Line>
Checksum checksum_pass(ByteSpan bytes, Checksum so_far) {
  so_far =
      fold_strides<Line>(bytes, so_far, [](const std::byte* at, Line& line) { line.load(at); });
  return portable_checksum(bytes, so_far);
}

// For less than a stride.
Checksum copy_through_stack(ByteSpan from, std::byte* to, Checksum so_far) {
  std::array<std::byte, kSums * kLineBytes> stack;
  const ByteSpan loaded(stack.data(), from.size());
  copy_bytes(from, stack.data());
  asm("" : "+m"(stack));  // Or the compiler may read `from` again.
  copy_bytes(loaded, to);
  return portable_checksum(loaded, so_far);
}

template <class Line>
Checksum copy_pass(ByteSpan from, std::byte* to, Checksum so_far) {
  const size_t unaligned = std::min(from.size(), -reinterpret_cast<uintptr_t>(to) % kLineBytes);
  so_far = copy_through_stack(from.first(unaligned), to, so_far);
  from = from.subspan(unaligned);
  to += unaligned;
  const auto load = [&to](const std::byte* at, Line& line) {
    line.load(at);
    line.store_uncached(to);
    to += kLineBytes;
  };
  so_far = fold_strides<Line>(from, so_far, load);
  _mm_sfence();  // No lock orders those stores, and the target may be handed over next.
  return copy_through_stack(from, to, so_far);
}

// Each compiles a pass, with all that it calls, for one kind of processor.

template <auto pass, class... Arguments>
[[gnu::flatten, gnu::target("avx512f,vpclmulqdq")]] Checksum with_avx512(Arguments... arguments) {
  return pass(arguments...);
}

template <auto pass, class... Arguments>
[[gnu::flatten, gnu::target("avx2,vpclmulqdq")]] Checksum with_avx2(Arguments... arguments) {
  return pass(arguments...);
}

constexpr ChecksumKernel kKernels[] = {
    {"avx512",
     [] { return __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("vpclmulqdq"); },
     with_avx512<checksum_pass<Avx512Line>>, with_avx512<copy_pass<Avx512Line>>},
    {"avx2", [] { return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("vpclmulqdq"); },
     with_avx2<checksum_pass<Avx2Line>>, with_avx2<copy_pass<Avx2Line>>},
};

[[gnu::target("avx")]] void zero_upper_halves() {
  _mm256_zeroupper();
}

// ISA-L 2.30 leaves the upper halves of the vector registers in use. Until they are zeroed, an
// Intel core stalls at each change between our SSE and the C library's AVX, as in every short
// `memcpy`. See journal/tags.md.
void tidy_after_isal() {
  if (__builtin_cpu_supports("avx")) {
    zero_upper_halves();
  }
}

}  // namespace
#else
constexpr std::span<const ChecksumKernel> kKernels;
static void tidy_after_isal() {}
#endif

std::span<const ChecksumKernel> checksum_kernels() {
  return kKernels;
}

const ChecksumKernel* best_checksum_kernel() {
  for (const ChecksumKernel& kernel : kKernels) {
    if (kernel.can_run()) {
      return &kernel;
    }
  }
  return nullptr;
}

uint32_t crc32c(ByteSpan bytes, uint32_t so_far) {
  uint32_t state = ~so_far;
  while (!bytes.empty()) {
    // ISA-L takes an int for the length, and a mutable pointer that it only reads.
    const size_t step = std::min<size_t>(bytes.size(), kGiB);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(step), state);
    tidy_after_isal();
    bytes = bytes.subspan(step);
  }
  return ~state;
}

Checksum portable_checksum(ByteSpan bytes, Checksum so_far) {
  constexpr size_t kStepBytes = 16 * kKiB;  // The second CRC finds them in the nearest cache.
  for (size_t offset = 0; offset < bytes.size(); offset += kStepBytes) {
    const ByteSpan step = bytes.subspan(offset, std::min(bytes.size() - offset, kStepBytes));
    const auto* data = reinterpret_cast<const unsigned char*>(step.data());
    so_far.ieee = crc32_gzip_refl(*so_far.ieee, data, step.size());
    so_far.castagnoli = crc32c(step, so_far.castagnoli);  // Last, since it tidies up.
  }
  return so_far;
}

}  // namespace poolkv
