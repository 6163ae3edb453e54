#include "owner/core/peers/prober.h"

namespace poolkv::owner {

namespace {

// With two, an owner that is at fault is in more pairs than any of its peers.
constexpr size_t kNeighbours = 2;
// Enough to show a partition. Probing every failed peer would add to the trouble.
constexpr size_t kMostWatched = 8;
constexpr Duration kProbeInterval = 1s;
// Notes may be lost, so it takes several unanswered probes to report a peer.
constexpr Duration kProbeGoodFor = 3 * kProbeInterval;

}  // namespace

void Prober::on_answer(Incarnation peer) {
  if (const auto watch = watches_.find(peer); watch != watches_.end()) {
    watch->second = {context_.now + kProbeGoodFor, context_.now + kProbeInterval};
  }
}

void Prober::on_unreachable(Incarnation peer) {
  if (watches_.size() < kMostWatched) {
    watches_.try_emplace(peer, Watch{context_.now + kProbeGoodFor, context_.now, true});
  }
}

void Prober::step() {
  const std::vector<Incarnation> next = neighbours();
  std::erase_if(watches_, [&](const auto& entry) {
    const auto& [peer, watch] = entry;
    return !fleet_.is_live(peer) || (!watch.is_suspect && std::ranges::count(next, peer) == 0);
  });
  for (const Incarnation peer : next) {
    // One that has only moved up in another's place has been probed all along, as has this owner.
    watches_.try_emplace(peer, Watch{peer <= newest_ ? context_.now + kProbeGoodFor : Time{}});
  }
  if (!next.empty()) {
    newest_ = std::max(newest_, fleet_.live_owners().back());
  }
  for (const auto& [peer, watch] : watches_) {
    if (context_.now >= watch.next_probe) {
      fleet_.post(peer, protocol::Probe{.sender = context_.self,
                                        .ballast = Bytes(protocol::kBallastBytes)});
    }
  }
}

std::vector<Incarnation> Prober::unreachable_peers(Time now) const {
  std::vector<Incarnation> peers;
  for (const auto& [peer, watch] : watches_) {
    if (now >= watch.good_until) {
      peers.push_back(peer);
    }
  }
  return peers;
}

std::vector<Incarnation> Prober::neighbours() const {
  const std::span<const Incarnation> live = fleet_.live_owners();
  const size_t first = std::ranges::upper_bound(live, context_.self) - live.begin();
  std::vector<Incarnation> next;
  for (size_t step = 0; step < std::min(kNeighbours, live.size()); ++step) {
    next.push_back(live[(first + step) % live.size()]);
  }
  std::erase(next, context_.self);
  return next;
}

}  // namespace poolkv::owner
