// The cipher of sealed links: AEGIS-128X4 (RFC 10032) with tags of 128 bits, from libaegis.
// README.md says how links use it.
#pragma once

#include <array>
#include <cstring>

#include "base/bytes.h"

namespace poolkv::transfer {

// The cipher's key, and then a mask. A message's nonce is that mask XOR its number.
using SealKey = std::array<std::byte, 32>;

// How a key is kept. Memory that is merely freed would still have it.
struct HeldKey : SealKey {
  HeldKey() : SealKey{} {}
  HeldKey(const SealKey& key) : SealKey(key) {}  // NOLINT(google-explicit-constructor)
  HeldKey(const HeldKey&) = default;
  HeldKey& operator=(const HeldKey&) = default;
  ~HeldKey() { explicit_bzero(data(), size()); }
};

inline constexpr size_t kSealTagBytes = 16;

// The second is for ciphertext that this core will not read again, to a target that begins a line.
enum class Stores { kCached, kUncached };

// Writes the ciphertext of `plain` to `to`, and then its tag. The tag also covers `about`, which
// the receiver must know by itself. A number must never be used twice with one key.
void seal(const SealKey& key, uint64_t number, ByteSpan about, ByteSpan plain, std::byte* to,
          Stores stores = Stores::kCached);

// Writes the plaintext to `to`, which may be where `sealed` begins. For a forgery it returns false,
// and leaves zeros there.
[[nodiscard]] bool unseal(const SealKey& key, uint64_t number, ByteSpan about, ByteSpan sealed,
                          std::byte* to);

// Whoever has one such key learns neither the secret nor another index's key.
SealKey derive_key(const SealKey& secret, uint64_t index);

}  // namespace poolkv::transfer
