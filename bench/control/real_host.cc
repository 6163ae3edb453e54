#include "bench/control/real_host.h"

#include <future>

#include "bench/common/payload.h"
#include "bench/remote/open_loop.h"
#include "bench/replay/stores/loopback.h"

namespace poolkv::bench::control {
namespace {

constexpr double kHostsGets = 2000;  // These three are rates.
constexpr double kHostsSaves = 500;
constexpr double kHostsMatches = 250;  // A host makes 60, which would be too few for a p99.
constexpr double kBareCopies = 250;

constexpr uint64_t kSmallBlock = 256 * kKiB;
constexpr uint64_t kLargeBlock = kMiB;
constexpr uint64_t kChainsBlock = 4 * kKiB;
constexpr uint64_t kBareQuestion = kKiB;

// As in RequestMix: one of eight is a coding agent's, and a fifth of each is missing.
constexpr size_t kChains = 64;
constexpr size_t kChatChain = 24;
constexpr size_t kAgentsChain = 155;
constexpr size_t kLongChainKeys = 16'000;
constexpr size_t kLongMatches = 40;
constexpr Duration kBetweenLongMatches = 20ms;

constexpr size_t kStockingThreads = 8;
constexpr size_t kKeysInOneSave = 1000;
constexpr double kPinnedShareOfPools = 0.5;  // Far from where the masters would spread pins out.

}  // namespace

size_t RealHost::Options::blocks_for(Duration time) const {
  return 1 + static_cast<size_t>(in_seconds(time) * kHostsGets * load);
}

uint64_t RealHost::Options::pool_bytes(size_t real_owners) const {
  const uint64_t stock = blocks_for(span) * kSmallBlock * (has_fault ? 2 : 1) +
                         blocks_for(span / 2) * kLargeBlock + 2 * kLongChainKeys * kChainsBlock;
  const double each = ratio(stock * protocol::Settings{}.replicas, real_owners - 1);
  return (1 + static_cast<uint64_t>(each / kPinnedShareOfPools) / (64 * kMiB)) * 64 * kMiB;
}

Result<> RealHost::stock(const local::Cluster& cluster) {
  auto clients = connect_to_all(cluster);
  if (!clients) {
    return clients.error();
  }
  testbed_.emplace(cluster, *std::move(clients));
  for (const auto& [blocks, count, size] :
       {std::tuple(&small_blocks_, options_.blocks_for(options_.span), kSmallBlock),
        std::tuple(&large_blocks_, options_.blocks_for(options_.span / 2), kLargeBlock),
        std::tuple(&blocks_for_fault_, options_.blocks_for(options_.span * options_.has_fault),
                   kSmallBlock)}) {
    auto stocked = stock_blocks(count, size);
    if (!stocked) {
      return stocked.error();
    }
    *blocks = *std::move(stocked);
  }
  for (size_t number = 0; number <= kChains; ++number) {
    const size_t keys = number % 8 == 0 ? kAgentsChain : kChatChain;
    auto chain =
        number < kChains ? save_chain(keys - keys / 5, keys / 5) : save_chain(kLongChainKeys, 0);
    if (!chain) {
      return chain.error();
    }
    (number < kChains ? chains_.emplace_back() : long_chain_) = *std::move(chain);
  }
  return {};
}

// Shuffled, since the blocks of one save have the same holders.
Result<std::vector<StockedBlock>> RealHost::stock_blocks(size_t count, uint64_t size) {
  std::vector<std::future<Result<std::vector<StockedBlock>>>> parts;
  while (parts.size() < kStockingThreads) {
    parts.push_back(std::async(std::launch::async, &Testbed::stock, &*testbed_,
                               (count + parts.size()) / kStockingThreads, size));
  }
  std::vector<StockedBlock> blocks;
  for (auto& part : parts) {
    Result<std::vector<StockedBlock>> stocked = part.get();
    if (!stocked) {
      return stocked;
    }
    std::ranges::move(*stocked, std::back_inserter(blocks));
  }
  keys_saved_ += blocks.size();
  std::ranges::sort(blocks, {}, &StockedBlock::stamp);
  return blocks;
}

Result<RealHost::Chain> RealHost::save_chain(size_t saved, size_t missing) {
  std::vector<std::string> names(saved + missing);
  std::ranges::generate(names, [] { return std::to_string(entropy()); });
  const auto writer = [&]() -> Client& {
    return testbed_->client(1 + entropy() % (testbed_->cluster().owners.size() - 1));
  };
  auto keys = writer().chain_keys(std::vector<Key>(names.begin(), names.end()));
  if (!keys) {
    return keys.error();
  }
  const Bytes value(kChainsBlock);
  for (size_t first = 0; first < saved; first += kKeysInOneSave) {
    const std::span part = std::span(*keys).subspan(first, std::min(kKeysInOneSave, saved - first));
    const std::vector<Gather> values(part.size(), Gather{value});
    for (const Result<>& done : writer().put_many_from(std::vector<Key>(part.begin(), part.end()),
                                                       values, {.pin = true}, 20s)) {
      if (!done) {
        return done.error();
      }
    }
  }
  keys_saved_ += saved;
  return Chain{*std::move(keys), saved};
}

Report RealHost::measure_calm() {
  Report report;
  report.set("small", read_at_full_rate(small_blocks_));
  report.set("large", read_at_full_rate(large_blocks_));
  report.set("long_match", match_long_chain());
  return report;
}

Report RealHost::measure_fault() {
  return read_at_full_rate(blocks_for_fault_);
}

// Inexact, as an engine's is. A short one may have run out of time, and is counted apart.
Result<Duration> RealHost::match(const Chain& chain) {
  const std::vector<Key> keys(chain.keys.begin(), chain.keys.end());
  const Time start = Clock::now();
  const Result<size_t> length =
      testbed_->client(Testbed::kReaderHost).match(keys, kDefaultTimeout, {.exact = false});
  const Duration wait = Clock::now() - start;
  wrong_matches_ += length && *length > chain.saved ? 1 : 0;
  if (!length || *length != chain.saved) {
    return Error{ErrorCode::kRetry, "a match came back short"};
  }
  return wait;
}

Report RealHost::read_at_full_rate(Blocks blocks) {
  const uint64_t size = blocks[0].size;
  OpenLoop gets;
  OpenLoop saves;
  OpenLoop matches;
  Histogram bare_round_trips;
  Histogram bare_copies;
  const auto run = [&](OpenLoop& loop, double rate, const OpenLoop::Call& call) {
    const double calls = std::ceil(static_cast<double>(blocks.size()) * rate / kHostsGets);
    return std::jthread(&OpenLoop::run, &loop, size_t(calls), rate * options_.load, call);
  };
  const double reads_before = own_count("reads_total");
  const double by_masters_before = own_count("reads_by_masters_total");
  {
    const std::jthread bare([&](const std::stop_token& stop) {
      for (size_t turn = 0; !stop.stop_requested(); ++turn) {
        std::this_thread::sleep_for(1s / kBareCopies);
        turn % 2 == 0 ? bare_round_trips.record(bare_.copy(kBareQuestion, 1, Sending::kCopy))
                      : bare_copies.record(bare_.copy(size, 1, Sending::kCopy));
      }
    });
    const std::jthread saver = run(saves, kHostsSaves, [&](size_t /*number*/) {
      const MutableByteSpan value = take_buffer(size);
      fill_payload(value, entropy());
      ++keys_saved_;
      return testbed_->save_from(value);
    });
    const std::jthread matcher = run(
        matches, kHostsMatches, [&](size_t number) { return match(chains_[number % kChains]); });
    run(gets, kHostsGets, [&](size_t number) {
      return testbed_->restore_into(blocks.subspan(number, 1), take_buffer(size));
    }).join();
  }
  const double reads = own_count("reads_total") - reads_before;
  const double by_masters = own_count("reads_by_masters_total") - by_masters_before;

  Report report;
  report.set("block", size_text(size));
  report.set("get_us", gets.waits());
  report.set("match_us", matches.waits());
  report.set("save_us", saves.waits());
  report.set("bare_round_trip_us", bare_round_trips);
  report.set("bare_copy_us", bare_copies);
  report.set("share_without_master", ratio(reads - by_masters, reads));
  report.set("hit_ratio", ratio(gets.waits().count(), blocks.size()));
  report.set("short_matches", matches.failures());
  report.set("failed_saves", saves.failures());
  return report;
}

Report RealHost::match_long_chain() {
  Histogram waits;
  for (size_t turn = 0; turn < kLongMatches; ++turn) {
    std::this_thread::sleep_for(kBetweenLongMatches);
    if (const Result<Duration> wait = match(long_chain_)) {
      waits.record(*wait);
    }
  }
  Report report;
  report.set("keys", kLongChainKeys);
  report.set("match_us", waits);
  report.set("short_matches", kLongMatches - waits.count());
  return report;
}

MutableByteSpan RealHost::take_buffer(uint64_t bytes) {
  const std::lock_guard lock(buffers_mutex_);
  return buffers_.take(bytes);
}

double RealHost::own_count(const std::string& metric) const {
  const std::string& http = testbed_->cluster().owners[Testbed::kReaderHost].http;
  const auto port = static_cast<uint16_t>(std::stoi(http.substr(http.rfind(':') + 1)));
  const std::string_view request = "GET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n";
  return ask_number(port, request, "\npoolkv_owner_" + metric + " ").value_or(0);
}

}  // namespace poolkv::bench::control
