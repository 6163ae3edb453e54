#pragma once

#include <compare>

#include "base/ids.h"

namespace poolkv::consensus {

// One run of one master's process. Of two runs under one name, the greater supersedes the other.
struct RunId {
  uint64_t number = 0;  // Zero is none.
  uint64_t nonce = 0;   // Tells apart two that chose the same number.

  friend auto operator<=>(const RunId&, const RunId&) = default;
};

struct Run {
  MasterId master{};
  RunId id;
};

}  // namespace poolkv::consensus
