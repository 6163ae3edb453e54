#include "base/checksum.h"

#include "base/checksum_kernels.h"
#include "base/checksum_polynomials.h"
#include "base/sabotage.h"

namespace poolkv {

Checksum Checksum::extended_by(ByteSpan bytes) const {
  const ChecksumKernel* kernel = bytes.size() >= 4 * kKiB ? best_checksum_kernel() : nullptr;
  return kernel != nullptr ? kernel->checksum(bytes, *this) : portable_checksum(bytes, *this);
}

bool Checksum::matches(const Checksum& of_value) const {
  return castagnoli == of_value.castagnoli &&
         (ieee == of_value.ieee || *of_value.ieee == 0 || !enforced(Safeguard::kCompareBothCrcs));
}

Checksum Checksum::share(uint64_t bytes_after) const {
  return {crc::Castagnoli::shift(castagnoli, 8 * bytes_after),
          crc::Ieee::shift(*ieee, 8 * bytes_after)};
}

}  // namespace poolkv
