#include "base/tags.h"

#include <cstring>

namespace poolkv {
namespace {

// An ending's four letters are each one of 16. Even with 1,024 shards, the chance that none fits is
// e^-64, and the key then only lies elsewhere.
constexpr uint64_t kEndings = 1 << 16;
constexpr size_t kLetters = 4;

using FourWords = uint64_t __attribute__((vector_size(32)));
using EightWords = uint64_t __attribute__((vector_size(64)));
using OneWord = uint64_t __attribute__((vector_size(8)));

// The first half of `digest_of`, for several keys at once. The library would hash the whole name
// again for each ending.
template <class Words>
struct SipHashState {
  void add(const Words& word) {
    v3 ^= word;
    mix_twice();
    v0 ^= word;
  }

  // Leaves the result in `v0`.
  void finish() {
    v2 ^= 0xee;
    mix_twice();
    mix_twice();
    v0 ^= v1 ^ v2 ^ v3;
  }

  void mix_twice() {
    mix();
    mix();
  }

  void mix() {
    add_rotate_xor(v0, v1, 13);
    add_rotate_xor(v2, v3, 16);
    rotate(v0, 32);
    add_rotate_xor(v0, v3, 21);
    add_rotate_xor(v2, v1, 17);
    rotate(v2, 32);
  }

  static void add_rotate_xor(Words& sum, Words& other, int bits) {
    sum += other;
    rotate(other, bits);
    other ^= sum;
  }

  static void rotate(Words& words, int bits) { words = words << bits | words >> (64 - bits); }

  Words v0, v1, v2, v3;
};

struct EndingSearch {
  SipHashState<uint64_t> before_letters;
  uint64_t key_bytes = 0;
  uint16_t shards = 0;
  GroupId wanted{};
};

constexpr uint64_t letters_of(uint64_t ending) {
  return 0x61616161 + ((ending | ending << 12) & 0x0f0f0f0f);
}

template <class Words>
uint64_t first_fitting_ending(const EndingSearch& search) {
  constexpr size_t kLanes = sizeof(Words) / sizeof(uint64_t);
  constexpr Words kZeros{};
  Words lanes{};
  for (size_t lane = 0; lane < kLanes; ++lane) {
    lanes[lane] = lane;
  }
  const auto [v0, v1, v2, v3] = search.before_letters;
  for (uint64_t first = 0; first < kEndings; first += kLanes) {
    SipHashState<Words> state{kZeros + v0, kZeros + v1, kZeros + v2, kZeros + v3};
    state.add(lanes + (letters_of(first) | search.key_bytes << 56));
    state.finish();
    for (size_t lane = 0; lane < kLanes; ++lane) {
      if (shard_of({.high = state.v0[lane]}, search.shards) == search.wanted) {
        return first + lane;
      }
    }
  }
  return 0;
}

#if defined(__x86_64__)
[[gnu::flatten, gnu::target("avx512f")]] uint64_t search_with_avx512(const EndingSearch& search) {
  return first_fitting_ending<EightWords>(search);
}

[[gnu::flatten, gnu::target("avx2")]] uint64_t search_with_avx2(const EndingSearch& search) {
  return first_fitting_ending<FourWords>(search);
}
#endif

[[gnu::flatten]] uint64_t find_ending(const EndingSearch& search,
                                      [[maybe_unused]] size_t most_lanes) {
#if defined(__x86_64__)
  if (most_lanes >= 8 && __builtin_cpu_supports("avx512f")) {
    return search_with_avx512(search);
  }
  if (most_lanes >= 4 && __builtin_cpu_supports("avx2")) {
    return search_with_avx2(search);
  }
#endif
  return first_fitting_ending<OneWord>(search);
}

SipHashState<uint64_t> initial_state(const DigestSecret& secret) {
  return {secret[0] ^ 0x736f6d6570736575, secret[1] ^ 0x646f72616e646f6d ^ 0xee,
          secret[0] ^ 0x6c7967656e657261, secret[1] ^ 0x7465646279746573};
}

}  // namespace

std::string tagged_key(std::string_view name, std::string_view tag, const DigestSecret& secret,
                       uint16_t shards, size_t most_lanes) {
  // Dashes fill the last word, so that the letters have one to themselves.
  const size_t padded = (name.size() / sizeof(uint64_t) + 1) * sizeof(uint64_t);
  std::string key(padded + kLetters, '-');
  key[name.copy(key.data(), name.size())] = '#';

  EndingSearch search{initial_state(secret), key.size(), shards,
                      shard_of(digest_of(tag, secret), shards)};
  for (size_t start = 0; start < padded; start += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, &key[start], sizeof(word));
    search.before_letters.add(word);
  }
  const uint64_t letters = letters_of(find_ending(search, most_lanes));
  std::memcpy(&key[padded], &letters, kLetters);
  return key;
}

}  // namespace poolkv
