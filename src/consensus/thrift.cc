#include "consensus/thrift.h"

#include <algorithm>

namespace poolkv::consensus {
namespace {

constexpr Duration kLateAfter = 4ms;
constexpr Duration kPauseAfterFailure = 500ms;

}  // namespace

bool Thrift::can_spare(MasterId follower, MasterId self, std::vector<MasterId> keeping_up,
                       size_t voters, Time now) const {
  // Each master relies on those after it in a ring, so that none is relied on by all.
  std::ranges::sort(keeping_up, {}, [&](MasterId master) { return raw(master) - raw(self); });
  const size_t place = std::ranges::find(keeping_up, follower) - keeping_up.begin();
  return now >= resumes_ && place < keeping_up.size() &&
         (place + failures_) % keeping_up.size() >= voters / 2;
}

void Thrift::hold(GroupId group, RaftMessage append, Time now) {
  awaited_.push_back({group, append.entries.back().id.index, now + kLateAfter});
  const MasterId to = append.to;
  held_.emplace_back(to, Message{group, std::move(append)});
}

void Thrift::release() {
  for (const auto& [to, message] : held_) {
    peers_.send(to, message);
  }
  held_.clear();
}

Time Thrift::review(const std::function<bool(GroupId, LogIndex)>& is_committed, Time now) {
  while (!awaited_.empty() && is_committed(awaited_.front().group, awaited_.front().index)) {
    awaited_.pop_front();
  }
  if (!awaited_.empty() && now >= awaited_.front().due) {
    release();
    awaited_.clear();
    ++failures_;
    resumes_ = now + kPauseAfterFailure;
  }
  return awaited_.empty() ? Time::max() : awaited_.front().due;
}

}  // namespace poolkv::consensus
