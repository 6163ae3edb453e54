#include "transfer/seal/records.h"

#include <gtest/gtest.h>

namespace poolkv::transfer {
namespace {

class RecordsTest : public testing::Test {
 protected:
  static constexpr SealKey kKey{std::byte{3}};

  // Through a socket that takes so many bytes at a time.
  std::string written(std::string_view plain, size_t step = SIZE_MAX) {
    std::string wire;
    while (!plain.empty()) {
      const std::string_view some = as_text(writer_.next(as_bytes(plain))).substr(0, step);
      wire += some;
      plain.remove_prefix(writer_.sent(some.size()));
    }
    return wire;
  }

  // What it gives, with a mark if it meets a forgery.
  static std::string opened(std::string_view wire, size_t step = SIZE_MAX) {
    RecordReader reader(kKey);
    std::string plain;
    while (!wire.empty() || reader.has_input()) {
      if (!reader.has_input()) {
        const MutableByteSpan room = reader.room();
        const std::string_view some = wire.substr(0, std::min(step, room.size()));
        copy_bytes(as_bytes(some), room.data());
        reader.received(some.size());
        wire.remove_prefix(some.size());
      }
      std::array<std::byte, 3> into{};
      const std::optional<size_t> count = reader.take(into);
      if (!count) {
        EXPECT_FALSE(reader.take(into));
        return plain + "!";
      }
      plain += as_text(into).substr(0, *count);
    }
    return plain;
  }

  RecordWriter writer_{kKey};
};

TEST_F(RecordsTest, CarryAStreamInStretchesOfAnyLength) {
  std::string plain;
  while (plain.size() < 2 * kMaxRecordBytes + 5) {
    plain += std::to_string(plain.size());
  }
  std::string wire = written("a");
  wire += written(plain, 1000);
  wire += written("z", 1);
  for (const size_t step : {size_t{1}, size_t{7}, size_t{5000}, SIZE_MAX}) {
    EXPECT_EQ(opened(wire, step), "a" + plain + "z");
  }
}

TEST_F(RecordsTest, AreSealedOnceHoweverLongTheSocketIsFull) {
  const std::string first(as_text(writer_.next(as_bytes("one"))));
  EXPECT_EQ(writer_.sent(0), 0);
  EXPECT_EQ(as_text(writer_.next(as_bytes("one, and more"))), first);
  EXPECT_EQ(writer_.sent(first.size()), 3);
  EXPECT_NE(written("one"), first);
}

TEST_F(RecordsTest, CannotBeRepeatedMovedCutOrChanged) {
  const std::string first = written("one");
  const std::string second = written("two");
  const std::string padding(kMaxRecordBytes, 'x');  // For a size that has grown.

  EXPECT_EQ(opened(first + first), "one!");
  EXPECT_EQ(opened(second + first), "!");
  EXPECT_EQ(opened(first + second.substr(0, second.size() - 1)), "one");
  EXPECT_EQ(opened(first.substr(0, first.size() - 1) + second), "!");
  for (size_t at = 0; at < second.size(); ++at) {
    std::string wire = first + second;
    wire[first.size() + at] ^= 1;
    EXPECT_EQ(opened(wire + padding), "one!");
  }
}

}  // namespace
}  // namespace poolkv::transfer
