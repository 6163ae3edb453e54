#include "base/checksum.h"

#include "base/checksum_kernels.h"
#include "base/checksum_polynomials.h"

namespace poolkv {

uint32_t crc32c(ByteSpan bytes, uint32_t so_far) {
  const ChecksumKernel* kernel = bytes.size() >= kKiB ? best_checksum_kernel() : nullptr;
  return kernel != nullptr ? kernel->checksum(bytes, so_far) : portable_crc32c(bytes, so_far);
}

uint32_t crc32c_share(uint32_t of_part, uint64_t bytes_after) {
  return castagnoli::shift(of_part, 8 * bytes_after);
}

}  // namespace poolkv
