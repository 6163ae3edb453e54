// Every source that a receiver has links to. Links are opened when first needed or warmed.
#pragma once

#include "transfer/tcp/source.h"

namespace poolkv::transfer {

// How much is under way by a link's path and card, in steps that are worth another link's wake-ups.
uint64_t crowd_on(const Path& path);
void add_load(Path& path, int64_t bytes);

// Not thread-safe. A new link dials when it is first flushed.
class Sources {
 public:
  Sources(Context& context, PullLink::Listener& listener)
      : context_(context), listener_(listener) {}

  Source* find(Incarnation owner);  // Null if it has no links.
  // The lane's first link is on a path that is up, if any is.
  std::shared_ptr<Source> with_lane(const Peer& peer, Urgency lane);
  // A link that awaits less than `full`, if there is one. If not, it may add a stripe to
  // `to_flush`.
  std::shared_ptr<PullLink> choose_link(Source& source, Urgency lane, uint64_t full,
                                        PullLinks& to_flush);
  // Opens the links that were lacking, and a few to spare, as far as the source's use is worth
  // them.
  void restock(Source& source, Urgency lane, PullLinks& to_flush);
  // How many links a lane's work should be spread over.
  size_t width(const Source& source, Urgency lane) const;
  // Finds out at once what else has failed with this link's path.
  void test_around(const PullLink& failed, Source& source, PullLinks& to_flush);
  void sweep(Time now, PullLinks& to_flush);

 private:
  std::shared_ptr<PullLink> add_link(Source& source, Urgency lane, Path& path);
  void add_stripe(Source& source, Urgency lane, PullLinks& to_flush);
  void renew_links(Source& source, Urgency lane, Time now, size_t& dials, PullLinks& to_flush);
  void tend_paths(Source& source, Urgency lane, Time now, size_t& dials, PullLinks& to_flush);
  void test_cards(const Source& source, Time now, PullLinks& to_flush);

  Context& context_;
  PullLink::Listener& listener_;
  absl::flat_hash_map<Incarnation, std::shared_ptr<Source>> sources_;
  size_t stripes_ = 0;
};

}  // namespace poolkv::transfer
