// Mappings with nothing on either side of them, at addresses that then stay unused for a long time.
// So an overrun faults, and so does a pointer that outlives its mapping.
#pragma once

#include <poolkv/result.h>

#include <functional>

#include "base/bytes.h"
#include "pool/memory.h"

namespace poolkv::client {

// Zeros, in pages of this process's own. The kernel gives those to nobody else for as long as a
// device has them pinned, so a DMA that comes after `unmap_guarded` harms nothing.
Result<MutableByteSpan> map_fresh_pages_guarded(size_t bytes);

// Parts of the pool, with nothing between them, in a mapping that ends in one step. Each end of a
// mapping interrupts all the cores on which the process runs.
struct MappedParts {
  MutableByteSpan mapping;
  std::vector<std::byte*> starts;
};

// Each part starts a page of a mapping of the pool, and no other value lies in its last page. None
// is empty.
Result<MappedParts> map_again_guarded(std::span<const ByteSpan> parts, pool::Access access);

// Has `fill` write to fresh pages of this process's own, and then puts those in the place of a part
// of a mapping, in one step. If either fails, the part stays as it is.
Result<> replace_with_fresh_pages(MutableByteSpan part,
                                  const std::function<Result<>(std::byte* fresh)>& fill);

// Makes every access fault, and keeps the addresses until `unmap_guarded`.
void revoke_access(MutableByteSpan mapping);
void unmap_guarded(MutableByteSpan mapping);

}  // namespace poolkv::client
