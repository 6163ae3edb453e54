#pragma once

#include "base/bytes.h"

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace poolkv::client {

// A copy of bytes that this core will not read again.
//
// AMD's cores get non-temporal stores. Some of them run the `rep movsb` in glibc's memcpy five
// times slower when the target lies just past a page boundary, as a large malloc's does. The others
// get memcpy, since a Xeon has run those stores eight times slower. See journal/copying-out.md.
inline void copy_uncached(ByteSpan from, std::byte* to) {
#if defined(__x86_64__)
  constexpr size_t kLeastBytes = 16 * kKiB;  // To make up for the fence.
  constexpr size_t kLineBytes = 64;
  if (from.size() >= kLeastBytes && __builtin_cpu_is("amd")) {
    size_t done = -reinterpret_cast<uintptr_t>(to) % kLineBytes;
    copy_bytes(from.first(done), to);
    for (; from.size() - done >= kLineBytes; done += kLineBytes) {
      const auto* source = reinterpret_cast<const __m128i*>(from.data() + done);
      auto* target = reinterpret_cast<__m128i*>(to + done);
      // The whole line first, so that no cache miss comes between its stores.
      const __m128i first = _mm_loadu_si128(source);
      const __m128i second = _mm_loadu_si128(source + 1);
      const __m128i third = _mm_loadu_si128(source + 2);
      const __m128i fourth = _mm_loadu_si128(source + 3);
      _mm_stream_si128(target, first);
      _mm_stream_si128(target + 1, second);
      _mm_stream_si128(target + 2, third);
      _mm_stream_si128(target + 3, fourth);
    }
    _mm_sfence();  // No lock orders these stores, and the buffer may be given back next.
    from = from.subspan(done);
    to += done;
  }
#endif
  copy_bytes(from, to);
}

}  // namespace poolkv::client
