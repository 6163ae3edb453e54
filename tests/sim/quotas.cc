// One tenant floods and pins on every host, beside another that keeps within its quota.
#include "sim/simulation.h"

namespace poolkv::sim {

namespace {

constexpr protocol::NamespaceId kCalmTenant = protocol::kDefaultNamespace;
constexpr protocol::NamespaceId kFloodingTenant{1};
constexpr uint64_t kCalmQuota = 64 * kKiB;
constexpr size_t kCalmValues = 5;  // Of 12 KiB at most.
constexpr uint64_t kFloodsQuota = 32 * kKiB;
constexpr uint64_t kFloodsPinQuota = 24 * kKiB;
constexpr Duration kTenantsTimeout = 5s;

Digest new_key_in(protocol::NamespaceId space, World& world) {
  Digest key;
  do {
    key = {world.random.next(), world.random.next()};
  } while (Oracle::namespace_of(key) != space);
  return key;
}

}  // namespace

const World& Simulation::run_with_quotas() {
  add_tenant();
  set_traffic(true);
  set_traffic(false);  // The workers still attach.
  await([this] { return what_is_unhealed(); });
  set_quotas("", {true, kCalmQuota});
  set_quotas("tenant", {true, kFloodsQuota, true, kFloodsPinQuota});

  std::set<Digest> calm;
  for (Worker& worker = workers_.front(); calm.size() < kCalmValues;) {
    flood_for(200ms, calm);
    const Digest key = new_key_in(kCalmTenant, world_);
    worker.put({key}, false, /*if_absent=*/true, kTenantsTimeout);
    while (!worker.is_idle()) {
      flood_for(1ms, calm);
    }
    world_.require(worker.succeeded(), "a save within its quota was refused");
    calm.insert(key);
  }
  for (int faults = 0; faults < 3; ++faults) {
    Process& victim = cluster_.keeps_pools && world_.chance(0.5)
                          ? static_cast<Process&>(owners_[world_.random.below(owners_.size())])
                          : *members()[world_.chance(0.6) ? 0 : 1];
    world_.log("killing " + victim.name());
    victim.kill();
    flood_for(world_.between(0s, 1s), calm);
    victim.start();
    flood_for(2s, calm);
    await([this] { return what_is_unhealed(); });
  }
  world_.require(pinned_bytes() > kFloodsPinQuota / 2, "pins were refused within their quota");
  world_.require(world_.tally.evictions > 0, "the flood has not filled the pools");

  oracle_.for_each_record(
      [&](const protocol::Record& record) { keys_.cold.push_back(record.value.key); });
  return run();
}

void Simulation::set_quotas(const std::string& name, const protocol::QuotaChange& change) {
  const protocol::Order order{protocol::Action::kSetQuotas, name, "", world_.random.next(), change};
  const auto is_in_force = [&](const protocol::NamespaceStatus& space) {
    return space.entry.name == name && space.entry.quota == change.quota &&
           space.is_known_to_owners;
  };
  await([&] {
    for (MasterProcess* master : members()) {
      if (std::ranges::any_of(*master->status().namespaces, is_in_force)) {
        return "";
      }
      master->give(order);
    }
    return "the owners have not heard of a quota";
  });
}

// With every worker but the first.
void Simulation::flood_for(Duration span, const std::set<Digest>& spared) {
  for (const Duration end = world_.now() + span; world_.now() < end;) {
    Worker& worker = workers_[1 + world_.random.below(workers_.size() - 1)];
    if (worker.is_idle() && worker.is_attached()) {
      worker.put({new_key_in(kFloodingTenant, world_), new_key_in(kFloodingTenant, world_)},
                 /*pin=*/world_.chance(0.2), world_.chance(0.5), kTenantsTimeout);
    }
    world_.run_for(world_.between(0s, 4ms));
    size_t left = 0;
    oracle_.for_each_record([&](const auto& record) { left += spared.count(record.value.key); });
    world_.require(left == spared.size(), "a flood has evicted a value that its quota protects");
    world_.require(pinned_bytes() <= kFloodsPinQuota, "pins have gone beyond their quota");
    if (!world_.failure().empty()) {
      throw World::Failed{&world_};
    }
  }
}

uint64_t Simulation::pinned_bytes() const {
  uint64_t bytes = 0;
  oracle_.for_each_record([&](const protocol::Record& record) {
    bytes += record.pinned ? protocol::quota_charge(record.value.size) : 0;
  });
  return bytes;
}

}  // namespace poolkv::sim
