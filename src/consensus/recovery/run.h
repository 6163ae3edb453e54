#pragma once

#include <compare>
#include <vector>

#include "base/ids.h"

namespace poolkv::consensus {

// One run of one master's process. Of two runs with one id, the greater supersedes the other.
struct RunId {
  uint64_t number = 0;  // Zero is none.
  uint64_t nonce = 0;   // Tells apart two that chose the same number.

  friend auto operator<=>(const RunId&, const RunId&) = default;
};

struct Run {
  MasterId master{};
  RunId id;
};

// A copy of the RunTable, as the log has it.
struct RunRecord {
  std::vector<Run> runs;
};

}  // namespace poolkv::consensus
