#pragma once

#include "base/bytes.h"

namespace poolkv {

// CRC32C. Pass the result for the bytes so far to continue with the next ones.
uint32_t crc32c(ByteSpan bytes, uint32_t so_far = 0);

// What a part adds to the CRC32C of a whole in which `bytes_after` more follow it. The whole's is
// the XOR of its parts' shares, so they can be checked in any order, on any thread.
uint32_t crc32c_share(uint32_t of_part, uint64_t bytes_after);

}  // namespace poolkv
