#include "base/checksum.h"

#include <gtest/gtest.h>

namespace poolkv {
namespace {

TEST(Checksum, MatchesTheStandardCheckValue) {
  EXPECT_EQ(crc32c(as_bytes("123456789")), 0xe3069283);
  EXPECT_EQ(Checksum::of(as_bytes("123456789")), (Checksum{0xe3069283, 0xcbf43926}));
}

TEST(Checksum, IsComparedAsFarAsTheValueHasOne) {
  const Checksum taken{1, 2};
  EXPECT_TRUE(taken.matches({1, 2}));
  EXPECT_TRUE(taken.matches({1}));
  EXPECT_FALSE(taken.matches({1, 3}));
  EXPECT_FALSE(taken.matches({3}));
}

TEST(Checksum, ContinuesAcrossPieces) {
  EXPECT_EQ(crc32c(as_bytes("6789"), crc32c(as_bytes("12345"))), 0xe3069283);
}

TEST(Checksum, IsTheSumOfItsPartsShares) {
  const std::string tail(70'001, 'x');
  EXPECT_EQ(Checksum::of(as_bytes("12345")).share(tail.size()) ^ Checksum::of(as_bytes(tail)),
            Checksum::of(as_bytes("12345" + tail)));
}

}  // namespace
}  // namespace poolkv
