#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "owner/space/space.h"

namespace poolkv::owner {

// Shares out the room that fetches can take with no eviction, among values that only pass through
// the pool. A read claims it before it asks for the grant, and holds the claim until it fetches.
class ReadyRoom {
 private:
  struct Release {
    Digest key;
    void operator()(ReadyRoom* room) const { room->release(key); }
  };

 public:
  using Claim = std::unique_ptr<ReadyRoom, Release>;

  explicit ReadyRoom(const Space& space) : space_(space) {}

  // Empty if too little is left. Reads of one key share a fetch, and so its room.
  [[nodiscard]] Claim claim(const Digest& key, uint32_t size) {
    const uint32_t footprint = space_.footprint(size);
    if (!claimed_.contains(key)) {
      if (!space_.has_ready_room(footprint, bytes_)) {
        return {};
      }
      claimed_[key].footprint = footprint;
      bytes_ += footprint;
    }
    ++claimed_[key].reads;
    return {this, Release{key}};
  }

 private:
  struct Claimed {
    uint32_t footprint = 0;
    size_t reads = 0;
  };

  void release(const Digest& key) {
    if (const auto found = claimed_.find(key); --found->second.reads == 0) {
      bytes_ -= found->second.footprint;
      claimed_.erase(found);
    }
  }

  const Space& space_;
  absl::flat_hash_map<Digest, Claimed> claimed_;
  uint64_t bytes_ = 0;
};

}  // namespace poolkv::owner
