// Values that can be checked without keeping them: every byte follows from a 64-bit stamp, its
// position and the value's size. Give each put a stamp of its own, and its bytes are new.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/scramble.h"

namespace poolkv::bench {

// Both run at the speed of memory.
void fill_payload(MutableByteSpan value, uint64_t stamp);
[[nodiscard]] bool is_payload(ByteSpan value, uint64_t stamp);

// The stamp that a value claims to have: its first eight bytes, or as many as there are.
uint64_t claimed_stamp(ByteSpan value);

}  // namespace poolkv::bench
