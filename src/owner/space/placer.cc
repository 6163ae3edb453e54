#include "owner/space/placer.h"

#include <algorithm>
#include <cmath>

#include "owner/space/trial.h"

namespace poolkv::owner {
namespace {

// How much more an owner could take, as a share of its pool, before it evicts as young as the
// fleet.
struct Fleet {
  double turnover = 0;
  double age = 0;
  double spare = 0;
  explicit Fleet(std::span<const Candidate> candidates) {
    double pools = 0;
    for (const Candidate& candidate : candidates) {
      const auto pool = static_cast<double>(candidate.pool_bytes);
      turnover += candidate.load.turnover * pool;
      age += candidate.load.age * pool;
      spare += candidate.load.spare * pool;
      pools += pool;
    }
    turnover /= pools;
    age /= pools;
    spare /= pools;
  }
  double slack(const Candidate& c) const {
    return TRIAL(KS, 1) * (c.load.spare - spare) + TRIAL(KT, 1.5) * (turnover - c.load.turnover) +
           (age > 0 ? TRIAL(KA, 0) * (c.load.age / age - 1) : 0);
  }
};

}  // namespace

bool should_hold_locally(const Candidate& self, std::span<const Candidate> candidates, Random&) {
  return Fleet(candidates).slack(self) > -TRIAL(TOL, 0.025);
}

std::optional<size_t> choose_holder(std::span<const Candidate> candidates,
                                    const std::function<bool(size_t)>& allowed, Random& random) {
  const Fleet fleet(candidates);
  std::optional<size_t> chosen;
  double total = 0;
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (allowed(index)) {
      const double weight =
          candidates[index].pool_bytes *
          std::clamp(1 + fleet.slack(candidates[index]) / (1e-6 + fleet.turnover * TRIAL(H, 1)),
                     0.1, 3.0);
      total += weight;
      if (random.fraction() * total <= weight) {
        chosen = index;
      }
    }
  }
  return chosen;
}

}  // namespace poolkv::owner
