#include "master/core/lanes/lanes.h"

#include "base/sabotage.h"

namespace poolkv::master {

// A lane that has never been passed has no view, so its thread answers nothing yet.
Time Lanes::pass(const Stripes& named, const View& view, Time now) {
  Time latest = now;
  for (size_t thread = 0; thread < crew_.link_threads_in_use(); ++thread) {
    Lane& lane = lanes_[thread];
    const std::lock_guard lock(lane.mutex);
    post_locked(thread);
    if (enforced(Safeguard::kEmptyLanesFirst) || named.none()) {
      std::swap(lane.errands, ends_[thread].taken);
    }
    lane.named = named;
    lane.view = view;
    lane.passed = now;
    lane.passes.store(lane.passes.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    lane.latest = std::max(lane.latest, now);
    latest = std::max(latest, lane.latest);
  }
  return latest;
}

void Lanes::show_uncovered(const Stripes& uncovered) {
  for (size_t thread = 0; thread < crew_.link_threads_in_use(); ++thread) {
    const std::lock_guard lock(lanes_[thread].mutex);
    lanes_[thread].view.uncovered = uncovered;
  }
}

void Lanes::post() {
  for (size_t thread = 0; thread < crew_.link_threads_in_use(); ++thread) {
    if (!ends_[thread].unposted.empty()) {
      const std::lock_guard lock(lanes_[thread].mutex);
      post_locked(thread);
    }
  }
}

void Lanes::post_locked(size_t thread) {
  Notices& notices = ends_[thread].unposted;
  if (notices.empty()) {
    return;
  }
  Doorbell& bell = crew_.doorbell(thread);
  if (lanes_[thread].notices.empty()) {
    bell.add(shard_);
  }
  bell.ring(notices.urgency());
  notices.move_to(lanes_[thread].notices);
}

}  // namespace poolkv::master
