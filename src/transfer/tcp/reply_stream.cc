#include "transfer/tcp/reply_stream.h"

namespace poolkv::transfer {
namespace {

// Small enough that the checksum finds the bytes still in the core's own cache.
constexpr size_t kBytesPerRead = 256 * kKiB;

// For bytes that were already on their way when their piece was abandoned.
MutableByteSpan wastebasket() {
  thread_local Bytes basket(64 * kKiB);
  return basket;
}

}  // namespace

void ReplyStream::Room::add(MutableByteSpan part) {
  parts_.at(count_++) = {part.data(), part.size()};
  bytes_ += part.size();
}

protocol::ReplyPosition ReplyStream::position() const {
  const ByteSpan header = reader_.so_far();
  return {mac_.frames(),
          reader_.format(),
          {header.begin(), header.end()},
          raw(chunk_ask_),
          chunk_left_};
}

bool ReplyStream::seek(const protocol::ReplyPosition& position) {
  if (!is_spoken(position.format) || position.chunk_left > kMaxChunkBytes) {
    return false;
  }
  reader_ = ReplyReader(position.format);
  if (position.header.size() >= reader_.room().size()) {
    return false;
  }
  std::ranges::copy(position.header, reader_.room().begin());
  reader_.received(position.header.size());
  mac_ = FrameMac(mac_.key(), position.frames);
  chunk_ask_ = AskId{position.chunk_ask};
  chunk_left_ = position.chunk_left;
  return true;
}

ReplyStream::Room ReplyStream::room(Receiver& receiver) {
  Room room;
  if (const size_t most = std::min<size_t>(chunk_left_, kBytesPerRead); most > 0) {
    const bool is_awaited = receiver.awaited(chunk_ask_).has_value();
    const MutableByteSpan basket = is_awaited ? MutableByteSpan() : wastebasket();
    for (const MutableByteSpan place :
         is_awaited ? receiver.places(chunk_ask_) : std::span(&basket, 1)) {
      room.add(place.first(std::min(place.size(), most - room.bytes_)));
      if (room.bytes_ == most || room.count_ + 1 == room.parts_.size()) {
        break;
      }
    }
  }
  // The end of a chunk and the next reply take one system call.
  if (room.bytes_ == chunk_left_) {
    room.add(reader_.room());
  }
  return room;
}

bool ReplyStream::received(Room& room, size_t count, Receiver& receiver) {
  for (const iovec* part = room.parts_.data(); count > 0 && chunk_left_ > 0; ++part) {
    const ByteSpan bytes(static_cast<std::byte*>(part->iov_base), std::min(count, part->iov_len));
    count -= bytes.size();
    take_of_chunk(bytes, receiver);
  }
  return take_of_reply(count, receiver);
}

bool ReplyStream::received(ByteSpan bytes, Receiver& receiver) {
  while (!bytes.empty()) {
    const size_t wanted = is_within_chunk() ? chunk_left_ : reader_.room().size();
    const ByteSpan some = bytes.first(std::min(bytes.size(), wanted));
    bytes = bytes.subspan(some.size());
    if (is_within_chunk()) {
      take_of_chunk(some, receiver);
      continue;
    }
    copy_bytes(some, reader_.room().data());
    if (!take_of_reply(some.size(), receiver)) {
      return false;
    }
  }
  return true;
}

void ReplyStream::take_of_chunk(ByteSpan bytes, Receiver& receiver) {
  chunk_left_ -= bytes.size();
  bytes_of_values_ += bytes.size();
  if (receiver.awaited(chunk_ask_)) {
    receiver.on_bytes(chunk_ask_, bytes);
  }
}

bool ReplyStream::take_of_reply(size_t count, Receiver& receiver) {
  reader_.received(count);
  if (!reader_.room().empty()) {
    return true;
  }
  const std::optional<Reply> reply = reader_.take(mac_);
  return reply && start_reply(*reply, receiver);
}

bool ReplyStream::start_reply(const Reply& reply, Receiver& receiver) {
  const std::optional<uint32_t> awaited = receiver.awaited(reply.ask);
  backlog_ = *reply.backlog;
  switch (reply.kind) {
    case ReplyKind::kPong:
      return true;
    case ReplyKind::kLoading:
      is_source_loading_ = true;
      return true;
    case ReplyKind::kDeclined:
      if (awaited) {
        receiver.on_declined(reply.ask);
      }
      return true;
    case ReplyKind::kChunk:
      if (reply.size > std::min<size_t>(kMaxChunkBytes, awaited.value_or(UINT32_MAX))) {
        return false;
      }
      chunk_ask_ = awaited ? reply.ask : AskId{};
      chunk_left_ = reply.size;
      if (awaited == 0) {
        receiver.on_bytes(reply.ask, {});  // A value may be empty.
      }
      return true;
  }
  return false;
}

}  // namespace poolkv::transfer
