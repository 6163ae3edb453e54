#include "owner/space/placer.h"

#include <algorithm>

namespace poolkv::owner {
namespace {

// An owner with room to spare gets up to this many times its share. More would bury a new owner
// under the whole fleet's puts.
constexpr double kMostBoost = 3;
// How far above the fleet's turnover a writer may be before it stops holding its own puts.
constexpr double kTolerance = 0.1;

double weight(const Candidate& candidate) {
  const double boost = 1 + (kMostBoost - 1) * std::min(1.0, 4.0 * candidate.load.spare);
  return static_cast<double>(candidate.pool_bytes) * boost;
}

}  // namespace

bool should_hold_locally(const Candidate& self, std::span<const Candidate> candidates,
                         Random& random) {
  double intake = 0;
  double pools = 0;
  for (const Candidate& candidate : candidates) {
    intake += candidate.load.turnover * static_cast<double>(candidate.pool_bytes);
    pools += static_cast<double>(candidate.pool_bytes);
  }
  if (intake <= 0 || self.load.spare > 0) {
    return true;
  }
  const double excess = self.load.turnover / (intake / pools) - 1;
  return random.fraction() > excess / kTolerance - 1;
}

std::optional<size_t> choose_holder(std::span<const Candidate> candidates,
                                    const std::function<bool(size_t)>& allowed, Random& random) {
  std::optional<size_t> chosen;
  double total = 0;
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (allowed(index)) {
      total += weight(candidates[index]);
      if (random.fraction() * total <= weight(candidates[index])) {
        chosen = index;
      }
    }
  }
  return chosen;
}

}  // namespace poolkv::owner
