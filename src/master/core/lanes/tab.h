#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/codec.h"
#include "protocol/shard.h"

namespace poolkv::master {

template <class T, class... Types>
inline constexpr bool kIsOneOf = (std::is_same_v<T, Types> || ...);

// What each owner has sent for a shard's log, while that is behind. No request of an epoch may be
// dropped, so this is what bounds the shard's proposals: an owner that sends far more than its
// windows allow loses its link, and can begin a new epoch once the log has caught up.
//
// The tab is torn up when all that came before it has been proposed. So what is on it still waits,
// and an owner has at most two tabs' worth in line.
class Tab {
 public:
  // All requests that came before `proposed_through` are on their way into the log. False if this
  // one is too much.
  [[nodiscard]] bool add(const protocol::ShardRequest& request, Time proposed_through, Time now) {
    if (proposed_through > now - kUsualLag || !std::visit(is_for_the_log, request.body)) {
      return true;
    }
    if (proposed_through >= opened_) {
      opened_ = now;
      bytes_.clear();
    }
    return (bytes_[request.owner] += encoded_size(request)) <= kMostBytes;
  }

  static constexpr size_t kMostBytes = 8 * kMiB;  // Over a hundred windows of puts.

 private:
  static constexpr Duration kUsualLag = 100ms;

  // The others take no room for long, and an owner goes on sending them while the log stands.
  static constexpr auto is_for_the_log = []<class Body>(const Body& /*body*/) {
    using namespace protocol;
    return kIsOneOf<Body, Put, PutRun, Delete, Adopt, Disown, Pin, Abort, Evict, EvictRun, Reclaim,
                    RowReport, NoteMark>;
  };

  Time opened_;
  absl::flat_hash_map<Incarnation, size_t> bytes_;
};

}  // namespace poolkv::master
