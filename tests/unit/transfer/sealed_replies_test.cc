// What a source seals, and a ReplyStream opens. The forger has the key of the headers, as a worker
// does that was once lent the link.
#include "transfer/tcp/sealed_replies.h"

#include <gtest/gtest.h>

#include "unit/transfer/buffer_receiver.h"

namespace poolkv::transfer {
namespace {

using protocol::LoanId;

class SealedRepliesTest : public testing::Test {
 protected:
  static constexpr FrameMac::Key kHeaderKey{std::byte{7}};
  static constexpr SealKey kSecret{std::byte{9}};
  static constexpr AskId kAsk{1};

  struct Chunk {
    std::string header;
    std::string body;

    std::string whole() const { return header + body; }
  };

  std::string drained() {
    std::string wire;
    while (!source_.empty()) {
      const ByteSpan next =
          source_.buffered().empty() ? source_.spooled().bytes : source_.buffered();
      wire += as_text(next.first((next.size() + 1) / 2));
      source_.sent((next.size() + 1) / 2);
    }
    return wire;
  }

  Bytes frame(const Reply& reply) {
    Bytes bytes;
    writer_.append(reply, kNewestFormat, bytes);
    return bytes;
  }

  std::string pong() {
    Bytes bytes = frame({.kind = ReplyKind::kPong});
    source_.take(bytes);
    return drained();
  }

  Chunk chunk(ChunkPlace place, std::string_view text, LoanId loan = {},
              const std::optional<PoolRange>& slot = {}) {
    Bytes header = frame({place.ask, ReplyKind::kChunk, static_cast<uint32_t>(text.size())});
    source_.take_chunk(header, place, as_bytes(text), loan, slot);
    const std::string wire = drained();
    const size_t header_size = wire.size() - text.size() - kSealTagBytes;
    return {wire.substr(0, header_size), wire.substr(header_size)};
  }

  static ReplyStream reader(LoanId loan = {}) {
    return ReplyStream(kHeaderKey, key_of_loan(kSecret, loan));
  }

  // As recvmsg would, with so many bytes at hand each time.
  bool feed(ReplyStream& stream, std::string_view wire, size_t step = SIZE_MAX) {
    while (!wire.empty()) {
      ReplyStream::Room room = stream.room(receiver_);
      const size_t count = std::min({room.bytes(), wire.size(), step});
      std::string_view rest = wire.substr(0, count);
      for (const iovec& part : room.parts()) {
        rest.remove_prefix(rest.copy(static_cast<char*>(part.iov_base), part.iov_len));
      }
      wire.remove_prefix(count);
      if (!stream.received(room, count, receiver_)) {
        return false;
      }
    }
    return true;
  }

  // Of a value of eight bytes, the receiver's buffer must have `taken`, and be untouched beyond.
  void expect_outcome(const std::string& wire, bool is_sound, std::string taken, LoanId loan = {}) {
    const size_t left = 8 - taken.size();
    taken.resize(8);
    for (const size_t step : {size_t{1}, size_t{11}, SIZE_MAX}) {
      receiver_.expect(kAsk, 8);
      ReplyStream stream = reader(loan);
      EXPECT_EQ(feed(stream, wire, step), is_sound);
      EXPECT_EQ(receiver_.text(kAsk), taken);
      EXPECT_EQ(receiver_.awaited(kAsk).value_or(0), left);
    }
  }

