// Copies that give the CRC32C of what they have copied: in one pass with a kernel, or else in
// several.
#pragma once

#include <array>

#include "base/checksum.h"
#include "base/checksum_kernels.h"
#include "base/uncached_copy.h"

namespace poolkv {

// The checksum is of the bytes that were stored, whoever else writes to either place meanwhile.
inline uint32_t copy_into_pool(ByteSpan from, std::byte* to, uint32_t so_far = 0,
                               const ChecksumKernel* kernel = best_checksum_kernel()) {
  if (kernel != nullptr && from.size() >= kLeastUncachedBytes) {
    return kernel->copy(from, to, so_far);
  }
  alignas(64) std::array<std::byte, kLeastUncachedBytes> stack;
  for (size_t offset = 0; offset < from.size(); offset += stack.size()) {
    const ByteSpan step(stack.data(), std::min(from.size() - offset, stack.size()));
    copy_bytes(from.subspan(offset, step.size()), stack.data());
    copy_uncached(step, to + offset);
    so_far = crc32c(step, so_far);  // While those stores drain.
  }
  return so_far;
}

// The checksum shows any damage that the copy has taken along.
inline uint32_t copy_out_of_pool(ByteSpan from, std::byte* to,
                                 const ChecksumKernel* kernel = best_checksum_kernel()) {
  if (kernel != nullptr && from.size() >= kLeastUncachedBytes) {
    return kernel->copy(from, to, 0);
  }
  copy_uncached(from, to);
  return crc32c(from);  // The target is in no cache.
}

}  // namespace poolkv
