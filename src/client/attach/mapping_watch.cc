#include <poolkv/client.h>

#include "client/attach/connection.h"
#include "client/errors.h"

namespace poolkv {
namespace client {

class MappingFollower {
 public:
  explicit MappingFollower(std::shared_ptr<MappedSegments> mapped) : mapped_(std::move(mapped)) {}

  Result<std::optional<MappingChange>> next(Deadline deadline) {
    last_told_.reset();
    std::optional<MappedSegments::Difference> difference;
    const auto await = [&](Duration longest) {
      return (difference = mapped_->await_difference(known_, longest)).has_value();
    };
    if (!deadline.wait(await)) {
      return Error{ErrorCode::kRetry, "the pool's mappings have not changed; ask again"};
    }
    last_told_ = difference->segment;
    if (!last_told_) {
      return std::optional<MappingChange>();
    }
    if (difference->is_added) {
      known_.push_back(last_told_);
    } else {
      std::erase(known_, last_told_);
    }
    return std::optional(MappingChange{difference->is_added, last_told_->readable.bytes(),
                                       last_told_->writable.bytes()});
  }

 private:
  const std::shared_ptr<MappedSegments> mapped_;
  // Both keep their segments mapped.
  std::vector<SharedSegment> known_;
  SharedSegment last_told_;
};

}  // namespace client

MappingWatch Client::watch_mappings() {
  // The connection's guard, so that a watch that a forked child makes is inherited too.
  return MappingWatch({new client::MappingFollower(connection_->mapped_segments()),
                       client::UnlessInherited{connection_->fork_guard()}});
}

Result<std::optional<MappingChange>> MappingWatch::next(Timeout timeout) {
  if (!follower_) {
    return std::optional<MappingChange>();
  }
  if (!std::get_deleter<client::UnlessInherited>(follower_)->fork_guard.is_this_process()) {
    return client::inherited_error();
  }
  return follower_->next(client::Deadline(timeout));
}

}  // namespace poolkv
