#include "owner/core/reclaim/restart.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

constexpr Duration kTimeToCommit = 1500ms;  // Enough for an election. After it, this is a crash.
// The other owners hear at their next heartbeats, and then finish the puts that they have begun.
constexpr Duration kTimeToSpread = protocol::kRenewalInterval * 3 / 2;
constexpr Duration kTimeToSend = 60ms;    // The longest that frames are held back, and a little.
constexpr Duration kTimeToClose = 400ms;  // A disk that stays open is only in doubt.

}  // namespace

bool Restart::announce() {
  if (tier_.has_fleeting_copies() && enforced(Safeguard::kGuardRestarts)) {
    return false;
  }
  if (is_announced()) {
    return true;
  }
  if (fleet_.is_heir_to_be() &&
      !fleet_.is_told_to_stop()) {  // It has nothing to tell, or to resign.
    stage_ = Stage::kResigned;
    until_ = context_.now;
    return true;
  }
  if (fleet_.find(context_.self) == nullptr || fleet_.kept_pool() == protocol::PoolId{} ||
      !fleet_.is_pool_kept() || fleet_.is_told_to_stop()) {
    return false;
  }
  stage_ = Stage::kAnnounced;
  until_ = context_.now + kTimeToCommit;
  fleet_.want_news();
  return true;
}

void Restart::call_off() {
  if (std::exchange(stage_, Stage::kServing) == Stage::kResigned) {
    disk_.reopen();
  }
}

void Restart::step() {
  if (!fleet_.is_pool_known()) {
    return;
  }
  if (stage_ == Stage::kAnnounced && !fleet_.is_present(context_.self)) {
    stage_ = Stage::kCommitted;
    until_ = context_.now + kTimeToSpread;
  }
  if (is_announced() && stage_ != Stage::kResigned && context_.now >= until_) {
    stage_ = Stage::kResigned;
    until_ = context_.now + kTimeToSend;
    fleet_.resign();
    disk_.close();
  }
}

bool Restart::may_stop(Time now) const {
  return stage_ == Stage::kResigned && now >= until_ + (disk_.is_closing() ? kTimeToClose : 0s);
}

}  // namespace poolkv::owner
