#pragma once

#include "transfer/transport.h"

namespace poolkv::owner {

constexpr transfer::Urgency urgency_of_read(uint64_t bytes) {
  return bytes <= 2 * kMiB ? transfer::Urgency::kSmallRead : transfer::Urgency::kLargeRead;
}

}  // namespace poolkv::owner
