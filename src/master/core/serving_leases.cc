#include "master/core/serving_leases.h"

#include "protocol/timing.h"

namespace poolkv::master {

using protocol::kServingLease;
using protocol::ShardReply;

namespace {

constexpr Duration kRevocationOverdue = kServingLease / 2;

}  // namespace

void ServingLeases::open(Incarnation owner, Epoch epoch, LinkId link, Time now,
                         std::vector<Digest>& cleared) {
  std::unique_ptr<Lease>& lease = leases_[owner];
  if (lease != nullptr) {
    if (epoch <= lease->epoch) {
      return;
    }
    clear(*lease, lease->owed.size(), cleared);
  }
  lease = std::make_unique<Lease>(Lease{epoch, link, now + with_drift(kServingLease), true});
}

bool ServingLeases::extend(Incarnation owner, Time now) {
  Lease* lease = find_open(owner);
  if (lease == nullptr ||
      (!lease->owed.empty() && now - lease->owed.front().sent > kRevocationOverdue)) {
    return false;
  }
  lease->expires = now + with_drift(kServingLease);
  return true;
}

void ServingLeases::expire(Time now, std::vector<Digest>& cleared) {
  for (auto& [owner, lease] : leases_) {
    if (lease->open && now >= lease->expires) {
      send(owner, protocol::Lapsed{});
      lease->open = false;
      clear(*lease, lease->owed.size(), cleared);
    }
  }
}

bool ServingLeases::is_open(Incarnation owner) const {
  const auto found = leases_.find(owner);
  return found != leases_.end() && found->second->open;
}

bool ServingLeases::is_open(Incarnation owner, Epoch epoch) const {
  const auto found = leases_.find(owner);
  return found != leases_.end() && found->second->open && found->second->epoch == epoch;
}

void ServingLeases::send(Incarnation owner, const Body& body) {
  if (const Lease* lease = find_open(owner)) {
    context_.outbox.send(lease->link, ShardReply{shard_, lease->epoch, body});
  }
}

void ServingLeases::send_lazily(Incarnation owner, const Body& body) {
  if (const Lease* lease = find_open(owner)) {
    context_.outbox.send_lazily(lease->link, ShardReply{shard_, lease->epoch, body});
  }
}

bool ServingLeases::revoke(Incarnation owner, const protocol::Value& value, bool awaited,
                           bool urgent, Time now) {
  Lease* lease = find_open(owner);
  if (lease == nullptr) {
    return false;
  }
  const ShardReply revocation{shard_, lease->epoch, protocol::Revoke{value.id}};
  if (urgent) {
    context_.outbox.send(lease->link, revocation);
  } else {
    context_.outbox.send_lazily(lease->link, revocation);
  }
  lease->owed.push_back({awaited ? std::optional(value.key) : std::nullopt, now});
  return true;
}

void ServingLeases::confirm(Incarnation owner, uint64_t revocations, std::vector<Digest>& cleared) {
  Lease* lease = find_open(owner);
  if (lease != nullptr && revocations > lease->confirmed) {
    clear(*lease, std::min<uint64_t>(revocations - lease->confirmed, lease->owed.size()), cleared);
  }
}

ServingLeases::Lease* ServingLeases::find_open(Incarnation owner) {
  const auto found = leases_.find(owner);
  return found != leases_.end() && found->second->open ? found->second.get() : nullptr;
}

void ServingLeases::clear(Lease& lease, size_t count, std::vector<Digest>& cleared) {
  lease.confirmed += count;
  for (; count > 0; --count) {
    if (const std::optional<Digest>& key = lease.owed.front().awaited_by) {
      cleared.push_back(*key);
    }
    lease.owed.pop_front();
  }
}

}  // namespace poolkv::master
