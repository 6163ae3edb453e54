// CRC32C in vector instructions, alone and during a copy. ISA-L has no copy that takes this
// checksum, and without AVX-512 it uses only one of a core's two units for it. See
// journal/one-pass.md.
#pragma once

#include "base/bytes.h"

namespace poolkv {

// The code for one kind of processor. Both passes take any alignment and length, and `so_far` as
// `crc32c` does.
struct ChecksumKernel {
  const char* name;
  bool (*can_run)();
  uint32_t (*checksum)(ByteSpan bytes, uint32_t so_far);
  // Stores past the cache. It loads each byte once, so the checksum is of the very bytes that it
  // stored, whoever else writes to `from`.
  uint32_t (*copy)(ByteSpan from, std::byte* to, uint32_t so_far);
};

std::span<const ChecksumKernel> checksum_kernels();  // The fastest first.
const ChecksumKernel* best_checksum_kernel();        // Null if this processor can run none.

// ISA-L's, for any processor.
uint32_t portable_crc32c(ByteSpan bytes, uint32_t so_far);

}  // namespace poolkv
