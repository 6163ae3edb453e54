#include "owner/core/write/twins.h"

#include <ranges>

namespace poolkv::owner {

Twins::Claim Twins::claim(const Digest& key) {
  return {claimed_.try_emplace(key).second ? this : nullptr, Release{key}};
}

// For the last of them, since a chain is saved in order.
bool Twins::await(std::span<const Digest> keys, const Deadline& deadline, Done done) {
  for (const Digest& key : keys | std::views::reverse) {
    if (const auto twin = claimed_.find(key); twin != claimed_.end()) {
      const uint64_t id = ++last_waiter_;
      std::erase_if(twin->second, [&](uint64_t other) { return !waiters_.contains(other); });
      twin->second.push_back(id);
      waiters_[id] = {std::move(done),
                      context_.alarms.set(deadline, [this, id] { wake(id, false); })};
      return true;
    }
  }
  return false;
}

// By an alarm, so that letting go runs no other code.
void Twins::release(const Digest& key) {
  const auto ended = claimed_.extract(key);
  for (const uint64_t id : ended.mapped()) {
    if (const auto waiter = waiters_.find(id); waiter != waiters_.end()) {
      waiter->second.alarm = context_.alarms.set(context_.now, [this, id] { wake(id, true); });
    }
  }
}

void Twins::wake(uint64_t waiter, bool in_time) {
  waiters_.extract(waiter).mapped().done(in_time);
}

}  // namespace poolkv::owner
