// Copies that give the checksum of what they have copied: in one pass with a kernel, or else in
// several.
#pragma once

#include <array>

#include "base/checksum.h"
#include "base/checksum_kernels.h"
#include "base/uncached_copy.h"

namespace poolkv {

// The checksum is of the bytes that were stored, whoever else writes to either place meanwhile.
inline Checksum copy_into_pool(ByteSpan from, std::byte* to, Checksum so_far = {},
                               const ChecksumKernel* kernel = best_checksum_kernel()) {
  if (kernel != nullptr && from.size() >= kLeastUncachedBytes) {
    return kernel->copy(from, to, so_far);
  }
  alignas(64) std::array<std::byte, kLeastUncachedBytes> stack;
  for (size_t offset = 0; offset < from.size(); offset += stack.size()) {
    const ByteSpan step(stack.data(), std::min(from.size() - offset, stack.size()));
    copy_bytes(from.subspan(offset, step.size()), stack.data());
    copy_uncached(step, to + offset);
    so_far = so_far.extended_by(step);  // While those stores drain.
  }
  return so_far;
}

// The checksum shows any damage that the copy has taken along.
inline Checksum copy_out_of_pool(ByteSpan from, std::byte* to,
                                 const ChecksumKernel* kernel = best_checksum_kernel()) {
  if (kernel != nullptr && from.size() >= kLeastUncachedBytes) {
    return kernel->copy(from, to, {});
  }
  copy_uncached(from, to);
  return Checksum::of(from);  // The target is in no cache.
}

}  // namespace poolkv
