#pragma once

#include "base/spinning_mutex.h"
#include "protocol/control.h"

namespace poolkv::master {

// What the consensus thread would answer to a check-in that brings no news and needs none. A link
// thread sends it along with the renewals, so it costs no frame, and is late only if they are.
class UsualCheckInReply {
 public:
  void set(protocol::CheckInReply reply) {
    const std::lock_guard lock(mutex_);
    reply_ = std::move(reply);
  }

  // A link's first answer is never this one, since it may have to wait for a replica to stop.
  std::optional<protocol::CheckInReply> answer(const protocol::CheckIn& check_in) const {
    const std::lock_guard lock(mutex_);
    if (!check_in.is_answered || !check_in.observed_commits.empty() ||
        check_in.fleet != reply_.fleet || check_in.known_version < reply_.version) {
      return std::nullopt;
    }
    protocol::CheckInReply reply = reply_;
    reply.asked = check_in.sent;
    return reply;
  }

 private:
  mutable SpinningMutex mutex_;
  protocol::CheckInReply reply_;
};

}  // namespace poolkv::master
