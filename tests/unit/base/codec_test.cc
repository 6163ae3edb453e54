#include "base/codec.h"

#include <gtest/gtest.h>

#include "protocol/control.h"

namespace poolkv {
namespace {

using protocol::FleetUpdate;
using protocol::FromMaster;

Bytes sample_update() {
  FleetUpdate update{.version = LogIndex{7}};
  update.settings.secret = {1, 2};
  update.changed.push_back({.identity = {.name = "o0"}, .leaving = true});
  return encode(FromMaster{update});
}

TEST(Codec, GivesBackWhatWasEncoded) {
  const auto message = decode<FromMaster>(sample_update());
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
    EXPECT_FALSE(decode<FromMaster>(ByteSpan(whole).first(size))) << size;
  }
}

TEST(Codec, RejectsALengthBeyondItsInput) {
  EXPECT_FALSE(decode<std::vector<uint64_t>>(encode(uint32_t{0xffffffff})));
}

TEST(Codec, RejectsAnUnknownAlternative) {
  EXPECT_FALSE(decode<FromMaster>(encode(uint8_t{200})));
}

}  // namespace
}  // namespace poolkv
