#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>

namespace poolkv {

uint32_t crc32c(ByteSpan bytes, uint32_t so_far) {
  uint32_t state = ~so_far;
  while (!bytes.empty()) {
    // ISA-L takes an int for the length, and a mutable pointer that it only reads.
    const size_t step = std::min<size_t>(bytes.size(), kGiB);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(step), state);
    bytes = bytes.subspan(step);
  }
  return ~state;
}

}  // namespace poolkv
