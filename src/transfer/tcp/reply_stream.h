// Reads a link's replies, and says where each value's bytes belong. It does no I/O itself. An
// owner's pulls use it, and so does a worker that is lent the link.
//
// A sealed chunk is gathered and opened in a buffer of the stream's own. Its receiver sees no byte
// of it unless it is whole and its tag is right.
#pragma once

#include <sys/uio.h>

#include "base/checked_copy.h"
#include "transfer/seal/chunk_buffer.h"
#include "transfer/tcp/wire.h"

namespace poolkv::transfer {

class ReplyStream {
 public:
  class Receiver {
   public:
    virtual ~Receiver() = default;

    // How many more bytes the ask may bring. Empty if nobody waits for it, and they are dropped.
    virtual std::optional<uint32_t> awaited(AskId ask) = 0;
    // The rest are only for asks that are awaited.
    virtual std::span<const MutableByteSpan> places(AskId ask) = 0;  // For those bytes, in order.
    // The next of them, which may have yet to be moved there: see `settle`.
    virtual void on_bytes(AskId ask, ByteSpan bytes) = 0;
    virtual void on_declined(AskId ask) = 0;
  };

  // Where the bytes of one read go.
  class Room {
   public:
    std::span<iovec> parts() { return std::span(parts_).first(count_); }
    size_t bytes() const { return bytes_; }

   private:
    friend class ReplyStream;

    void add(MutableByteSpan part);

    std::array<iovec, 65> parts_;
    size_t count_ = 0;
    size_t bytes_ = 0;
    // For bytes that are read ahead, or were already on their way when their piece was abandoned.
    RecycledBuffer<64 * kKiB> scratch_;
  };

  explicit ReplyStream(const FrameMac::Key& key = {}, const std::optional<SealKey>& seal_key = {})
      : mac_(key), seal_key_(seal_key) {}
  explicit ReplyStream(const protocol::LentLink& link)
      : ReplyStream(link.reply_key,
                    *link.is_sealed ? std::optional(*link.seal_key) : std::nullopt) {}

  protocol::ReplyPosition position() const;
  [[nodiscard]] bool seek(const protocol::ReplyPosition& position);  // False if there is none such.

  // To read the bytes straight into their places, unless they are sealed.
  Room room(Receiver& receiver);
  // The first `count` bytes of the room have been filled. False for garbage.
  [[nodiscard]] bool received(Room& room, size_t count, Receiver& receiver);
  // For any stretch of the stream that was read elsewhere.
  [[nodiscard]] bool received(ByteSpan bytes, Receiver& receiver);

  bool is_within_chunk() const { return chunk_left_ > 0; }
  uint32_t rest_of_chunk() const { return chunk_left_; }
  uint64_t bytes_of_values() const { return bytes_of_values_; }  // That it has been given.
  Duration backlog() const { return backlog_; }                  // By the latest reply.
  bool is_source_loading() const { return is_source_loading_; }  // By any.

 private:
  uint32_t tag_bytes() const { return seal_key_ ? kSealTagBytes : 0; }
  MutableByteSpan unfilled_buffer() { return buffer_.bytes().first(chunk_size_).last(chunk_left_); }
  Room sealed_room(Receiver& receiver);
  bool take_of_chunk(ByteSpan bytes, Receiver& receiver);
  bool take_of_sealed_chunk(ByteSpan bytes, Receiver& receiver);
  bool take_of_reply(ByteSpan bytes, Receiver& receiver);
  bool start_reply(const Reply& reply, Receiver& receiver);

  FrameMac mac_;
  std::optional<HeldKey> seal_key_;
  ReplyReader reader_;
  ChunkBuffer buffer_;
  AskId chunk_ask_{};
  uint32_t chunk_size_ = 0;  // These two count a sealed one's tag.
  uint32_t chunk_left_ = 0;
  uint64_t bytes_of_values_ = 0;
  Duration backlog_{};
  bool is_source_loading_ = false;
};

// For `on_bytes`. Moves the bytes to their place, unless they were read there, and extends the
// checksum by them.
inline Checksum settle(ByteSpan bytes, std::byte* place, Checksum so_far) {
  return bytes.data() == place ? so_far.extended_by(bytes) : copy_into_pool(bytes, place, so_far);
}

}  // namespace poolkv::transfer
