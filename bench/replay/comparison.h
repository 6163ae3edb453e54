// poolkv against the best of its peers, from runs of all the stores at one load.
#pragma once

#include "bench/common/report.h"

namespace poolkv::bench {

// A store that misses has fewer bytes to restore, so a peer's speed counts only if it gets this
// share of an ideal LRU's hits. If none does, the one with most hits counts.
inline constexpr double kLeastShareOfIdealHits = 0.95;

// `medians` has a row for each store. `best_peer` is the peer that counts with the lowest p99, and
// `thriftiest_peer` the one that counts with the most GB per core-second. `ratios` sets each form
// of poolkv against them.
Report compare_stores(const std::vector<Report>& runs);
std::string comparison_text(const Report& comparison);

}  // namespace poolkv::bench
