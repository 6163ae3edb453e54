#include "net/links/frame.h"

#include <gmock/gmock.h>

#include "net/links/handshake.h"

namespace poolkv::net {
namespace {

using testing::HasSubstr;

// The payloads of `wire`, fed in pieces; the last is "error" if the reader gave up.
std::vector<std::string> read_all(ByteSpan wire, size_t piece) {
  FrameReader reader;
  std::vector<std::string> payloads;
  while (!wire.empty()) {
    const MutableByteSpan space = reader.space();
    const size_t size = std::min({piece, wire.size(), space.size()});
    std::ranges::copy(wire.first(size), space.begin());
    reader.filled(size);
    wire = wire.subspan(size);
    auto frame = reader.next(kMaxFrameBytes);
    for (; frame && *frame; frame = reader.next(kMaxFrameBytes)) {
      payloads.emplace_back(as_text(**frame));
    }
    if (!frame) {
      payloads.emplace_back("error");
      break;
    }
  }
  return payloads;
}

TEST(Frames, SurviveAnySplit) {
  const std::vector<std::string> payloads = {"a", "", std::string(3 * kMiB, 'b'), "cd"};
  Bytes wire;
  for (const std::string& payload : payloads) {
    append_frame(as_bytes(payload), wire);
  }
  for (const size_t piece : {size_t{7}, size_t{4096}, wire.size()}) {
    EXPECT_TRUE(read_all(wire, piece) == payloads) << piece;
  }
}

TEST(Frames, EveryFlippedBitIsNoticedAtOnce) {
  Bytes wire;
  append_frame(as_bytes("some payload"), wire);
  for (size_t bit = 0; bit < wire.size() * 8; ++bit) {
    Bytes damaged = wire;
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_THAT(read_all(damaged, wire.size()), testing::ElementsAre("error")) << bit;
  }
}

TEST(Handshake, OfALaterReleaseIsUnderstood) {
  const auto offer = [](FormatRange formats) {
    const Handshake handshake = *decode_handshake(encode_handshake({Role::kOwner, "o1", formats}));
    EXPECT_EQ(handshake.name, "o1");
    return agree_on_format({}, handshake.formats);
  };
  EXPECT_EQ(*offer({kNewestFormat, Format{99}}), kNewestFormat);
  EXPECT_THAT(offer({Format{98}, Format{99}}).error().message,
              HasSubstr("this program is too old: it speaks format " + to_string(kNewestFormat) +
                        " at most, and the fleet needs 98"));
}

}  // namespace
}  // namespace poolkv::net
