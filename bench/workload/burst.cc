#include "bench/workload/burst.h"

#include <algorithm>

namespace poolkv::bench {
namespace {

constexpr Duration kLongestBurst = 5s;
constexpr int kRunInBursts = 6;  // At least.
constexpr int kBuiltInBurstFactor = 3;

}  // namespace

void add_burst(Trace& trace, double factor) {
  const Duration length =
      std::min(kLongestBurst, round<Duration>(trace.length() / (kRunInBursts - 1 + factor)));
  const auto hurried = round<Duration>(length * factor);
  const Duration begin = (trace.length() - hurried + length) * 7 / 15;
  const auto hurry = [&](auto& line) {
    const Duration within = std::clamp(line.due - begin, Duration(), hurried);
    line.due -= within - round<Duration>(within / factor);
  };
  std::ranges::for_each(trace.requests, hurry);
  std::ranges::for_each(trace.faults, hurry);
  trace.burst = {begin, begin + length};
}

Trace generate_burst(Recipe recipe) {
  const Duration run = recipe.length > 0s ? recipe.length : kRunInBursts * kLongestBurst;
  recipe.length = run + std::min(kLongestBurst, run / kRunInBursts) * (kBuiltInBurstFactor - 1);
  Trace trace = generate_chat(recipe);
  add_burst(trace, kBuiltInBurstFactor);
  return trace;
}

}  // namespace poolkv::bench
