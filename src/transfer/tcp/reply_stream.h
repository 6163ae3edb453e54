// Reads a link's replies, and says where each value's bytes belong. It does no I/O itself. An
// owner's pulls use it, and so does a worker that is lent the link.
#pragma once

#include <sys/uio.h>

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
    virtual void on_bytes(AskId ask, ByteSpan bytes) = 0;            // The next of them.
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
  };

  explicit ReplyStream(const FrameMac::Key& key = {}) : mac_(key) {}

  protocol::ReplyPosition position() const;
  [[nodiscard]] bool seek(const protocol::ReplyPosition& position);  // False if there is none such.

  // To read the bytes straight into their places.
  Room room(Receiver& receiver);
  // The first `count` bytes of the room have been filled. False for garbage.
  [[nodiscard]] bool received(Room& room, size_t count, Receiver& receiver);
  // For any stretch of the stream that was read elsewhere. The receiver has to move its bytes.
  [[nodiscard]] bool received(ByteSpan bytes, Receiver& receiver);

  bool is_within_chunk() const { return chunk_left_ > 0; }
  uint32_t rest_of_chunk() const { return chunk_left_; }
  uint64_t bytes_of_values() const { return bytes_of_values_; }  // That it has been given.
  Duration backlog() const { return backlog_; }                  // By the latest reply.
  bool is_source_loading() const { return is_source_loading_; }  // By any.

 private:
  void take_of_chunk(ByteSpan bytes, Receiver& receiver);
  bool take_of_reply(size_t count, Receiver& receiver);
  bool start_reply(const Reply& reply, Receiver& receiver);

  FrameMac mac_;
  ReplyReader reader_;
  AskId chunk_ask_{};
  uint32_t chunk_left_ = 0;
  uint64_t bytes_of_values_ = 0;
  Duration backlog_{};
  bool is_source_loading_ = false;
};

}  // namespace poolkv::transfer
