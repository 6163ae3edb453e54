#include "base/checksum.h"

#include <gtest/gtest.h>

namespace poolkv {
namespace {

TEST(Checksum, MatchesTheStandardCheckValue) {
  EXPECT_EQ(crc32c(as_bytes("123456789")), 0xe3069283);
}

TEST(Checksum, ContinuesAcrossPieces) {
  EXPECT_EQ(crc32c(as_bytes("6789"), crc32c(as_bytes("12345"))), 0xe3069283);
}

TEST(Checksum, IsTheSumOfItsPartsShares) {
  const std::string tail(70'001, 'x');
  EXPECT_EQ(crc32c_share(crc32c(as_bytes("12345")), tail.size()) ^ crc32c(as_bytes(tail)),
            crc32c(as_bytes("12345" + tail)));
}

}  // namespace
}  // namespace poolkv
