// The first two steps of a write: getting room in the pool, and copying the caller's bytes there.
#pragma once

#include "client/attach/attachment.h"

namespace poolkv::client {

using Pieces = std::span<const ByteSpan>;

struct Room {
  Result<Slot> slot;
  protocol::WriteOutcome why_none{};
};

// Empty if the owner has ended. For sizes that are valid, and fit one request.
std::optional<std::vector<Room>> ask_for_room(Attachment& owner, protocol::Reserve request,
                                              std::span<const Digest> keys, Deadline& deadline);

struct Filling {
  const Slot* slot;
  Pieces pieces;
};

// Copies to the slots' rooms in order, and gives the checksums. Only those rooms are writable, and
// only during this call. It needs an AttachmentGuard: the owner takes a closed client's room back.
std::vector<Result<Checksum>> fill(std::span<const Filling> fillings, Deadline& deadline);

// The same for slots whose callers have written to their buffers, which are theirs no longer
// unless they are kept.
std::vector<Result<Checksum>> seal(std::span<Slot> slots, Deadline& deadline);

}  // namespace poolkv::client
