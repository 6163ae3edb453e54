#include "transfer/seal/cipher.h"

#include <gtest/gtest.h>

#include <set>

namespace poolkv::transfer {
namespace {

Bytes from_hex(std::string_view digits) {
  Bytes bytes;
  for (; !digits.empty(); digits.remove_prefix(2)) {
    bytes.push_back(std::byte(std::stoi(std::string(digits.substr(0, 2)), nullptr, 16)));
  }
  return bytes;
}

class CipherTest : public testing::Test {
 protected:
  // The RFC's key is 00 to 0f, and its nonce 10 to 1f.
  CipherTest() {
    for (size_t at = 0; at < key_.size(); ++at) {
      key_[at] = std::byte(at);
    }
  }

  Bytes sealed(uint64_t number, ByteSpan about, ByteSpan plain) const {
    Bytes bytes(plain.size() + kSealTagBytes);
    seal(key_, number, about, plain, bytes.data());
    return bytes;
  }

  SealKey key_{};
};

// The two of RFC 10032 for AEGIS-128X4.
TEST_F(CipherTest, GivesTheVectorsOfItsRfc) {
  EXPECT_EQ(sealed(0, {}, {}), from_hex("5bef762d0947c00455b97bb3af30dfa3"));

  const Bytes about = from_hex("0102030401020304");
  Bytes plain(120);
  for (size_t at = 0; at < plain.size(); ++at) {
    plain[at] = std::byte(4 + at % 4);
  }
  const Bytes expected = from_hex(
      "e836118562f4479c9d35c17356a833114c21f9aa39e4dda5e5c87f4152a00fce"
      "9a7c38f832eafe8b1c12f8a7cf12a81a1ad8a9c24ba9dedfbdaa586ffea67ddc"
      "801ea97d9ab4a872f42d0e352e2713dacd609f9442c17517c5a29daf3e2a3fac"
      "4ff6b1380c4e46df7b086af6ce6bc1ed594b8dd64aed2a7e"
      "0e56ab94e2e85db80f9d54010caabfb4");
  EXPECT_EQ(sealed(0, about, plain), expected);
  Bytes opened(plain.size());
  EXPECT_TRUE(unseal(key_, 0, about, expected, opened.data()));
  EXPECT_EQ(opened, plain);
}

TEST_F(CipherTest, OpensInPlaceWhatItHasSealedInSteps) {
  for (const size_t size : {1, 127, 128, 1023, 1024, 1025, 70'001}) {
    const std::string plain(size, 'v');
    Bytes bytes = sealed(size, {}, as_bytes(plain));
    ASSERT_TRUE(unseal(key_, size, {}, bytes, bytes.data()));
    EXPECT_EQ(as_text(bytes).substr(0, size), plain);
  }
}

TEST_F(CipherTest, LeavesOnlyZerosOfAForgery) {
  const ByteSpan about = as_bytes("its place");
  const Bytes good = sealed(7, about, as_bytes(std::string(300, 'v')));
  const auto expect_zeros = [&](uint64_t number, ByteSpan told, ByteSpan forgery) {
    Bytes opened(forgery.size() - kSealTagBytes, std::byte{1});
    EXPECT_FALSE(unseal(key_, number, told, forgery, opened.data()));
    EXPECT_EQ(opened, Bytes(opened.size()));
  };
  for (size_t at = 0; at < good.size(); ++at) {
    Bytes changed = good;
    changed[at] ^= std::byte{1};
    expect_zeros(7, about, changed);
  }
  for (int bit = 0; bit < 64; ++bit) {
    expect_zeros(7 ^ uint64_t{1} << bit, about, good);
  }
  expect_zeros(7, as_bytes("elsewhere"), good);
  expect_zeros(7, about, ByteSpan(good).first(good.size() - 1));
  EXPECT_FALSE(unseal(key_, 7, about, ByteSpan(good).first(kSealTagBytes - 1), nullptr));
}

TEST_F(CipherTest, DerivesAnotherKeyForEachIndexAndSecret) {
  const std::set keys{key_, derive_key(key_, 0), derive_key(key_, 1), derive_key({}, 1)};
  EXPECT_EQ(keys.size(), 4);
}

}  // namespace
}  // namespace poolkv::transfer
