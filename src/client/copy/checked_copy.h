// Copies that give the CRC32C of what they have copied: in one pass with a kernel, or else in two.
#pragma once

#include "base/checksum.h"
#include "base/checksum_kernels.h"
#include "client/copy/uncached_copy.h"

namespace poolkv::client {

// The checksum is of the bytes that were stored, even if the caller's change meanwhile.
inline uint32_t copy_into_pool(ByteSpan from, std::byte* to, uint32_t so_far = 0,
                               const ChecksumKernel* kernel = best_checksum_kernel()) {
  if (kernel != nullptr && from.size() >= kLeastUncachedBytes) {
    return kernel->copy(from, to, so_far);
  }
  // Small enough that the checksum finds in the cache what the copy has just brought there.
  constexpr size_t kStepBytes = 32 * kKiB;
  for (size_t offset = 0; offset < from.size(); offset += kStepBytes) {
    const size_t length = std::min(from.size() - offset, kStepBytes);
    copy_bytes(from.subspan(offset, length), to + offset);
    so_far = crc32c({to + offset, length}, so_far);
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

}  // namespace poolkv::client
