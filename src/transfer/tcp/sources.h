// Every source that a receiver has links to. Links are opened when first needed or warmed.
#pragma once

#include "transfer/tcp/source.h"

namespace poolkv::transfer {

// Not thread-safe. A new link dials when it is first flushed.
class Sources {
 public:
  Sources(Context& context, PullLink::Listener& listener)
      : context_(context), listener_(listener) {}

  Source* find(Incarnation owner);  // Null if it has no links.
  std::shared_ptr<Source> with_lane(const Peer& peer, Urgency lane);
  // A link that awaits less than `full`, if there is one. If not, it may add a stripe to
  // `to_flush`.
  std::shared_ptr<PullLink> choose_link(Source& source, Urgency lane, uint64_t full,
                                        PullLinks& to_flush);
  // Opens the links that were lacking, and a few to spare, as far as the source's use is worth
  // them.
  void restock(Source& source, Urgency lane, PullLinks& to_flush);
  void sweep(Time now);

 private:
  std::shared_ptr<PullLink> add_link(Source& source, Urgency lane);

  Context& context_;
  PullLink::Listener& listener_;
  absl::flat_hash_map<Incarnation, std::shared_ptr<Source>> sources_;
  size_t stripes_ = 0;
};

}  // namespace poolkv::transfer
