#include "owner/core/copies/allocation_queue.h"

namespace poolkv::owner {

void AllocationQueue::enter(Hold copy, Time deadline, Done done) {
  if (copy->extent || copies_.allocate(*copy)) {
    done(true);
    return;
  }
  ++context_.counters.waits_for_room;
  const auto is_fetch = [](const Waiter& waiter) { return waiter.is_fetch; };
  const bool is_for_reader = copy->role == Role::kCached;
  line_.insert(is_for_reader ? std::ranges::partition_point(line_, is_fetch) : line_.end(),
               {std::move(copy), is_for_reader, context_.now, deadline, std::move(done)});
}

void AllocationQueue::poll() {
  std::vector<std::pair<Waiter, bool>> leaving;
  Demand demand;
  uint32_t smallest_failed = UINT32_MAX;
  for (Waiter& waiter : std::exchange(line_, {})) {
    const uint32_t size = waiter.copy->value.size;
    const bool is_wanted = waiter.copy->holds > 1 && context_.now < waiter.deadline;
    if (is_wanted && size < smallest_failed && copies_.allocate(*waiter.copy)) {
      leaving.emplace_back(std::move(waiter), true);
    } else if (!is_wanted || context_.now - waiter.since >= copies_.space().longest_wait(size)) {
      leaving.emplace_back(std::move(waiter), false);
    } else {
      smallest_failed = std::min(smallest_failed, size);
      demand.add(copies_.space().footprint(size));
      line_.push_back(std::move(waiter));
    }
  }
  copies_.space().set_demand(demand);
  for (const auto& [waiter, has_room] : leaving) {
    waiter.done(has_room);
  }
}

}  // namespace poolkv::owner
