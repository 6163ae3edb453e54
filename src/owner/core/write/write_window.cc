#include "owner/core/write/write_window.h"

namespace poolkv::owner {

namespace {

constexpr uint64_t kPoolShare = 32;  // As a divisor.
// More than this only lengthens the queues on the links.
constexpr uint64_t kLargestWindow = 128 * kMiB;

// Reads are being slowed if more than one in this many is late. At the knee it is one in six.
constexpr uint64_t kReadsPerLateRead = 4;
// A burst or a stall is over sooner, and is served in full.
constexpr uint32_t kStrainToShed = 800ms / kReviewInterval;

}  // namespace

void WriteWindow::enter(Time deadline, Done done) {
  if (line_.empty() && !is_full()) {
    done(true);
    return;
  }
  if (is_shrunken()) {
    done(false);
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
  while (!line_.empty() && (!line_.front().done || !is_full() || is_shrunken())) {
    const Done done = std::move(line_.front().done);
    line_.pop_front();
    if (done) {
      done(!is_full());
    }
  }
  had_line_ = had_line_ || has_line();
}

// It takes both signs to begin. A line alone is a bulk load, which may as well wait, and late reads
// alone are not the writes' doing. Then the window halves or grows by a part, as TCP's does.
void WriteWindow::review(ReadCounts counts) {
  const bool reads_are_late = counts.late * kReadsPerLateRead > counts.all;
  const bool writes_queue = std::exchange(had_line_, false);
  if (is_shrunken()) {
    open_parts_ = reads_are_late ? open_parts_ / 2 : open_parts_ + 1;
  } else if (!reads_are_late || !writes_queue) {
    strain_ -= strain_ > 0 ? 1 : 0;
  } else if (++strain_ >= kStrainToShed) {
    strain_ = kStrainToShed;  // So a relapse is met at once.
    open_parts_ = 0;
  }
}

bool WriteWindow::is_full() const {
  const uint64_t whole = std::min(context_.identity.pool_bytes / kPoolShare, kLargestWindow);
  return taken_ > whole * open_parts_ / kParts;
}

}  // namespace poolkv::owner
