// The first two steps of a write: getting room in the pool, and copying the caller's bytes there.
#pragma once

#include "client/attach/attachment.h"

namespace poolkv::client {

using Pieces = std::span<const ByteSpan>;

struct Room {
  Result<Slot> slot;
  bool over_budget = false;
};

// Empty if the owner has ended. For sizes that are valid, and fit one request.
std::optional<std::vector<Room>> ask_for_room(Attachment& owner, protocol::Reserve request,
                                              std::span<const Digest> keys, Deadline& deadline);

// Copies to the slot's room, and gives the checksum. This is the only time that a worker can write
// to the pool, so it needs an AttachmentGuard: the owner takes a closed client's room back.
Result<uint32_t> fill(const Slot& slot, Pieces pieces, Deadline& deadline);

}  // namespace poolkv::client
