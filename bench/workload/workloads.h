// The built-in workloads by name, and the variations that any of them can be given.
#pragma once

#include <string>

#include "bench/common/command.h"
#include "bench/workload/generate.h"

namespace poolkv::bench {

inline const std::vector<std::string> kWorkloadNames{"chat",  "recency", "drawn",
                                                     "flood", "burst",   "long"};

Trace generate(const std::string& name, const Recipe& recipe);

struct Variation {
  std::string sizes = "own";
  // Shares of the capacity, taken up during the warm-up by blocks that lie scattered among the
  // rest.
  double pinned = 0;
  double held = 0;  // By readers, until the end.

  void declare(Flags& flags);
  void apply(Trace& trace, uint64_t capacity, uint64_t seed) const;
};

}  // namespace poolkv::bench
