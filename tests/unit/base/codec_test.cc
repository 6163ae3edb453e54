#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/format_mark.h"
#include "protocol/control.h"

namespace poolkv {
namespace {

using protocol::FleetUpdate;
using protocol::FromMaster;

Bytes sample_update() {
  FleetUpdate update{.version = LogIndex{7}};
  update.settings.secret = {1, 2};
  update.changed.push_back({.identity = {.name = "o0"}, .leaving = true});
  return encode(FromMaster{update}, kNewestFormat);
}

TEST(Codec, GivesBackWhatWasEncoded) {
  const auto message = decode<FromMaster>(sample_update(), kNewestFormat);
  ASSERT_TRUE(message);
  const auto& update = std::get<FleetUpdate>(*message);
  EXPECT_EQ(update.version, LogIndex{7});
  EXPECT_EQ(update.settings.secret[1], 2);
  EXPECT_EQ(update.changed.at(0).identity.name, "o0");
  EXPECT_TRUE(update.changed.at(0).leaving);
}

TEST(Codec, RejectsEveryTruncation) {
  const Bytes whole = sample_update();
  for (size_t size = 0; size < whole.size(); ++size) {
    EXPECT_FALSE(decode<FromMaster>(ByteSpan(whole).first(size), kNewestFormat)) << size;
  }
}

TEST(Codec, RejectsALengthBeyondItsInput) {
  EXPECT_FALSE(decode<std::vector<uint64_t>>(encode(uint32_t{0xffffffff})));
}

TEST(Codec, RejectsAnUnknownAlternative) {
  EXPECT_FALSE(decode<FromMaster>(encode(uint8_t{200}), kNewestFormat));
}

enum class Colour : uint8_t { kRed, kCrimson, kBlue };

constexpr auto later_values(Colour /*any*/) {
  return std::to_array<LaterValue<Colour>>(
      {{Colour::kCrimson, Format::k11, Colour::kRed}, {Colour::kBlue, Format::k11}});
}

struct Before {
  uint32_t size = 0;
  uint8_t colour = 0;
};

struct After {
  uint32_t size = 0;
  Colour colour{};
  Since<Format::k11, std::string> zone;
  HintSince<Format::k11, uint16_t> backlog;
};

struct Novelty {
  static constexpr Format kSince = Format::k11;
};

using Grown = std::variant<After, Novelty>;

template <class T>
concept NeedsNoFormat = requires(T value) { encode(value); };

static_assert(NeedsNoFormat<Before> && !NeedsNoFormat<After> && !NeedsNoFormat<Colour> &&
              !NeedsNoFormat<std::vector<std::variant<Before, Novelty>>>);

TEST(Formats, TheNewestHasEverything) {
  const After sent{7, Colour::kBlue, std::string("rack"), 9};
  const auto got = decode<After>(encode(sent, Format::k11), Format::k11);
  ASSERT_TRUE(got);
  EXPECT_EQ(got->colour, Colour::kBlue);
  EXPECT_EQ(*got->zone, "rack");
  EXPECT_EQ(*got->backlog, 9);
  EXPECT_TRUE(decode<Grown>(encode(Grown(Novelty{}), Format::k11), Format::k11));
}

TEST(Formats, AnOlderOneDropsHintsAndGetsStandIns) {
  EXPECT_EQ(encode(After{.size = 7, .colour = Colour::kCrimson, .backlog = 9}, Format::k10),
            encode(Before{7, 0}));
}

TEST(Formats, AnOlderOneLosesNothingElseUnnoticed) {
  Bytes out;
  EXPECT_FALSE(try_encode(After{.zone = std::string("rack")}, Format::k10, out));
  EXPECT_FALSE(try_encode(After{.colour = Colour::kBlue}, Format::k10, out));
  EXPECT_FALSE(try_encode(Grown(Novelty{}), Format::k10, out));
  EXPECT_TRUE(out.empty());
  EXPECT_DEATH(encode(Grown(Novelty{}), Format::k10), "format_has_the_value");
}

TEST(Formats, AnOlderOneReadsLaterFieldsAsBlank) {
  const Bytes bytes = encode(Before{7, 0});
  After reused{.zone = std::string("stale")};
  ASSERT_TRUE(Decoder(bytes, Format::k10).read(reused));
  EXPECT_EQ(*reused.zone, "");
}

TEST(Formats, DecodingIsStrict) {
  EXPECT_FALSE(decode<After>(encode(After{}, Format::k11), Format::k10));
  EXPECT_FALSE(decode<After>(encode(After{}, Format::k10), Format::k11));
  EXPECT_FALSE(decode<Grown>(encode(Grown(Novelty{}), Format::k11), Format::k10));
  EXPECT_FALSE(decode<After>(encode(Before{.colour = raw(Colour::kCrimson)}), Format::k10));
  EXPECT_FALSE(decode<After>(encode(Before{.colour = raw(Colour::kBlue)}), Format::k10));
}

TEST(Formats, NoFieldNamesOneThatIsNotSpoken) {
  using Field = Since<Format::k11, Format>;
  EXPECT_TRUE(decode<Field>(encode(kNewestFormat), Format::k11));
  EXPECT_FALSE(decode<Field>(encode(successor(kNewestFormat)), Format::k11));
  EXPECT_FALSE(decode<Field>(encode(Format{}), Format::k11));
}

TEST(Formats, MarkedBytesNameTheirOwn) {
  EXPECT_EQ(encode_marked(After{7}, Format::k10), encode(Before{7}));
  EXPECT_EQ(*decode_marked<After>(encode_marked(After{.backlog = 9}, Format::k11)).value().backlog,
            9);

  Bytes of_a_later_release = encode(mark_of(successor(kNewestFormat)));
  encode(After{}, kNewestFormat, of_a_later_release);
  EXPECT_FALSE(decode_marked<After>(of_a_later_release));
}

}  // namespace
}  // namespace poolkv
