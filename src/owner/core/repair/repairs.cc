#include "owner/core/repair/repairs.h"

namespace poolkv::owner {

namespace {

constexpr size_t kMostOrders = 1024;
constexpr Duration kOrderLifetime = 2s;  // The leader will give the order again, to someone.
constexpr uint64_t kFetchingBytes = 8 * kMiB;

}  // namespace

void Repairs::on_repair(const protocol::Repair& repair) {
  if (orders_.size() >= kMostOrders) {
    return;
  }
  const Order order{repair, context_.now + kOrderLifetime};
  if (repair.record.pinned) {
    orders_.push_front(order);
  } else {
    orders_.push_back(order);
  }
}

void Repairs::poll() {
  while (!orders_.empty() && fetching_bytes_ < kFetchingBytes) {
    const Order order = orders_.front();
    orders_.pop_front();
    if (context_.now < order.expires) {
      start(order.repair);
    }
  }
}

void Repairs::start(const protocol::Repair& repair) {
  const protocol::Value& value = repair.record.value;
  const Hold copy = copies_.find_or_add(value);
  if (!copy || !under_way_.insert(value.id).second) {
    return;
  }
  replicas_.on_committed(value.id);
  if (copy->role == Role::kCached) {
    copy->role = Role::kPending;
    copies_.refresh(*copy);
  }
  copy->holders = repair.record.holders;
  fetching_bytes_ += value.size;
  fetcher_.fetch(copy, transfer::Urgency::kRepair,
                 [this, copy, replaces = repair.replaces](FetchResult result) {
                   fetching_bytes_ -= copy->value.size;
                   if (result == FetchResult::kWhole && !copy->ended) {
                     adopt(copy, replaces);
                   } else {
                     const Digest& key = copy->value.key;
                     links_.send(context_.shard_of(key), protocol::Decline{key});
                     finish(*copy);
                   }
                 });
}

void Repairs::adopt(const Hold& copy, Incarnation replaces) {
  const protocol::Value& value = copy->value;
  const WriteId id = writes_.begin(value.key);
  writes_.submit(value.key, id, protocol::Adopt{id, value.key, value.id, replaces},
                 [this, copy](protocol::WriteOutcome /*outcome*/) { finish(*copy); });
}

void Repairs::finish(Copy& copy) {
  under_way_.erase(copy.value.id);
  auditor_.keep_as_cache(copy, Role::kPending);
}

}  // namespace poolkv::owner
