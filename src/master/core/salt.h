#pragma once

#include <cstdint>

#include "base/format.h"

namespace poolkv::master {

// Begins a leader's first proposal, and does nothing. A term span is known by that proposal, and
// the leader of a false history may have the same term, the same index and the same to propose.
struct Salt {
  static constexpr Format kSince = Format::k12;

  uint64_t random = 0;
};

}  // namespace poolkv::master
