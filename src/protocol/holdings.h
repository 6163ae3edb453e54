// How a shard's leader and an owner find out, in one message, which of the records that name the
// owner have changed. Both functions are part of the format.
#pragma once

#include "base/scramble.h"
#include "protocol/value.h"

namespace poolkv::protocol {

inline constexpr size_t kHoldingBuckets = 32;

// For each bucket, the XOR of the fingerprints of its records.
using HoldingSums = std::array<uint64_t, kHoldingBuckets>;

constexpr uint8_t bucket_of(const Digest& key) {
  return key.low % kHoldingBuckets;
}

// Of all that a holder knows of a record. The value's id stands for its bytes.
constexpr uint64_t fingerprint_of(const Record& record) {
  const auto pair = [](auto high, uint64_t low) { return uint64_t{raw(high)} << 32 | low; };
  const auto& [key, id, size, checksum] = record.value;
  const Holders& holders = record.holders;
  uint64_t hash = scramble(key.high ^ id.sequence);
  hash = scramble(hash ^ key.low ^ (record.pinned ? 1 : 0));
  hash = scramble(hash ^ pair(id.writer, checksum.castagnoli));
  hash = scramble(hash ^ pair(holders[0], raw(holders[1])));
  return scramble(hash ^ pair(holders[2], raw(holders[3])));
}

}  // namespace poolkv::protocol
