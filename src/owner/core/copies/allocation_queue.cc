#include "owner/core/copies/allocation_queue.h"

namespace poolkv::owner {

namespace {

// Small blocks may pass a large one that has found no hole, but only for this long.
constexpr Duration kOvertakingTime = 4ms;

}  // namespace

void AllocationQueue::enter(Hold copy, Time deadline, Done done) {
  if (copy->extent || (!is_head_starving() && copies_.allocate(*copy))) {
    done(true);
  } else if (!copies_.space().can_make_room(copy->value.size)) {
    done(false);
  } else {
    ++context_.counters.waits_for_room;
    line_.push_back({std::move(copy), context_.now, deadline, std::move(done)});
  }
}

void AllocationQueue::poll() {
  std::vector<std::pair<Waiter, bool>> leaving;
  uint64_t demand = 0;
  for (Waiter& waiter : std::exchange(line_, {})) {
    const uint32_t size = waiter.copy->value.size;
    const bool is_wanted = waiter.copy->holds > 1 && context_.now < waiter.deadline;
    if (is_wanted && !is_head_starving() && copies_.allocate(*waiter.copy)) {
      leaving.emplace_back(std::move(waiter), true);
    } else if (!is_wanted || !copies_.space().can_make_room(size)) {
      leaving.emplace_back(std::move(waiter), false);
    } else {
      demand += size;
      line_.push_back(std::move(waiter));
    }
  }
  copies_.space().set_demand(demand, line_.empty() ? 0 : line_.front().copy->value.size);
  for (const auto& [waiter, has_room] : leaving) {
    waiter.done(has_room);
  }
}

bool AllocationQueue::is_head_starving() const {
  return !line_.empty() && context_.now - line_.front().since >= kOvertakingTime;
}

}  // namespace poolkv::owner
