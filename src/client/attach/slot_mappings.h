// A worker maps the pool read-only. Each open slot has a writable mapping of its own, with nothing
// on either side of it, at addresses that then stay unused for a long time. So an overrun or a late
// write faults, and no pointer reaches anything of the pool but this process's open slots.
#pragma once

#include <poolkv/result.h>

#include "base/bytes.h"

namespace poolkv::client {

// `in_pool` starts a page of a mapping of the pool, and no other value lies in its last page.
Result<MutableByteSpan> map_slot(ByteSpan in_pool);
void unmap_slot(MutableByteSpan buffer);

// False once the slots have their share of the kernel's limit on mappings. The rest of the program
// needs the remainder, if only to allocate memory.
bool may_map_more_slots();

}  // namespace poolkv::client
