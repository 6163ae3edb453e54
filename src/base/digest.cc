#include "base/digest.h"

#include <sodium/crypto_shorthash_siphash24.h>

#include <cinttypes>
#include <cstdio>

namespace poolkv {

Digest digest_of(std::string_view key, const DigestSecret& secret) {
  static_assert(sizeof(Digest) == crypto_shorthash_siphashx24_BYTES);
  static_assert(sizeof(DigestSecret) == crypto_shorthash_siphashx24_KEYBYTES);
  Digest digest;
  crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(&digest),
                              reinterpret_cast<const unsigned char*>(key.data()), key.size(),
                              reinterpret_cast<const unsigned char*>(secret.data()));
  return digest;
}

std::string to_hex(const Digest& digest) {
  std::array<char, 33> text{};
  std::snprintf(text.data(), text.size(), "%016" PRIx64 "%016" PRIx64, digest.high, digest.low);
  return text.data();
}

}  // namespace poolkv
