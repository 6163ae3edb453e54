// Checksums in vector instructions, alone and during a copy. ISA-L has no copy that takes one, and
// needs a pass for each of its CRCs. See journal/one-pass.md.
#pragma once

#include "base/checksum.h"

namespace poolkv {

// The code for one kind of processor. Both passes take any alignment and length, and extend
// `so_far`.
struct ChecksumKernel {
  const char* name;
  bool (*can_run)();
  Checksum (*checksum)(ByteSpan bytes, Checksum so_far);
  // Stores past the cache. It loads each byte once, so the checksum is of the very bytes that it
  // stored, whoever else writes to `from`.
  Checksum (*copy)(ByteSpan from, std::byte* to, Checksum so_far);
};

std::span<const ChecksumKernel> checksum_kernels();  // The fastest first.
const ChecksumKernel* best_checksum_kernel();        // Null if this processor can run none.

// ISA-L's, for any processor.
Checksum portable_checksum(ByteSpan bytes, Checksum so_far);

}  // namespace poolkv
