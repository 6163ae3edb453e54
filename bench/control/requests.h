// What a host's workers ask of the masters, at the user's rate.
#pragma once

#include <memory>
#include <vector>

#include "base/clock.h"
#include "bench/control/key_ledger.h"

namespace poolkv::bench::control {

// One prompt. Each round begins when the one before has its last answer, as an engine's calls do.
struct Request {
  enum class Round : uint8_t { kMatch, kRestore, kSave };

  std::span<const uint64_t> prefix() const { return std::span(keys).first(saved); }
  std::span<const uint64_t> tail() const { return std::span(keys).subspan(saved); }

  Incarnation owner{};
  Time due;
  Round round = Round::kMatch;
  std::vector<uint64_t> keys;
  size_t saved = 0;           // So many of the keys had values when it was made.
  bool takes_grants = false;  // Otherwise the restore goes by the match's hints, and asks nothing.
};

class RequestMix {
 public:
  static constexpr double kShortestMeanChain = 5;  // One of its keys is then missing.

  // Each of the mean lengths gets an equal part of all keys. Only `share` of each request's keys
  // are kept. A part `through_pool` of the restores takes grants.
  RequestMix(std::vector<double> mean_chains, double share, double through_pool);

  double per_host_second() const { return per_host_second_; }
  std::unique_ptr<Request> draw(const KeyLedger& ledger, Random& random) const;

 private:
  double rate_of(double mean_chain) const;
  uint64_t draw_share_of(uint64_t keys, Random& random) const;

  std::vector<double> mean_chains_;
  double share_;
  double through_pool_;
  double per_host_second_ = 0;
};

}  // namespace poolkv::bench::control
