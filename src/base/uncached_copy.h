#pragma once

#include "base/bytes.h"

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace poolkv {

// To make up for the fence that follows non-temporal stores.
inline constexpr size_t kLeastUncachedBytes = 16 * kKiB;

// A copy with non-temporal stores, for bytes that this core will not read again. It also avoids
// the `rep movsb` in glibc's memcpy, which some AMD cores run several times slower when the target
// lies just past a page boundary, as a large malloc's does. See journal/streaming-restores.md.
inline void copy_uncached(ByteSpan from, std::byte* to) {
#if defined(__x86_64__)
  constexpr size_t kLineBytes = 64;
  if (from.size() >= kLeastUncachedBytes) {
    size_t done = -reinterpret_cast<uintptr_t>(to) % kLineBytes;
    copy_bytes(from.first(done), to);
    for (; from.size() - done >= kLineBytes; done += kLineBytes) {
      const auto* source = reinterpret_cast<const __m128i*>(from.data() + done);
      auto* target = reinterpret_cast<__m128i*>(to + done);
      for (size_t part = 0; part < kLineBytes / sizeof(__m128i); ++part) {
        _mm_stream_si128(target + part, _mm_loadu_si128(source + part));
      }
    }
    _mm_sfence();  // No lock orders these stores, and the buffer may be given back next.
    from = from.subspan(done);
    to += done;
  }
#endif
  copy_bytes(from, to);
}

}  // namespace poolkv
