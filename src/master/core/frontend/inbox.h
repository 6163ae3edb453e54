#pragma once

#include <absl/container/flat_hash_map.h>

#include "master/core/lanes/doorbell.h"

namespace poolkv::master {

// What the link threads pass on to the consensus thread: all that is not about a key or a lease.
// None of it is urgent, so it wakes nobody, and waits for that thread's next poll.
class Inbox {
 public:
  struct LinkUp {
    std::string name;
    Address address;
  };

  struct LinkDown {};

  struct Item {
    LinkId link{};
    std::variant<LinkUp, protocol::ToMaster, LinkDown> body;
    bool is_answered = false;  // By the link thread.
  };

  // A message is dropped if too many wait, in all or of its link: a small one may ask for much
  // work. Owners repeat theirs, and the tool gives up in time.
  void add(Item item) {
    const auto* message = std::get_if<protocol::ToMaster>(&item.body);
    const size_t bytes = message != nullptr ? sizeof item + encoded_size(*message) : 0;
    const std::lock_guard lock(mutex_);
    if (message == nullptr ||
        (++messages_[item.link] <= kMostOfALink && bytes_ + bytes <= kMostBytes)) {
      bytes_ += bytes;
      items_.push_back(std::move(item));
    }
  }

  std::vector<Item> take() {
    const std::lock_guard lock(mutex_);
    bytes_ = 0;
    messages_.clear();
    return std::exchange(items_, {});
  }

 private:
  static constexpr size_t kMostBytes = 16 * kMiB;  // Two seconds of what 2,000 owners say.
  static constexpr size_t kMostOfALink = 256;

  SpinningMutex mutex_;
  std::vector<Item> items_;
  size_t bytes_ = 0;
  absl::flat_hash_map<LinkId, size_t> messages_;
};

}  // namespace poolkv::master
