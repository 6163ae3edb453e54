#pragma once

#include "protocol/usage.h"

namespace poolkv::owner {

// The hits and misses of this host's workers, for each namespace.
class NamespaceReads {
 public:
  protocol::NamespaceReads& of(protocol::NamespaceId id) {
    while (all_.size() <= raw(id)) {
      all_.push_back({static_cast<protocol::NamespaceId>(all_.size())});
    }
    return all_[raw(id)];
  }

  const std::vector<protocol::NamespaceReads>& all() const { return all_; }

  void on_changed(const protocol::Namespace& space) {
    if (protocol::NamespaceReads& reads = of(space.id); reads.removals != space.removals) {
      reads = {space.id, space.removals};
    }
  }

  // Many namespaces take turns, so that a heartbeat stays small.
  std::vector<protocol::NamespaceReads> for_next_heartbeat() {
    constexpr size_t kMostInAHeartbeat = 32;
    std::vector<protocol::NamespaceReads> some;
    for (size_t seen = 0; seen < all_.size() && some.size() < kMostInAHeartbeat; ++seen) {
      const protocol::NamespaceReads& reads = all_[turn_++ % all_.size()];
      if (reads.hits + reads.misses > 0) {
        some.push_back(reads);
      }
    }
    return some;
  }

 private:
  std::vector<protocol::NamespaceReads> all_{1};
  size_t turn_ = 0;
};

}  // namespace poolkv::owner
