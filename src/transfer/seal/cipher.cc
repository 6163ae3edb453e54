#include "transfer/seal/cipher.h"

#include <aegis.h>
#include <sodium/crypto_kdf_blake2b.h>

#include <cstring>

#include "base/check.h"
#include "base/uncached_copy.h"

namespace poolkv::transfer {
namespace {

using Nonce = std::array<uint8_t, aegis128x4_NPUBBYTES>;

static_assert(sizeof(SealKey) == aegis128x4_KEYBYTES + sizeof(Nonce));
static_assert(sizeof(SealKey) == crypto_kdf_blake2b_KEYBYTES);

const uint8_t* octets(const std::byte* bytes) {
  return reinterpret_cast<const uint8_t*>(bytes);
}

uint8_t* octets(std::byte* bytes) {
  return reinterpret_cast<uint8_t*>(bytes);
}

Nonce nonce_for(const SealKey& key, uint64_t number) {
  Nonce nonce{};
  std::memcpy(nonce.data(), &key[aegis128x4_KEYBYTES], nonce.size());
  for (size_t at = 0; at < sizeof number; ++at) {
    nonce[at] ^= static_cast<uint8_t>(number >> (8 * at));
  }
  return nonce;
}

}  // namespace

void seal(const SealKey& key, uint64_t number, ByteSpan about, ByteSpan plain, std::byte* to,
          Stores stores) {
  constexpr size_t kStepBytes = kKiB;
  constexpr size_t kBytesAhead = 4 * kKiB;
  aegis128x4_state state;
  aegis128x4_state_init(&state, octets(about.data()), about.size(), nonce_for(key, number).data(),
                        octets(key.data()));
  alignas(kCacheLineBytes) std::array<std::byte, kStepBytes> stack;
  for (size_t at = 0; at < plain.size(); at += kStepBytes) {
    const size_t size = std::min(plain.size() - at, kStepBytes);
    const bool is_uncached = stores == Stores::kUncached && size == kStepBytes;
    // A value's bytes are in no cache, and the processor's own prefetch stops at each page's end.
    if (at + kBytesAhead + kStepBytes <= plain.size()) {
      prefetch_lines(&plain[at + kBytesAhead], kStepBytes / kCacheLineBytes);
    }
    aegis128x4_state_encrypt_update(&state, octets(is_uncached ? stack.data() : to + at),
                                    octets(&plain[at]), size);
    if (is_uncached) {
      store_lines_uncached(stack, to + at);
    }
  }
  if (stores == Stores::kUncached) {
    end_uncached_stores();
  }
  aegis128x4_state_encrypt_final(&state, octets(to + plain.size()), kSealTagBytes);
}

bool unseal(const SealKey& key, uint64_t number, ByteSpan about, ByteSpan sealed, std::byte* to) {
  return sealed.size() >= kSealTagBytes &&
         aegis128x4_decrypt(octets(to), octets(sealed.data()), sealed.size(), kSealTagBytes,
                            octets(about.data()), about.size(), nonce_for(key, number).data(),
                            octets(key.data())) == 0;
}

SealKey derive_key(const SealKey& secret, uint64_t index) {
  SealKey key{};
  POOLKV_CHECK(crypto_kdf_blake2b_derive_from_key(octets(key.data()), key.size(), index, "poolkvln",
                                                  octets(secret.data())) == 0);
  return key;
}

}  // namespace poolkv::transfer
