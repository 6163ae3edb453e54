#include "owner/core/write/write_window.h"

namespace poolkv::owner {

namespace {

constexpr uint64_t kPoolShare = 32;  // As a divisor.
// More than this only lengthens the queues on the links.
constexpr uint64_t kLargestWindow = 128 * kMiB;

}  // namespace

void WriteWindow::enter(const Deadline& deadline, uint32_t largest, Done done) {
  if (line_.empty() && charge_for(largest) < least_held_back()) {
    done(true);
    return;
  }
  const auto waiter = line_.insert(line_.end(), {charge_for(largest), std::move(done)});
  waiter->deadline = context_.alarms.set(deadline, [this, waiter] {
    const Done refuse = std::move(waiter->done);
    line_.erase(waiter);
    refuse(false);
  });
}

WriteWindow::Share WriteWindow::take(uint32_t size) {
  // Not by its bare size, or a flood of tiny values would fill whole pools with puts that then wait
  // for each other.
  const uint64_t bytes = charge_for(size);
  taken_ += bytes;
  return {this, bytes, /*is_waiting=*/false};
}

WriteWindow::Share WriteWindow::take_while_waiting(uint32_t size) {
  const uint64_t bytes = charge_for(size);
  waiting_for_room_[bytes] += bytes;
  return {this, bytes, /*is_waiting=*/true};
}

void WriteWindow::give_back(uint64_t bytes, bool is_waiting) {
  if (!is_waiting) {
    taken_ -= bytes;
  } else if ((waiting_for_room_.at(bytes) -= bytes) == 0) {
    waiting_for_room_.erase(bytes);
  }
}

void WriteWindow::poll() {
  uint64_t least = least_held_back();
  for (auto waiter = line_.begin(); waiter != line_.end() && least > charge_for(0);) {
    if (waiter->charge >= least) {
      ++waiter;
      continue;
    }
    const Done done = std::move(waiter->done);
    waiter = line_.erase(waiter);
    done(true);
    least = least_held_back();
  }
}

uint64_t WriteWindow::least_held_back() const {
  const uint64_t limit = std::min(context_.identity.pool_bytes / kPoolShare, kLargestWindow);
  uint64_t ahead = taken_;
  if (ahead > limit || is_shut()) {
    return 0;
  }
  for (const auto& [charge, bytes] : waiting_for_room_) {
    if ((ahead += bytes) > limit) {
      return charge;
    }
  }
  return UINT64_MAX;
}

}  // namespace poolkv::owner
