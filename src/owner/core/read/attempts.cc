#include "owner/core/read/attempts.h"

#include <algorithm>

namespace poolkv::owner {

namespace {

constexpr Duration kLongWait = kWaitsForASource.back();
constexpr Duration kWaitAtLastResort = 1s;
// To leave a source that has begun wastes what it has sent.
constexpr Duration kLeastPatience = 25ms;

}  // namespace

RankedSources rank_sources(const protocol::Sources& named, const protocol::Holders& holders,
                           absl::FunctionRef<Duration(Incarnation)> delay_of) {
  RankedSources sources;
  bool spares_holders = false;
  for (const Incarnation owner : named) {
    if (owner != Incarnation{}) {
      sources.push_back({owner, /*is_named=*/true});
      spares_holders |= !protocol::names(holders, owner);
    }
  }
  for (const Incarnation owner : protocol::named(holders)) {
    sources.push_back({owner});
  }
  std::ranges::stable_sort(sources, {}, [&](const RankedSource& source) {
    return std::pair(spares_holders && !source.is_named, delay_of(source.owner));
  });
  return sources;
}

void Attempts::add(transfer::Peer source, bool is_relay, Duration delay, protocol::ZoneId zone) {
  const auto is_same = [&](const Source& known) {
    return known.peer.incarnation == source.incarnation;
  };
  if (std::ranges::any_of(sources_, is_same)) {
    return;
  }
  const bool is_second = sources_.size() > 1 && clash(sources_[0].zone, sources_[1].zone, {}) &&
                         zone != sources_[0].zone;
  sources_.insert(is_second ? sources_.begin() + 1 : sources_.end(),
                  {std::move(source), is_relay, delay, zone});
}

std::optional<Duration> Attempts::hedge() const {
  // Relays are used when many want one value at once, and then all of them are short of cores.
  const bool is_hedged = wait() < kLeastPatience && !sources_.front().is_relay;
  return is_hedged ? std::optional(wait()) : std::nullopt;
}

Duration Attempts::patience() const {
  return std::max(wait(), kLeastPatience);
}

Duration Attempts::patience_if_busy() const {
  return sources_.front().is_relay ? kLongWait : Duration{};
}

void Attempts::slow_down() {
  silences_ = kWaitsForASource.size() - 1;
}

void Attempts::on_silence() {
  if (wait() >= kLongWait) {
    on_refusal();
  } else {
    std::swap(sources_[0], sources_[1]);
    ++silences_;
  }
}

Duration Attempts::wait() const {
  return sources_.size() > 1 ? wait_for_a_source(silences_, sources_[1].delay - sources_[0].delay)
                             : kWaitAtLastResort;
}

}  // namespace poolkv::owner
