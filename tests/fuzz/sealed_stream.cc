// The bytes of a sealed link, in both directions. Whatever is done to them on the way, a reader is
// given nothing but the beginning of what was sent.
#include <map>

#include "input.h"
#include "transfer/seal/records.h"
#include "transfer/tcp/reply_stream.h"
#include "transfer/tcp/sealed_replies.h"

namespace poolkv::fuzz {
namespace {

using namespace transfer;

constexpr SealKey kKey{std::byte{1}};

size_t some_number(Input& input) {
  const size_t number = input.byte();
  return number << input.byte() % 11;
}

// Each stretch of them differs from every other.
Bytes some_bytes(Input& input) {
  Bytes bytes(some_number(input) + kSealTagBytes);
  seal({}, input.byte(), {}, ByteSpan(bytes).subspan(kSealTagBytes), bytes.data());
  bytes.resize(bytes.size() - kSealTagBytes);
  return bytes;
}

void append(ByteSpan bytes, Bytes& to) {
  to.insert(to.end(), bytes.begin(), bytes.end());
}

// Changes, cuts, repeats or moves stretches. False if it has left all as it was.
bool tamper(Input& input, Bytes& wire) {
  const Bytes before = wire;
  for (int times = input.byte() % 3; times > 0 && !wire.empty(); --times) {
    const auto begin = wire.begin() + static_cast<ptrdiff_t>(some_number(input) % wire.size());
    const auto end = begin + std::min<ptrdiff_t>(input.byte(), wire.end() - begin);
    const Bytes stretch(begin, end);
    const uint8_t choice = input.byte() % 4;
    if (choice == 0) {
      input.damage(wire);
    } else if (choice == 1) {
      wire.erase(begin, end);
    } else if (choice == 2) {
      wire.insert(end, stretch.begin(), stretch.end());
    } else {
      std::rotate(begin, end, wire.end());
    }
  }
  return wire != before;
}

void take_front(ByteSpan bytes, ByteSpan& expected) {
  POOLKV_CHECK(as_text(expected).starts_with(as_text(bytes)));
  expected = expected.subspan(bytes.size());
}

void run_records(Input& input) {
  RecordWriter writer(kKey);
  Bytes plain;
  Bytes wire;
  for (int writes = input.byte() % 4; writes > 0; --writes) {
    const Bytes bytes = some_bytes(input);
    append(bytes, plain);
    for (ByteSpan rest = bytes; !rest.empty();) {
      const ByteSpan record = writer.next(rest);
      append(record, wire);
      rest = rest.subspan(writer.sent(record.size()));
    }
  }
  const bool is_changed = tamper(input, wire);

  RecordReader reader(kKey);
  ByteSpan expected = plain;
  Bytes into(some_number(input) + 64);
  for (ByteSpan rest = wire; !rest.empty() || reader.has_input();) {
    if (!reader.has_input()) {
      const MutableByteSpan room = reader.room();
      const size_t size = std::min({rest.size(), room.size(), some_number(input) - 1});
      POOLKV_CHECK(!room.empty());
      copy_bytes(rest.first(size), room.data());
      reader.received(size);
      rest = rest.subspan(size);
    }
    const std::optional<size_t> count = reader.take(into);
    if (!count) {
      break;
    }
    take_front(ByteSpan(into).first(*count), expected);
  }
  POOLKV_CHECK(is_changed || expected.empty());
}

struct Values : ReplyStream::Receiver {
  std::optional<uint32_t> awaited(AskId ask) override {
    return expected.contains(ask) ? std::optional<uint32_t>(expected[ask].size()) : std::nullopt;
  }
  std::span<const MutableByteSpan> places(AskId /*ask*/) override {
    POOLKV_CHECK(false);  // No sealed byte is read into its place.
    return {};
  }
  void on_bytes(AskId ask, ByteSpan bytes) override {
    take_front(bytes, expected.at(ask));
    if (expected[ask].empty()) {
      expected.erase(ask);
    }
  }
  void on_declined(AskId ask) override { expected.erase(ask); }

  std::map<AskId, Bytes> sent;
  std::map<AskId, ByteSpan> expected;
};

// False if some header is a forger's, who has their key.
bool write_replies(Input& input, Values& values, Bytes& wire) {
  SealedReplies source({}, kKey);
  FrameWriter writer;
  bool is_honest = true;
  const auto send = [&] {
    append(source.buffered(), wire);
    source.sent(source.buffered().size());
  };
  for (uint64_t count = input.byte() % 5; count > 0; --count) {
    const AskId ask{count};
    const protocol::LoanId loan{input.byte() % 4 == 3 ? count : 0};
    ByteSpan rest = values.sent[ask] = some_bytes(input);
    if (loan == protocol::LoanId{}) {
      values.expected[ask] = rest;
    }
    do {
      Bytes header;
      if (input.byte() == 255) {
        is_honest = false;
        Reply forged = input.make<Reply>();
        forged.kind = static_cast<ReplyKind>(raw(forged.kind) % 4);
        writer.append(forged, kNewestFormat, header);
        source.take(header);
        send();
      }
      const size_t size = std::min({rest.size(), kMaxSealedChunkBytes, some_number(input) - 1});
      writer.append({ask, ReplyKind::kChunk, static_cast<uint32_t>(size)}, kNewestFormat, header);
      source.take_chunk(header, {ask, rest.size()}, rest.first(size), loan);
      send();
      rest = rest.subspan(size);
    } while (!rest.empty());
  }
  return is_honest;
}

void run_replies(Input& input) {
  Values values;
  Bytes wire;
  bool is_honest = write_replies(input, values, wire);
  is_honest = !tamper(input, wire) && is_honest;

  ReplyStream stream({}, key_of_loan(kKey, {}));
  for (ByteSpan rest = wire; !rest.empty();) {
    ReplyStream::Room room = stream.room(values);
    const size_t count = std::min({rest.size(), room.bytes(), some_number(input) - 1});
    ByteSpan some = rest.first(count);
    for (const iovec& part : room.parts()) {
      const size_t size = std::min(some.size(), part.iov_len);
      copy_bytes(some.first(size), static_cast<std::byte*>(part.iov_base));
      some = some.subspan(size);
    }
    rest = rest.subspan(count);
    if (!stream.received(room, count, values)) {
      break;
    }
    if (const uint8_t choice = input.byte(); choice == 255) {
      values.expected.erase(AskId{input.byte() % 5U});
    } else if (choice == 254) {  // As a worker might return the link.
      is_honest = false;
      (void)stream.seek(input.byte() % 2 == 0 ? stream.position()
                                              : input.make<protocol::ReplyPosition>());
    }
  }
  POOLKV_CHECK(!is_honest || values.expected.empty());
}

}  // namespace

void run(Input& input) {
  input.byte() % 2 == 0 ? run_records(input) : run_replies(input);
}

}  // namespace poolkv::fuzz
