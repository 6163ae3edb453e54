#include "client/write/filling.h"

#include "client/attach/lone_mapping.h"
#include "client/copy/checked_copy.h"
#include "client/errors.h"

namespace poolkv::client {
namespace {

using protocol::WriteOutcome;

Result<uint32_t> copy_pieces(MutableByteSpan buffer, Pieces pieces, Deadline& deadline) {
  uint32_t checksum = 0;
  for (const ByteSpan piece : pieces) {
    const auto step = [&](size_t offset, size_t length) {
      checksum = copy_into_pool(piece.subspan(offset, length), buffer.data() + offset, checksum);
    };
    if (!deadline.copy_in_steps(piece.size(), step)) {
      return late_copy_error(ErrorCode::kRefused);
    }
    buffer = buffer.subspan(piece.size());
  }
  return checksum;
}

}  // namespace

std::optional<std::vector<Room>> ask_for_room(Attachment& owner, protocol::Reserve request,
                                              std::span<const Digest> keys, Deadline& deadline) {
  const auto reply = owner.channel().ask<protocol::Reserved>(std::move(request), deadline);
  std::vector<Room> rooms;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!reply) {
      rooms.push_back({no_answer_error(ErrorCode::kRefused, /*connection_lost=*/false)});
    } else if (const auto& given = reply->reservations.at(i);
               given.outcome != WriteOutcome::kApplied) {
      rooms.push_back({write_result(given.outcome, owner.limits()).error(),
                       given.outcome == WriteOutcome::kOverBudget});
    } else {
      rooms.push_back({owner.open_slot(given, keys[i])});
    }
  }
  if (owner.channel().is_closed()) {
    return std::nullopt;
  }
  return rooms;
}

Result<uint32_t> fill(const Slot& slot, Pieces pieces, Deadline& deadline) {
  const Result<MutableByteSpan> room =
      map_again_alone(Attachment::room_of(slot), pool::Access::kReadWrite);
  if (!room) {
    return room.error();
  }
  // Also if an Interruptible throws.
  const auto unmap = [](const MutableByteSpan* mapping) { unmap_alone(*mapping); };
  const std::unique_ptr<const MutableByteSpan, decltype(unmap)> mapped(&*room);
  pool::map_ahead(*room);  // Or each page's first write would fault.
  return copy_pieces(*room, pieces, deadline);
}

}  // namespace poolkv::client
