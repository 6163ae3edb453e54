#include "bench/control/requests.h"

#include <poolkv/types.h>

#include <algorithm>
#include <cmath>

#include "base/scramble.h"
#include "base/system.h"
#include "base/tags.h"

namespace poolkv::bench::control {
namespace {

constexpr double kGetsPerHostSecond = 2000;
constexpr double kPutsPerHostSecond = 500;
constexpr double kKeysPerHostSecond = kGetsPerHostSecond + kPutsPerHostSecond;
// Of a chain's keys.
constexpr double kNewShare = kPutsPerHostSecond / kKeysPerHostSecond;
// For the mean length to come out, it would be kNewShare if evictions ended no conversation.
constexpr double kChanceOfLastTurn = 0.95 * kNewShare;
// Of the live keys. With more, many conversations would be evicted before they end.
constexpr double kShareInOpenConversations = 0.2;
// Such a request checks that evicted keys stay so.
constexpr double kChanceOfEndedKeys = 1.0 / 16;

double rate_of(double mean_chain, size_t kinds) {
  return kKeysPerHostSecond / static_cast<double>(kinds) / mean_chain;
}

// From 0 up.
uint64_t draw_geometric(double mean, Random& random) {
  return mean > 0 ? uint64_t(std::log(1 - random.fraction()) / std::log(mean / (mean + 1))) : 0;
}

}  // namespace

RequestMix::RequestMix(const Options& options, uint64_t live_keys)
    : options_(options), salt_(entropy()) {
  const size_t kinds = options.mean_chains.size();
  for (const double mean : options.mean_chains) {
    per_host_second_ += rate_of(mean, kinds);
    const double keys_in_each = mean * options.share;
    const double count = kShareInOpenConversations * static_cast<double>(live_keys) / keys_in_each;
    kinds_.push_back({.mean_chain = mean});
    kinds_.back().open.resize(1 + static_cast<size_t>(count) / kinds);
  }
}

std::unique_ptr<Request> RequestMix::draw(KeyLedger& ledger, const protocol::Settings& fleet,
                                          Random& random) {
  auto kind = kinds_.begin();
  for (double lot = random.fraction() * per_host_second_;
       (lot -= rate_of(kind->mean_chain, kinds_.size())) > 0 && kind + 1 != kinds_.end();) {
    ++kind;
  }
  std::vector<NumberedKey>& chain = kind->open[random.below(kind->open.size())];
  if (!chain.empty() &&
      (random.fraction() < kChanceOfLastTurn || ledger.is_past(chain[0].number))) {
    chain = std::vector<NumberedKey>();
  }
  auto request = std::make_unique<Request>();
  request->takes_grants = random.fraction() < options_.through_pool;
  request->earlier = chain.size();
  request->added =
      draw_share_of(1 + draw_geometric(kind->mean_chain * kNewShare - 1, random), random);
  while (chain.size() < request->earlier + request->added) {
    chain.push_back(ledger.add(digest_after(chain, ledger.end(), fleet)));
  }
  request->keys = chain;
  if (random.fraction() < kChanceOfEndedKeys * options_.share) {
    std::ranges::copy(ledger.draw_ended(random), std::back_inserter(request->keys));
  }
  return request;
}

// What a client makes of the name of the chain's next block.
Digest RequestMix::digest_after(std::span<const NumberedKey> chain, uint64_t number,
                                const protocol::Settings& fleet) const {
  using Name = std::array<uint64_t, 2>;
  const auto as_key = [](const Name& name) {
    return Key(reinterpret_cast<const char*>(name.data()), sizeof(name));
  };
  const Name name{salt_, number};
  if (options_.plain_keys) {
    return digest_of(as_key(name), fleet.secret);
  }
  const auto number_at = [&](size_t index) {
    return index < chain.size() ? chain[index].number : number;
  };
  const bool has_common_tag =
      static_cast<double>(scramble(number_at(0)) >> 11) * 0x1p-53 < options_.one_tag;
  const Name tag = has_common_tag ? Name{} : Name{salt_, number_at(tag_index(chain.size()))};
  return digest_of(tagged_key(as_key(name), as_key(tag), fleet.secret, fleet.shards), fleet.secret);
}

// Plain keys fall on shards independently, so each master gets most requests, with fewer keys.
uint64_t RequestMix::draw_share_of(uint64_t keys, Random& random) const {
  uint64_t kept = 0;
  for (uint64_t key = 0; key < keys; ++key) {
    kept += random.fraction() < options_.share ? 1 : 0;
  }
  return kept;
}

}  // namespace poolkv::bench::control
