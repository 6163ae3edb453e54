#pragma once

#include <deque>
#include <functional>

#include "consensus/peers.h"

namespace poolkv::consensus {

// A commit needs only a quorum, and every other follower that is told at once costs two frames and
// a sync. So appends for the others are held until the next beat, while commits come in time.
class Thrift {
 public:
  explicit Thrift(Peers& peers) : peers_(peers) {}

  // Whether a commit would be quick without `follower`, one of those that are `keeping_up`.
  bool can_spare(MasterId follower, MasterId self, std::vector<MasterId> keeping_up, size_t voters,
                 Time now) const;

  void hold(GroupId group, RaftMessage append, Time now);
  void release();

  // Gives thrift up for a while if a commit is late. Returns when to look again.
  Time review(const std::function<bool(GroupId, LogIndex)>& is_committed, Time now);

 private:
  struct Awaited {
    GroupId group{};
    LogIndex index{};
    Time due;
  };

  Peers& peers_;
  std::vector<std::pair<MasterId, Message>> held_;
  std::deque<Awaited> awaited_;
  size_t failures_ = 0;  // Each makes the leaders rely on other followers.
  Time resumes_;
};

}  // namespace poolkv::consensus
