#include <gtest/gtest.h>

#include "unit/transfer/buffer_receiver.h"

namespace poolkv::transfer {
namespace {

class ReplyStreamTest : public testing::Test {
 protected:
  static constexpr FrameMac::Key kKey{std::byte{7}};

  void send(uint64_t ask, ReplyKind kind, std::string_view text = {}) {
    Bytes frames;
    writer_.append(Reply{AskId{ask}, kind, static_cast<uint32_t>(text.size())}, kNewestFormat,
                   frames);
    mac_.sign(frames);
    std::ranges::copy(frames, std::back_inserter(wire_));
    std::ranges::copy(std::as_bytes(std::span(text)), std::back_inserter(wire_));
  }

  // As recvmsg would.
  bool feed(ReplyStream& stream, ByteSpan bytes) {
    while (!bytes.empty()) {
      ReplyStream::Room room = stream.room(receiver_);
      const size_t count = std::min(room.bytes(), bytes.size());
      for (const iovec& part : room.parts()) {
        const ByteSpan some = bytes.first(std::min(part.iov_len, bytes.size()));
        std::ranges::copy(some, static_cast<std::byte*>(part.iov_base));
        bytes = bytes.subspan(some.size());
      }
      if (!stream.received(room, count, receiver_)) {
        return false;
      }
    }
    return true;
  }

  FrameWriter writer_;
  FrameMac mac_{kKey};
  Bytes wire_;
  BufferReceiver receiver_;
};

TEST_F(ReplyStreamTest, AnotherReaderGoesOnFromAnyByte) {
  send(1, ReplyKind::kChunk, "first ");
  send(0, ReplyKind::kPong);
  send(9, ReplyKind::kChunk, "for an ask that was given up");
  send(1, ReplyKind::kChunk, "value");
  send(2, ReplyKind::kDeclined);
  send(3, ReplyKind::kChunk, "");
  for (size_t cut = 0; cut <= wire_.size(); ++cut) {
    receiver_.expect(AskId{1}, 11);
    receiver_.expect(AskId{2}, 5);
    receiver_.expect(AskId{3}, 0);
    ReplyStream first(kKey);
    ReplyStream second(kKey);

    ASSERT_TRUE(feed(first, std::span(wire_).first(cut)));
    ASSERT_TRUE(second.seek(first.position()));
    ASSERT_TRUE(feed(second, std::span(wire_).subspan(cut)));

    EXPECT_TRUE(receiver_.is_done());
    EXPECT_EQ(receiver_.text(AskId{1}), "first value");
    EXPECT_EQ(receiver_.text(AskId{2}), std::nullopt);
    EXPECT_EQ(receiver_.text(AskId{3}), "");
  }
}

TEST_F(ReplyStreamTest, TakesARunThatWasReadElsewhereInStretchesOfAnyLength) {
  send(1, ReplyKind::kChunk, "one");
  send(2, ReplyKind::kChunk, "");
  send(9, ReplyKind::kChunk, "given up");
  send(3, ReplyKind::kChunk, "in two ");
  send(0, ReplyKind::kPong);
  send(3, ReplyKind::kChunk, "parts");
  for (size_t length = 1; length <= wire_.size(); ++length) {
    receiver_.expect(AskId{1}, 3);
    receiver_.expect(AskId{2}, 0);
    receiver_.expect(AskId{3}, 12);
    ReplyStream stream(kKey);

    for (size_t start = 0; start < wire_.size(); start += length) {
      const size_t count = std::min(length, wire_.size() - start);
      ASSERT_TRUE(stream.received(std::span(wire_).subspan(start, count), receiver_));
    }

    EXPECT_TRUE(receiver_.is_done());
    EXPECT_EQ(receiver_.text(AskId{1}), "one");
    EXPECT_EQ(receiver_.text(AskId{3}), "in two parts");
    EXPECT_EQ(stream.bytes_of_values(), 23);
  }
}

TEST_F(ReplyStreamTest, AChunkBeyondItsAskIsGarbage) {
  send(1, ReplyKind::kChunk, "too long");
  receiver_.expect(AskId{1}, 7);
  ReplyStream stream(kKey);
  EXPECT_FALSE(feed(stream, wire_));
  EXPECT_FALSE(ReplyStream(kKey).received(wire_, receiver_));
  EXPECT_EQ(receiver_.text(AskId{1}), std::string(7, '\0'));
}

TEST_F(ReplyStreamTest, SoIsAReplyUnderAnotherKeyOrNumber) {
  send(0, ReplyKind::kPong);
  ReplyStream keyless;
  EXPECT_FALSE(feed(keyless, wire_));
  ReplyStream ahead(kKey);
  ASSERT_TRUE(ahead.seek({.frames = 1}));
  EXPECT_FALSE(feed(ahead, wire_));
}

TEST_F(ReplyStreamTest, RefusesAPositionThatCannotBe) {
  EXPECT_FALSE(ReplyStream().seek({.header = Bytes(100)}));
  EXPECT_FALSE(ReplyStream().seek({.chunk_left = kMaxChunkBytes + 1}));
}

}  // namespace
}  // namespace poolkv::transfer
