#include "transfer/tcp/source.h"

#include <algorithm>
#include <ranges>

namespace poolkv::transfer {
namespace {

constexpr Duration kKeepFirstLinks = 10min;
constexpr Duration kKeepStripes = 30s;
constexpr uint64_t kSweepsRemembered = 32;

// A note that is older than this when its link fails has arrived, or no longer matters.
constexpr Duration kNoteLifetime = 10s;

// A pull waits this part of its patience before the ping, and the rest for the answer.
constexpr int kPartBeforePing = 5;

// A source that needs a pull's whole patience to send this much is as good as silent.
constexpr uint64_t kLeastPace = 256 * kKiB;

// Long enough that a link is still warm for most of its requests.
constexpr uint64_t kBytesOfATurn = 4 * kMiB;

}  // namespace

size_t Source::links_on(const Path& path, Urgency urgency) const {
  const auto is_there = [&](const auto& link) {
    return &link->path() == &path && link->lane() == urgency;
  };
  return std::ranges::count_if(lanes_[raw(urgency)], is_there) +
         std::ranges::count_if(lent, is_there);
}

size_t Source::turn_of(const PullLink& link) const {
  const size_t place = paths->place_of(link.path(), raw(link.lane()));
  return place < standing ? (place + bytes_asked_ / kBytesOfATurn) % standing : place;
}

void Source::note_asked(uint64_t bytes) {
  bytes_asked_ += bytes;
  bytes_asked_lately += bytes;
}

void Source::remove(const PullLink& link) {
  for (PullLinks& links : lanes_) {
    std::erase_if(links, [&](const auto& kept) { return kept.get() == &link; });
  }
  pinged_at_ = {};  // The ping may have gone with it.
}

void Source::part_with(const std::shared_ptr<PullLink>& link, Time now) {
  link->parted_at = now;
  parting().push_back(link);
  std::erase(lane(link->lane()), link);
}

bool Source::had_notes_on(const PullLink& link, Time now) const {
  return now - link.last_note < kNoteLifetime &&
         std::ranges::count(links(), &link, &std::shared_ptr<PullLink>::get) > 0;
}

bool Source::has_links() const {
  return !lent.empty() || !std::ranges::all_of(lanes_, &PullLinks::empty);
}

size_t Source::stripes() const {
  size_t count = lent.size();
  for (const PullLinks& links : lanes_) {
    count += std::max<size_t>(links.size(), 1) - 1;
  }
  return count;
}

bool Source::should_ping(Time since, Duration patience, Time now) {
  if (awaits_pong() || now - std::max(since, last_heard()) < patience / kPartBeforePing) {
    return false;
  }
  pinged_at_ = now;
  silence_ = {};
  round_trip_ = {};
  return true;
}

void Source::measure(uint64_t bytes_from_all, size_t sources, Time now) {
  // Time in which the receiver was behind counts against no source: a ping may not even have left.
  const Duration interval = std::min(now - std::exchange(measured_at_, now), 2 * kTickInterval);
  const Duration counted = is_receiver_behind() ? Duration{} : interval;
  measure_silence(counted);
  measure_pace(bytes_from_all, sources, counted);
}

bool Source::is_silent(Duration patience) const {
  return silence_ - round_trip_ > patience - patience / kPartBeforePing && awaits_pong();
}

void Source::sweep(Time now, Duration lease) {
  bytes_asked_lately -= bytes_asked_lately / kSweepsRemembered;
  for (const auto& link : lent) {
    link->wake_if_due(now);
  }
  for (const auto& link : links()) {
    link->wake_if_due(now);
    link->retire_if_clogged();
  }
  std::erase_if(parting(), [&](const auto& link) {
    const bool is_through = link->bytes_awaited() == 0 && now - link->parted_at > lease;
    if (is_through) {
      link->retire();
    }
    return is_through;
  });
  for (size_t lane = 0; lane < kLanes; ++lane) {
    PullLinks& links = lanes_[lane];
    const size_t kept = bring_standing_to_front(static_cast<Urgency>(lane));
    while (!links.empty() && links.back()->bytes_awaited() == 0 &&
           (links.size() > kept ? now - links.back()->last_used() > kKeepStripes
                                : now - links.front()->last_used() > kKeepFirstLinks)) {
      links.back()->retire();
      links.pop_back();
    }
  }
}

// Gives how many links are kept for long.
size_t Source::bring_standing_to_front(Urgency urgency) {
  PullLinks& links = lane(urgency);
  auto next = links.begin();
  for (size_t place = 0; place < standing && paths->all().size() > 1; ++place) {
    const Path& path = paths->at_place(place, raw(urgency));
    const auto found = std::find_if(next, links.end(), [&](const auto& link) {
      return &link->path() == &path && !path.is_down() && !link->is_connecting();
    });
    if (found != links.end()) {
      std::rotate(next++, found, found + 1);
    }
  }
  return std::max<size_t>(next - links.begin(), 1);
}

void Source::measure_silence(Duration counted) {
  if (!awaits_pong()) {
    return;
  }
  silence_ += counted;
  for (const auto& link : std::views::join(lanes_)) {
    round_trip_ = std::max(round_trip_, link->round_trip());
  }
}

// Only time within a chunk counts: between chunks, the source may be waiting for bytes itself.
void Source::measure_pace(uint64_t bytes_from_all, size_t sources, Duration counted) {
  uint64_t bytes = 0;
  bool is_within_chunk = false;
  for (const auto& link : std::views::join(lanes_)) {
    bytes += link->bytes_received();
    is_within_chunk |= link->is_within_chunk();
  }
  const Mark mark = kept_up_.value_or(Mark{bytes, bytes_from_all});
  const uint64_t brought = bytes - mark.bytes;
  const uint64_t brought_by_all = bytes_from_all - mark.bytes_from_all;
  // Many sources that fill our own link get little through each, and none is to blame.
  const bool has_its_share =
      brought_by_all >= kLeastPace && brought * sources * 4 >= brought_by_all;
  if (!is_within_chunk || brought >= kLeastPace || has_its_share) {
    kept_up_.reset();
    trickled_ = {};
  } else {
    trickled_ += kept_up_ ? counted : Duration{};
    kept_up_ = mark;
  }
}

bool Source::is_receiver_behind() const {
  return std::ranges::any_of(std::views::join(lanes_), &Link::is_behind);
}

Time Source::last_heard() const {
  Time latest{};
  for (const auto& link : std::views::join(lanes_)) {
    latest = std::max(latest, link->last_heard());
  }
  return latest;
}

}  // namespace poolkv::transfer
