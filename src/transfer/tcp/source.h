// A receiver's links to one other owner, and what they say of its health.
#pragma once

#include <ranges>

#include "transfer/tcp/pull_link.h"

namespace poolkv::transfer {

// How often a source with pulls under way is measured.
inline constexpr Duration kTickInterval = 4ms;

using PullLinks = std::vector<std::shared_ptr<PullLink>>;

// Not thread-safe.
class Source {
 public:
  Source(Peer peer, std::shared_ptr<Paths> paths)
      : paths(std::move(paths)), peer_(std::move(peer)) {}

  const Peer& peer() const { return peer_; }

  // A lane's first link is kept for long, as is one on each of its standing paths. The others are
  // its stripes.
  PullLinks& lane(Urgency urgency) { return lanes_[raw(urgency)]; }
  auto links() const { return std::views::join(lanes_); }  // The parting ones too.
  // Takes an old link out of its lane. It ends once the pulls and notes that it has are through.
  void part_with(const std::shared_ptr<PullLink>& link, Time now);
  // Whether notes may have gone missing with this link, which has closed.
  bool had_notes_on(const PullLink& link, Time now) const;
  size_t links_on(const Path& path, Urgency urgency) const;  // The lent ones too.
  // Of two links that are otherwise as good, the lower goes first. Standing paths take turns.
  size_t turn_of(const PullLink& link) const;
  void remove(const PullLink& link);
  bool has_links() const;
  size_t stripes() const;
  Time last_heard() const;
  bool is_receiver_behind() const;

  // Whether to send a ping now, for a pull that has waited since `since`.
  bool should_ping(Time since, Duration patience, Time now);
  // Takes stock, given what all of the `sources` in use have brought since the start.
  void measure(uint64_t bytes_from_all, size_t sources, Time now);
  // As last measured. Silence outlasts the pulls, so that the next ones need not find it out again.
  bool is_silent(Duration patience) const;
  bool is_slow(Duration patience) const { return trickled_ > patience; }

  // Wakes the links with a deadline past, and retires those that are clogged, long idle, or have
  // parted more than a transfer's `lease` ago.
  void sweep(Time now, Duration lease);

  void note_asked(uint64_t bytes);

  std::shared_ptr<Paths> paths;
  size_t standing = 1;       // How many of a lane's paths, in its own order, always have a link.
  PullLinks lent;            // They are in no lane meanwhile.
  size_t links_lacking = 0;  // When some were last set aside.
  uint64_t bytes_asked_lately = 0;  // Each sweep forgets a part.

 private:
  // When the source was last seen to keep up, and the counts of bytes then.
  struct Mark {
    uint64_t bytes = 0;
    uint64_t bytes_from_all = 0;
  };

  PullLinks& parting() { return lanes_.back(); }
  size_t bring_standing_to_front(Urgency urgency);
  void measure_silence(Duration counted);
  void measure_pace(uint64_t bytes_from_all, size_t sources, Duration counted);
  bool awaits_pong() const { return pinged_at_ > last_heard(); }

  const Peer peer_;
  std::array<PullLinks, kLanes + 1> lanes_;  // The last has the links that are parting.
  uint64_t bytes_asked_ = 0;
  Time pinged_at_{};
  Time measured_at_{};
  Duration silence_{};
  Duration round_trip_{};
  std::optional<Mark> kept_up_;
  Duration trickled_{};
};

}  // namespace poolkv::transfer
