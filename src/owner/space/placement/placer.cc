#include "owner/space/placement/placer.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <limits>

#include "base/scattered.h"
#include "owner/space/tuning.h"

namespace poolkv::owner {

std::vector<Incarnation> Placer::probes_for(uint64_t bytes, std::span<const Incarnation> live,
                                            Incarnation self) {
  const uint64_t bytes_per_probe = std::min(pool_bytes_ / kPoolPerProbe + 1, kMostBytesPerProbe);
  bytes_since_probe_ += bytes;
  const size_t others = live.size() - (std::ranges::binary_search(live, self) ? 1 : 0);
  const size_t count = std::min({bytes_since_probe_ / bytes_per_probe, kPlacementChoices, others});
  bytes_since_probe_ %= bytes_per_probe;

  // In turn, so that a small fleet is known in full.
  std::vector<Incarnation> probes;
  size_t next =
      std::ranges::upper_bound(live, probed_.empty() ? self : probed_.back().owner) - live.begin();
  while (probes.size() < count) {
    const Incarnation owner = live[next++ % live.size()];
    if (owner != self) {
      const Probed* before = find(owner);
      const Probed probed = before != nullptr ? *before : Probed{owner};
      std::erase_if(probed_, [&](const Probed& each) { return each.owner == owner; });
      probed_.push_back(probed);
      probes.push_back(owner);
    }
  }
  while (probed_.size() > kPlacementChoices) {
    probed_.pop_front();
  }
  return probes;
}

void Placer::on_answer(Incarnation owner, protocol::Room room) {
  if (Probed* probed = find(owner)) {
    probed->appetite = appetite(room);
  }
}

bool Placer::should_hold_locally(uint64_t own_bytes, protocol::Room own_room) const {
  return static_cast<double>(own_bytes) < kMostOwnShare * static_cast<double>(pool_bytes_) ||
         std::ranges::none_of(
             probed_, [&](const Probed& probed) { return probed.appetite > appetite(own_room); });
}

std::optional<Incarnation> Placer::choose(std::span<const Incarnation> live,
                                          const std::function<bool(Incarnation)>& allowed,
                                          const std::function<unsigned(Incarnation)>& drawback) {
  std::optional<Incarnation> best;
  std::pair<unsigned, double> least{UINT_MAX, 0};  // Its drawback, and its lack of appetite.
  const auto consider = [&](Incarnation owner, double appetite) {
    if (!allowed(owner)) {
      return;
    }
    if (const std::pair rank(drawback(owner), -appetite); rank < least) {
      best = owner;
      least = rank;
    }
  };
  for (const Probed& probed : probed_) {
    if (probed.appetite && std::ranges::binary_search(live, probed.owner)) {
      consider(probed.owner, *probed.appetite);
    }
  }
  if (least.first > 0) {
    for (const size_t index : scattered(live.size(), random_.next())) {
      consider(live[index], -std::numeric_limits<double>::infinity());
      if (least.first == 0) {
        break;
      }
    }
  }
  return best;
}

void Placer::note_sent(Incarnation owner, uint64_t bytes) {
  if (Probed* probed = find(owner); probed != nullptr && probed->appetite) {
    *probed->appetite -= static_cast<double>(bytes);
  }
}

uint64_t Placer::run_bytes() const {
  return std::min(pool_bytes_ / kPoolPerAnswer / 4, kRunBytes);
}

double Placer::appetite(protocol::Room room) const {
  const auto most =
      static_cast<double>(std::min(pool_bytes_ / kPoolPerAnswer, kMostBytesPerAnswer));
  const auto surplus = static_cast<double>(room.surplus_bytes);
  const double age = room.victim_age > 0.1 ? std::min<double>(room.victim_age, 10) : 0.1;
  // An owner that is still filling has only young values, which must not count against it.
  return surplus >= most ? most : surplus + kWeightOfAge * most * std::log(age);
}

Placer::Probed* Placer::find(Incarnation owner) {
  const auto found = std::ranges::find(probed_, owner, &Probed::owner);
  return found != probed_.end() ? &*found : nullptr;
}

}  // namespace poolkv::owner
