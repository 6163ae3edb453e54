#include "owner/core/write/write_window.h"

namespace poolkv::owner {

namespace {

constexpr uint64_t kPoolShare = 32;  // As a divisor.
// More than this only lengthens the queues on the links.
constexpr uint64_t kLargestWindow = 128 * kMiB;

}  // namespace

void WriteWindow::enter(Time deadline, Done done) {
  if (line_.empty() && !is_full()) {
    done(true);
    return;
  }
  Waiter& waiter = line_.emplace_back(Waiter{std::move(done)});
  waiter.deadline =
      context_.alarms.set(deadline, [&waiter] { std::exchange(waiter.done, {})(false); });
}

WriteWindow::Share WriteWindow::take(uint32_t size) {
  // Not by its bare size, or a flood of tiny values would fill whole pools with puts that then wait
  // for each other.
  const uint64_t bytes = charge_for(size);
  taken_ += bytes;
  return {this, bytes};
}

void WriteWindow::poll() {
  while (!line_.empty() && (!line_.front().done || !is_full())) {
    const Done done = std::move(line_.front().done);
    line_.pop_front();
    if (done) {
      done(true);
    }
  }
}

bool WriteWindow::is_full() const {
  return taken_ > std::min(context_.identity.pool_bytes / kPoolShare, kLargestWindow);
}

}  // namespace poolkv::owner