  SealedReplies source_{kHeaderKey, kSecret};
  FrameWriter writer_;
  BufferReceiver receiver_;
};

class SealedPairTest : public SealedRepliesTest {
 protected:
  const Chunk first_ = chunk({kAsk, 8}, "abcd");
  const Chunk second_ = chunk({kAsk, 4}, "efgh");
};

TEST_F(SealedRepliesTest, ValuesArriveInStretchesOfAnyLength) {
  alignas(kCacheLineBytes) static std::array<std::byte, Spool::kSlotBytes> slot;
  std::string text;
  while (text.size() < 2 * kMaxSealedChunkBytes - 100) {
    text += std::to_string(text.size());
  }
  const std::string_view front = std::string_view(text).substr(0, kMaxSealedChunkBytes);
  const std::string_view back = std::string_view(text).substr(front.size());
  std::string wire = chunk({AskId{2}, 0}, "").whole();
  wire += chunk({kAsk, text.size()}, front).whole();
  wire += pong();
  wire += chunk({AskId{9}, 8}, "given up", LoanId{5}).whole();
  wire += chunk({kAsk, back.size()}, back, {}, PoolRange{.bytes = slot}).whole();
  EXPECT_EQ(wire.find(front.substr(0, 8)), std::string::npos);
  EXPECT_EQ(wire.find(back.substr(0, 8)), std::string::npos);

  for (const size_t step : {size_t{1}, size_t{13}, size_t{70'000}, SIZE_MAX}) {
    receiver_.expect(kAsk, text.size());
    receiver_.expect(AskId{2}, 0);
    ReplyStream stream = reader();
    ASSERT_TRUE(feed(stream, wire, step));
    EXPECT_TRUE(receiver_.is_done() && receiver_.text(kAsk) == text);
    EXPECT_EQ(stream.bytes_of_values(), text.size() + 8);
  }
}

TEST_F(SealedRepliesTest, AnOwnerGoesOnFromAnyByteOfAWorkersChunk) {
  const std::string lent = chunk({AskId{9}, 6}, "worker", LoanId{5}).whole();
  const std::string wire = lent + chunk({kAsk, 5}, "owner").whole();
  for (size_t cut = 0; cut <= lent.size(); ++cut) {
    receiver_.expect(AskId{9}, 6);
    receiver_.expect(kAsk, 5);
    ReplyStream worker = reader(LoanId{5});
    ReplyStream owner = reader();

    ASSERT_TRUE(feed(worker, wire.substr(0, cut)));
    receiver_.on_declined(AskId{9});
    ASSERT_TRUE(owner.seek(worker.position()) && feed(owner, wire.substr(cut)));
    EXPECT_EQ(receiver_.text(kAsk), "owner");
  }
}

TEST_F(SealedRepliesTest, MoreRepliesThanOneWriteTakesWaitTheirTurn) {
  Bytes frames;
  while (frames.size() < 2 * ChunkBuffer::kBytes) {
    writer_.append({.kind = ReplyKind::kPong}, kNewestFormat, frames);
  }
  std::string wire;
  while (!frames.empty()) {
    source_.take(frames);
    EXPECT_TRUE(frames.empty() || !source_.has_room_for_chunk(0));
    wire += drained();
  }
  expect_outcome(wire + chunk({kAsk, 8}, "abcdefgh").whole(), true, "abcdefgh");
}

TEST_F(SealedRepliesTest, NothingComesOfAChunkWithAnyByteChanged) {
  const std::string first = chunk({kAsk, 8}, "abcd").whole();
  const std::string second = chunk({kAsk, 4}, "efgh").whole();
  expect_outcome(first + second, true, "abcdefgh");
  for (size_t at = 0; at < second.size(); ++at) {
    std::string forged = second;
    forged[at] ^= 1;
    expect_outcome(first + forged, false, "abcd");
  }
}

TEST_F(SealedPairTest, NorOfOneThatIsReplayed) {
  expect_outcome(first_.whole() + first_.whole(), false, "abcd");
  expect_outcome(first_.whole() + second_.header + first_.body, false, "abcd");
}

TEST_F(SealedPairTest, NorOfTwoThatAreReordered) {
  expect_outcome(second_.whole() + first_.whole(), false, "");
  expect_outcome(first_.header + second_.body + second_.header + first_.body, false, "");
}

TEST_F(SealedPairTest, NorOfOneThatIsCut) {
  for (size_t size = 0; size < first_.body.size(); ++size) {
    const std::string cut = first_.header + first_.body.substr(0, size);
    expect_outcome(cut, true, "");
    expect_outcome(cut + second_.whole(), false, "");
  }
}

TEST_F(SealedPairTest, NorOfTheOwnersChunksUnderALoansKey) {
  expect_outcome(first_.whole(), false, "", LoanId{1});
}

// As when a forger has put pongs, which it can sign, in the place of the chunks before it.
TEST_F(SealedRepliesTest, NorOfOneForAnotherPlaceOfItsValue) {
  expect_outcome(chunk({kAsk, 4}, "efgh").whole(), false, "");
}

TEST_F(SealedRepliesTest, NorOfOneThatWasSealedForAnotherAsk) {
  Bytes header = frame({kAsk, ReplyKind::kChunk, 8});
  source_.take_chunk(header, {AskId{2}, 8}, as_bytes("abcdefgh"), {});
  expect_outcome(drained(), false, "");
}

TEST_F(SealedRepliesTest, AChunkBeyondTheBufferIsGarbage) {
  Bytes header = frame({kAsk, ReplyKind::kChunk, kMaxSealedChunkBytes + 1});
  source_.take(header);
  receiver_.expect(kAsk, kMiB);
  ReplyStream stream = reader();
  EXPECT_FALSE(feed(stream, drained()));
}

TEST_F(SealedPairTest, ASourceStopsRatherThanUseANonceAgain) {
  Bytes no_header;
  EXPECT_DEATH(source_.take_chunk(no_header, {kAsk, 4}, as_bytes("efgh"), {}), "number_");
}

}  // namespace
}  // namespace poolkv::transfer
