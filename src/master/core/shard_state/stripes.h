// A shard's keys fall into stripes, so that some can be read while others are being changed.
#pragma once

#include <bitset>

#include "base/digest.h"

namespace poolkv::master {

constexpr size_t kStripes = 1024;

using Stripes = std::bitset<kStripes>;

// These are also the first bits that choose a key's page.
inline size_t stripe_of(const Digest& key) {
  return key.low % kStripes;
}

}  // namespace poolkv::master
