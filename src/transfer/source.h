// A receiver's links to one other owner, and what they say of its health.
#pragma once

#include "transfer/pull_link.h"

namespace poolkv::transfer {

using PullLinks = std::vector<std::shared_ptr<PullLink>>;

// Not thread-safe.
class Source {
 public:
  explicit Source(Peer peer) : peer_(std::move(peer)) {}

  const Peer& peer() const { return peer_; }

  // A lane's first link is kept for long. The others are its stripes.
  PullLinks& lane(Urgency urgency) { return lanes_[raw(urgency)]; }
  void remove(const PullLink& link);
  bool has_links() const;
  size_t stripes() const;

  // The link that would bring a piece soonest. The lane must have one.
  const std::shared_ptr<PullLink>& least_loaded(Urgency urgency);

  // Whether to send a ping now, for a pull that has waited since `since`.
  bool should_ping(Time since, Duration patience, Time now);
  // Looks for other reasons why the ping has had no answer, before it counts the wait as silence.
  void measure_silence(Time now);
  // As last measured. It outlasts the pulls, so that the next ones need not find it out again.
  bool has_exhausted(Duration patience) const;

  // Wakes the links with a deadline past, and retires those that have long been idle.
  void sweep(Time now);

  Time last_note{};

 private:
  Time last_heard() const;
  bool awaits_pong() const { return pinged_at_ > last_heard(); }

  const Peer peer_;
  std::array<PullLinks, kLanes> lanes_;
  Time pinged_at_{};
  Duration silence_{};
};

}  // namespace poolkv::transfer
