#pragma once

#include "base/bytes.h"
#include "base/format.h"

namespace poolkv {

// For poolkv's own messages and files. Pass the result for the bytes so far to continue.
uint32_t crc32c(ByteSpan bytes, uint32_t so_far = 0);

// Of a value. One CRC would not do: all values that end in their own have the same, whatever its
// seed. See journal/bugs/K16-values-that-share-a-checksum.md.
struct Checksum {
  uint32_t castagnoli = 0;
  HintSince<Format::k12, uint32_t> ieee;      // Zero if an older format has left it out.
  HintSince<Format::k13, bool> is_ieee_zero;  // A shard has found that it was not left out.

  bool lacks_ieee() const { return *ieee == 0 && !*is_ieee_zero; }

  static Checksum of(ByteSpan bytes) { return Checksum().extended_by(bytes); }
  Checksum extended_by(ByteSpan bytes) const;

  // What a part adds to the checksum of a whole in which `bytes_after` more follow it. The whole's
  // is the XOR of its parts' shares, so they can be checked in any order, on any thread.
  Checksum share(uint64_t bytes_after) const;
  Checksum operator^(const Checksum& other) const {
    return {castagnoli ^ other.castagnoli, *ieee ^ *other.ieee};
  }
  Checksum& operator^=(const Checksum& other) { return *this = *this ^ other; }

  // Whether the bytes that this was taken of are the value's.
  bool matches(const Checksum& of_value) const;
  // Takes what it lacks from another account of the same value.
  void complete_from(const Checksum& other) {
    if (lacks_ieee() && other.matches(*this)) {
      *this = other;
    }
  }

  bool operator==(const Checksum&) const = default;
};

}  // namespace poolkv
