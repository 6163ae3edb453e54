// Where the pool lies in this process, for a device that reads views and writes slots by itself.
//
//   MappingWatch watch = client.watch_mappings();
//   ...on a thread of its own:
//   for (auto change = watch.next(24h); !change || *change; change = watch.next(24h)) {
//     if (change) {
//       (*change)->is_added ? register_with_device(**change) : unregister_from_device(**change);
//     }
//   }
#pragma once

#include <poolkv/types.h>

#include <memory>
#include <optional>

namespace poolkv {

namespace client {
class MappingFollower;
}

// One segment of a pool, of up to 1 GiB. It is mapped twice, and no value straddles two segments.
struct MappingChange {
  // If not, it is removed: its owner or the Client has gone, and so has its last view or slot.
  bool is_added = false;
  ByteSpan for_views;  // Mapped read-only.
  ByteSpan for_slots;
};

// Tells of the segments that are there, and then of each that comes or goes. No call of the client
// waits for it, so a view may lie in a segment that it has yet to tell of.
//
// A segment that it has told of stays mapped until the call of `next` after the one that told of
// its removal, or until the watch is destroyed. So there is time to unregister it, and its
// addresses cannot be reused before that. Keep calling `next`, or a dead owner's pool is not freed.
//
// For one thread at a time. It may outlive its Client, and does not keep the connection open.
class POOLKV_API MappingWatch {
 public:
  MappingWatch(MappingWatch&&) noexcept = default;
  MappingWatch& operator=(MappingWatch&&) noexcept = default;

  // Empty once the connection has closed and every segment has been removed. kRetry if nothing
  // changed in time.
  Result<std::optional<MappingChange>> next(Timeout timeout = kDefaultTimeout);

 private:
  friend class Client;
  explicit MappingWatch(std::shared_ptr<client::MappingFollower> follower)
      : follower_(std::move(follower)) {}

  std::shared_ptr<client::MappingFollower> follower_;
};

}  // namespace poolkv
