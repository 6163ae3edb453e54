#include "owner/space/placement/placer.h"

#include <algorithm>
#include <cmath>

namespace poolkv::owner {
namespace {

// In seconds. Both must exceed the age of the loads, or the writers would stampede to and fro.
constexpr double kLookAhead = 1.5;
constexpr double kTimeToEvenOut = 1;

// The share of its pool by which a writer may get ahead before it stops holding its own puts.
constexpr double kTolerance = 0.025;

// Times an owner's fair share. More would bury a new owner under the whole fleet's puts.
constexpr double kMostShare = 3;
constexpr double kLeastShare = 0.1;

double size_of(const Candidate& candidate) {
  return static_cast<double>(candidate.pool_bytes);
}

struct MeanLoad {
  explicit MeanLoad(std::span<const Candidate> candidates) {
    double pools = 1;
    for (const Candidate& candidate : candidates) {
      spare += candidate.load.spare * size_of(candidate);
      turnover += candidate.load.turnover * size_of(candidate);
      pools += size_of(candidate);
    }
    spare /= pools;
    turnover /= pools;
  }

  // How much more of its pool than the mean an owner will have spare, if all go on as they do.
  double slack(const Candidate& candidate) const {
    return candidate.load.spare - spare - (candidate.load.turnover - turnover) * kLookAhead;
  }

  double spare = 0;
  double turnover = 0;
};

}  // namespace

bool should_hold_locally(const Candidate& self, double writing,
                         std::span<const Candidate> candidates) {
  const MeanLoad mean(candidates);
  const bool has_room_for_now = self.load.spare > 0.5;
  // Then it is enough that the others send it less, which costs nothing.
  const bool writes_within_its_share = writing < mean.turnover * size_of(self);
  return has_room_for_now || writes_within_its_share || mean.slack(self) > -kTolerance;
}

std::optional<size_t> choose_holder(std::span<const Candidate> candidates,
                                    const std::function<bool(size_t)>& allowed, Random& random) {
  const MeanLoad mean(candidates);
  // In a slow fleet, slack too small to matter must not decide everything.
  const double intake = std::max(mean.turnover * kTimeToEvenOut, kTolerance);
  std::optional<size_t> chosen;
  double earliest = 0;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const Candidate& candidate = candidates[index];
    const double share = std::clamp(1 + mean.slack(candidate) / intake, kLeastShare, kMostShare);
    // A race of exponential times, which each wins in proportion to its weight.
    const double time = -std::log(1 - random.fraction()) / (share * size_of(candidate));
    if ((!chosen || time < earliest) && allowed(index)) {
      chosen = index;
      earliest = time;
    }
  }
  return chosen;
}

protocol::ReuseWeights agreed_weights(std::span<const Candidate> candidates) {
  std::array<double, protocol::kReuseClasses> logs{};
  double votes = 1;  // Of bytes a second, as an owner learns from what it takes in.
  for (const Candidate& candidate : candidates) {
    const double vote = candidate.load.turnover * size_of(candidate);
    for (size_t kind = 0; vote > 0 && kind < logs.size(); ++kind) {
      logs[kind] += vote * std::log(candidate.load.weights[kind]);
    }
    votes += vote;
  }
  protocol::ReuseWeights weights;
  for (size_t kind = 0; kind < logs.size(); ++kind) {
    weights[kind] = static_cast<float>(std::exp(logs[kind] / votes));
  }
  return weights;
}

}  // namespace poolkv::owner
