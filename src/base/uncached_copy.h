#pragma once

#include "base/bytes.h"
#include "base/prefetch.h"

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace poolkv {

// To make up for the fence that follows non-temporal stores.
inline constexpr size_t kLeastUncachedBytes = 16 * kKiB;

// Copies whole lines with non-temporal stores, to a target that begins one. No lock orders such
// stores, so call `end_uncached_stores` before another thread or the kernel is told of them.
inline void store_lines_uncached(ByteSpan from, std::byte* to) {
#if defined(__x86_64__)
  for (size_t done = 0; done < from.size(); done += kCacheLineBytes) {
    const auto* source = reinterpret_cast<const __m128i*>(from.data() + done);
    auto* target = reinterpret_cast<__m128i*>(to + done);
#pragma GCC unroll 4
    for (size_t part = 0; part < kCacheLineBytes / sizeof(__m128i); ++part) {
      _mm_stream_si128(target + part, _mm_loadu_si128(source + part));
    }
  }
#else
  copy_bytes(from, to);
#endif
}

inline void end_uncached_stores() {
#if defined(__x86_64__)
  _mm_sfence();
#endif
}

// A copy with non-temporal stores, for bytes that this core will not read again. It also avoids
// the `rep movsb` in glibc's memcpy, which some AMD cores run several times slower when the target
// lies just past a page boundary, as a large malloc's does. See journal/streaming-restores.md.
inline void copy_uncached(ByteSpan from, std::byte* to) {
  if (from.size() >= kLeastUncachedBytes) {
    const size_t head = -reinterpret_cast<uintptr_t>(to) % kCacheLineBytes;
    const size_t lines = (from.size() - head) / kCacheLineBytes * kCacheLineBytes;
    copy_bytes(from.first(head), to);
    store_lines_uncached(from.subspan(head, lines), to + head);
    end_uncached_stores();
    from = from.subspan(head + lines);
    to += head + lines;
  }
  copy_bytes(from, to);
}

}  // namespace poolkv
