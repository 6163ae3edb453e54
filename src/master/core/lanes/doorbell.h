#pragma once

#include "base/spinning_mutex.h"
#include "master/core/frontend/signal.h"
#include "master/core/lanes/notices.h"

namespace poolkv::master {

// How other threads reach one link thread. It tells in which lanes there are notices, and has the
// **mail**: all messages for its links that come from no shard's leader.
class Doorbell {
 public:
  // For any thread.

  void add(GroupId shard) {
    const std::lock_guard lock(mutex_);
    shards_.push_back(shard);
    has_shards_ = true;
  }
  // A crowded thread is about to look in any case.
  void ring(Urgency urgency) {
    if (cannot_wait(urgency, is_crowded_)) {
      signal_.raise();
    }
  }
  void mail(LinkId link, Format format, const protocol::FromMaster& message, Urgency urgency) {
    const std::lock_guard lock(mutex_);
    mail_.add(link, format, message, urgency);
    has_mail_ = true;
    ring(urgency);
  }
  bool is_crowded() const { return is_crowded_; }
  Signal& signal() { return signal_; }

  // For the link thread.

  // Swaps the list for `shards`, which is empty.
  void take(std::vector<GroupId>& shards) {
    signal_.take();
    if (has_shards_) {
      const std::lock_guard lock(mutex_);
      shards.swap(shards_);
      has_shards_ = false;
    }
  }
  bool has_mail() const { return has_mail_; }
  void take_mail(Notices& mail) {
    const std::lock_guard lock(mutex_);
    mail_.move_to(mail);
    has_mail_ = false;
  }
  void set_crowded(bool is_crowded) { is_crowded_ = is_crowded; }

 private:
  Signal signal_;
  alignas(64) std::atomic<bool> has_mail_ = false;
  std::atomic<bool> is_crowded_ = false;
  alignas(64) SpinningMutex mutex_;
  std::atomic<bool> has_shards_ = false;
  std::vector<GroupId> shards_;
  Notices mail_;
};

// How any thread sends on one link. What comes after the link has gone down is dropped.
struct Address {
  Doorbell* doorbell = nullptr;
  LinkId link{};
  Format format{};

  void send(const protocol::FromMaster& message, Urgency urgency = Urgency::kNow) const {
    doorbell->mail(link, format, message, urgency);
  }
};

}  // namespace poolkv::master
