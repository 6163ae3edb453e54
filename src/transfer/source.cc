#include "transfer/source.h"

#include <algorithm>
#include <ranges>

namespace poolkv::transfer {
namespace {

constexpr Duration kKeepFirstLinks = 10min;
constexpr Duration kKeepStripes = 30s;

// A pull waits this part of its patience before the ping, and the rest for the answer.
constexpr int kPartBeforePing = 5;

}  // namespace

void Source::remove(const PullLink& link) {
  for (PullLinks& links : lanes_) {
    std::erase_if(links, [&](const auto& kept) { return kept.get() == &link; });
  }
  pinged_at_ = {};  // The ping may have gone with it.
}

bool Source::has_links() const {
  return !std::ranges::all_of(lanes_, &PullLinks::empty);
}

size_t Source::stripes() const {
  size_t count = 0;
  for (const PullLinks& links : lanes_) {
    count += std::max<size_t>(links.size(), 1) - 1;
  }
  return count;
}

const std::shared_ptr<PullLink>& Source::least_loaded(Urgency urgency) {
  return *std::ranges::min_element(lane(urgency), {}, [](const auto& link) {
    const bool is_connecting = link->last_heard() == Time();
    return std::pair(is_connecting, link->bytes_awaited());
  });
}

bool Source::should_ping(Time since, Duration patience, Time now) {
  if (awaits_pong() || now - std::max(since, last_heard()) < patience / kPartBeforePing) {
    return false;
  }
  pinged_at_ = now;
  silence_ = {};
  return true;
}

void Source::measure_silence(Time now) {
  if (!awaits_pong()) {
    return;
  }
  Duration round_trip{};
  for (const auto& link : std::views::join(lanes_)) {
    if (link->is_behind()) {
      return;
    }
    round_trip = std::max(round_trip, link->round_trip());
  }
  silence_ = now - pinged_at_ - round_trip;
}

bool Source::has_exhausted(Duration patience) const {
  return silence_ > patience - patience / kPartBeforePing && awaits_pong();
}

void Source::sweep(Time now) {
  for (PullLinks& links : lanes_) {
    for (const auto& link : links) {
      link->wake_if_due(now);
    }
    while (!links.empty() && links.back()->bytes_awaited() == 0 &&
           now - links.back()->last_used() > (links.size() > 1 ? kKeepStripes : kKeepFirstLinks)) {
      links.back()->retire();
      links.pop_back();
    }
  }
}

Time Source::last_heard() const {
  Time latest{};
  for (const auto& link : std::views::join(lanes_)) {
    latest = std::max(latest, link->last_heard());
  }
  return latest;
}

}  // namespace poolkv::transfer
