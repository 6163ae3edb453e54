#include "bench/common/histogram.h"
#include "bench/remote/scenarios.h"

namespace poolkv::bench {
namespace {

constexpr std::array<size_t, 4> kChainLengths = {1, 32, 1000, 16'000};
constexpr uint64_t kRoutedBlockBytes = 4 * kKiB;
constexpr size_t kMostPrefetchedChains = 5;
constexpr Duration kPauseBeforeACall = 2ms;

struct RoutingWaits {
  Histogram match;
  Histogram locate;
  Histogram prefetch;
  Histogram until_here;
};

Result<> time_lookups(Testbed& testbed, Blocks chain, RoutingWaits& waits) {
  std::this_thread::sleep_for(kPauseBeforeACall);
  Time start = Clock::now();
  const auto counts = testbed.client(Testbed::kReaderHost).locate(keys_of(chain));
  waits.locate.record(Clock::now() - start);
  BlockCounts expected;
  for (const StockedBlock& block : chain) {
    for (const std::string& owner : block.owners) {
      ++expected[owner];
    }
  }
  if (!counts || *counts != expected) {
    return counts ? Error{ErrorCode::kRetry, "locate disagrees with where"} : counts.error();
  }
  std::this_thread::sleep_for(kPauseBeforeACall);
  start = Clock::now();
  Result<> matched = testbed.match(chain);
  waits.match.record(Clock::now() - start);
  return matched;
}

Result<> time_prefetch(Testbed& testbed, Blocks chain, RoutingWaits& waits) {
  Client& client = testbed.client(Testbed::kReaderHost);
  const std::vector<Key> keys = keys_of(chain);
  std::this_thread::sleep_for(kPauseBeforeACall);
  const Time start = Clock::now();
  if (Result<> sent = client.prefetch(keys); !sent) {
    return sent;
  }
  waits.prefetch.record(Clock::now() - start);
  for (Keys left = keys; !left.empty();) {
    const auto found = client.contains_locally(left.first(1));
    if (!found || Clock::now() > start + kDefaultTimeout) {
      return Error{ErrorCode::kRetry, "a prefetch has not brought its whole chain"};
    }
    left = left.subspan(found->front() ? 1 : 0);
  }
  waits.until_here.record(Clock::now() - start);
  const auto verified = testbed.restore(client, chain);
  return verified ? Result<>() : verified.error();
}

Result<> time_new_chain(Testbed& testbed, size_t length, uint32_t samples, RoutingWaits& waits) {
  const auto chain = testbed.stock(length, kRoutedBlockBytes);
  if (!chain) {
    return chain.error();
  }
  Result<> done;
  for (uint32_t sample = 0; done && sample < samples; ++sample) {
    done = time_lookups(testbed, *chain, waits);
  }
  done = done ? time_prefetch(testbed, *chain, waits) : done;
  testbed.remove(*chain);
  return done;
}

}  // namespace

Result<> measure_routing(Testbed& testbed, uint32_t samples, Report& report) {
  for (const size_t length : kChainLengths) {
    RoutingWaits waits;
    for (size_t chain = 0; chain < std::min(kMostPrefetchedChains, kChainLengths.back() / length);
         ++chain) {
      if (Result<> done = time_new_chain(testbed, length, samples, waits); !done) {
        return done;
      }
    }
    const std::string name = "keys_" + std::to_string(length);
    report.set(name + ".match_p50_us", waits.match.percentile_us(0.5));
    report.set(name + ".locate_p50_us", waits.locate.percentile_us(0.5));
    report.set(name + ".locate_p99_us", waits.locate.percentile_us(0.99));
    report.set(name + ".prefetch_p50_us", waits.prefetch.percentile_us(0.5));
    report.set(name + ".until_here_p50_us", waits.until_here.percentile_us(0.5));
  }
  return {};
}

}  // namespace poolkv::bench
