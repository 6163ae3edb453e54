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
// A peer that has failed pulls for this long did not just wait for a core.
constexpr Duration kSilenceToWatch = 400ms;

}  // namespace

void Prober::on_answer(Incarnation peer) {
  reachability_.on_answer(peer);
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
  for (const Incarnation peer : fleet_.live_owners()) {
    if (fleet_.is_suspected(peer) && fleet_.known_silence(peer) >= kSilenceToWatch) {
      on_unreachable(peer);
    }
  }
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
    if (watch.is_suspect && context_.now >= watch.next_probe + kProbeInterval) {
      fleet_.suspect(peer, kProbeInterval);  // Or a read or a put would find it out again.
    }
    if (context_.now >= watch.next_probe) {
      probe(peer);
    }
  }
  if (rounds_.due(context_.now)) {
    for (const Incarnation peer :
         reachability_.begin_round(holders_on_other_machines(), context_.random)) {
      probe(peer);
    }
  }
}

void Prober::probe(Incarnation peer) {
  fleet_.post(peer,
              protocol::Probe{.sender = context_.self, .ballast = Bytes(protocol::kBallastBytes)});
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

// An owner on this machine answers even if the card is dead.
std::vector<Incarnation> Prober::holders_on_other_machines() const {
  std::vector<Incarnation> holders;
  const protocol::Member* self = fleet_.find(context_.self);
  for (const protocol::Member& member : fleet_.members()) {
    if (self != nullptr && member.identity.machine != self->identity.machine &&
        member.state != protocol::OwnerState::kSilent && !*member.identity.is_cache_only &&
        has_data_port(member.identity)) {
      holders.push_back(member.incarnation);
    }
  }
  return holders;
}

}  // namespace poolkv::owner
