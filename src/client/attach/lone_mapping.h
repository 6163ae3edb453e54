// Mappings with nothing on either side of them, at addresses that then stay unused for a long time.
// So an overrun faults, and so does a pointer that outlives its mapping.
#pragma once

#include <poolkv/result.h>

#include "base/bytes.h"
#include "pool/memory.h"

namespace poolkv::client {

// Zeros, in pages of this process's own. The kernel gives those to nobody else for as long as a
// device has them pinned, so a DMA that comes after `unmap_alone` harms nothing.
Result<MutableByteSpan> map_fresh_pages_alone(size_t bytes);
// `in_pool` starts a page of a mapping of the pool, and no other value lies in its last page.
Result<MutableByteSpan> map_again_alone(ByteSpan in_pool, pool::Access access);

// Makes every access fault, and keeps the addresses until `unmap_alone`.
void revoke_access(MutableByteSpan mapping);
void unmap_alone(MutableByteSpan mapping);

}  // namespace poolkv::client
