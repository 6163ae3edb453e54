#pragma once

#include "base/bytes.h"

namespace poolkv {

// CRC32C. Pass the result for the bytes so far to continue with the next ones.
uint32_t crc32c(ByteSpan bytes, uint32_t so_far = 0);

}  // namespace poolkv
