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

// Gives the checksum of what was copied.
Result<uint32_t> fill(MutableByteSpan buffer, Pieces pieces, Deadline& deadline);

}  // namespace poolkv::client
