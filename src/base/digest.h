#pragma once

#include <sodium/crypto_shorthash_siphash24.h>

#include <array>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/prefetch.h"

namespace poolkv {

// One fleet's key for digests. Nobody outside the fleet can make two keys collide.
using DigestSecret = std::array<uint64_t, 2>;

// Stands for a key everywhere beyond the client. Every bit is uniform, unless a worker made it up.
struct Digest {
  uint64_t high = 0;
  uint64_t low = 0;

  friend auto operator<=>(const Digest&, const Digest&) = default;

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Digest& digest) {
    // Both halves, since a worker sends digests and can choose them.
    return Hash::combine(std::move(hash), digest.high, digest.low);
  }
};

inline Digest digest_of(std::string_view key, const DigestSecret& secret) {
  static_assert(sizeof(Digest) == crypto_shorthash_siphashx24_BYTES);
  static_assert(sizeof(DigestSecret) == crypto_shorthash_siphashx24_KEYBYTES);
  Digest digest;
  crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(&digest),
                              reinterpret_cast<const unsigned char*>(key.data()), key.size(),
                              reinterpret_cast<const unsigned char*>(secret.data()));
  return digest;
}

// When no cache has the library's code, running it costs a miss for each of its lines in turn.
inline void prefetch_digest_code() {
  prefetch_lines(reinterpret_cast<const void*>(&crypto_shorthash_siphashx24), 14);
}

std::string to_hex(const Digest& digest);

// Uses the top half of `high` only, which leaves the other bits to the hash tables.
constexpr GroupId shard_of(const Digest& digest, uint16_t shards) {
  return static_cast<GroupId>(1 + (((digest.high >> 32) * shards) >> 32));
}

constexpr Digest first_digest_of(GroupId shard, uint16_t shards) {
  return {(((uint64_t{raw(shard)} - 1) << 32) + shards - 1) / shards << 32, 0};
}

}  // namespace poolkv
