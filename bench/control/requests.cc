#include "bench/control/requests.h"

#include <algorithm>
#include <cmath>

namespace poolkv::bench::control {
namespace {

constexpr double kGetsPerHostSecond = 2000;
constexpr double kPutsPerHostSecond = 500;
constexpr double kKeysPerHostSecond = kGetsPerHostSecond + kPutsPerHostSecond;

// From 0 up.
uint64_t draw_geometric(double mean, Random& random) {
  return mean > 0 ? uint64_t(std::log(1 - random.fraction()) / std::log(mean / (mean + 1))) : 0;
}

}  // namespace

RequestMix::RequestMix(std::vector<double> mean_chains, double share, double through_pool)
    : mean_chains_(std::move(mean_chains)), share_(share), through_pool_(through_pool) {
  for (const double mean : mean_chains_) {
    per_host_second_ += rate_of(mean);
  }
}

std::unique_ptr<Request> RequestMix::draw(const KeyLedger& ledger, Random& random) const {
  auto mean = mean_chains_.begin();
  for (double lot = random.fraction() * per_host_second_;
       (lot -= rate_of(*mean)) > 0 && mean + 1 != mean_chains_.end();) {
    ++mean;
  }
  const double mean_missing = *mean * kPutsPerHostSecond / kKeysPerHostSecond;
  auto request = std::make_unique<Request>();
  request->takes_grants = random.fraction() < through_pool_;
  request->saved = draw_share_of(draw_geometric(*mean - mean_missing, random), random);
  const uint64_t missing = draw_share_of(1 + draw_geometric(mean_missing - 1, random), random);
  request->keys.resize(request->saved + missing);
  ledger.draw_saved(std::span(request->keys).first(request->saved), random);
  std::ranges::generate(std::span(request->keys).last(missing),
                        [&] { return ledger.draw_absent(random); });
  return request;
}

double RequestMix::rate_of(double mean_chain) const {
  return kKeysPerHostSecond / static_cast<double>(mean_chains_.size()) / mean_chain;
}

// Keys fall on shards independently, so the masters still get most requests, each with fewer keys.
uint64_t RequestMix::draw_share_of(uint64_t keys, Random& random) const {
  uint64_t kept = 0;
  for (uint64_t key = 0; key < keys; ++key) {
    kept += random.fraction() < share_ ? 1 : 0;
  }
  return kept;
}

}  // namespace poolkv::bench::control
