// A run with no fault but too much load. All masters are sound, so none may lose a group, and no
// owner a lease.
#include "sim/simulation.h"

namespace poolkv::sim {
namespace {

constexpr Duration kLookupCost = 200us;
constexpr size_t kChainKeys = 16;
constexpr Duration kReadersPause =
    1s;  // From one call to the next, so over a lease's worth queues.
constexpr Duration kOverloadLasts = 6s;
constexpr Duration kTimeToRecover = 2s;

}  // namespace

const World& Simulation::run_overloaded() {
  watch_saved_copies();
  for (Worker& worker : workers_) {
    worker.start_traffic(20ms);
  }
  for (MasterProcess& master : masters_) {
    master.set_lookup_cost(kLookupCost);
  }
  add_readers(1.5 + world_.random.fraction());
  world_.run_for(5s);  // The groups come to be led as they are placed.
  watch_leases_and_leaders(terms_now());
  for (Worker& reader : readers_) {
    world_.after(world_.between(0s, kReadersPause),
                 [&, until = world_.now() + kOverloadLasts] { keep_reading(reader, until); });
  }
  world_.run_for(kOverloadLasts);
  const auto has_refused_puts = [](OwnerProcess& owner) {
    return owner.core().report(owner.clock()).refused_puts > 0;
  };
  world_.require(std::ranges::any_of(owners_, has_refused_puts), "the overload shed no save");
  for (Worker& worker : workers_) {
    worker.stop_traffic();
  }
  world_.run_for(kTimeToRecover);
  await([this] { return what_is_unhealed(); });
  use_and_empty_the_store();
  return world_;
}

// As many as it takes to ask that many times what the leaders can answer.
void Simulation::add_readers(double overload) {
  const double keys = overload * settings_.shards * (kReadersPause / kLookupCost);
  while (static_cast<double>(readers_.size() * kChainKeys) < keys) {
    const size_t owner = world_.random.below(owners_.size());
    readers_.emplace_back(cluster_, owners_[owner], keys_).start_traffic(1s);
    readers_.back().stop_traffic();
  }
}

void Simulation::keep_reading(Worker& reader, Duration until) {
  if (world_.now() >= until) {
    return;
  }
  if (reader.is_idle() && reader.is_attached()) {
    std::vector<Digest> keys(kChainKeys);
    std::ranges::generate(keys, [&] { return Digest{world_.random.next(), world_.random.next()}; });
    reader.read(std::move(keys), protocol::ReadMode::kProbe, 5s);
  }
  world_.after(kReadersPause, [this, &reader, until] { keep_reading(reader, until); });
}

std::map<GroupId, Term> Simulation::terms_now() const {
  std::map<GroupId, Term> terms;
  for (const MasterProcess& master : masters_) {
    if (master.is_running()) {
      for (const auto& group : master.status().groups) {
        terms[group.group] = std::max(terms[group.group], group.term);
      }
    }
  }
  return terms;
}

void Simulation::watch_leases_and_leaders(const std::map<GroupId, Term>& terms) {
  world_.require(terms_now() == terms, "an overload changed a leader");
  for (OwnerProcess& owner : owners_) {
    world_.require(owner.core().is_ready(owner.clock()),
                   "an overload cost " + owner.name() + " a lease");
  }
  world_.after(10ms, [this, terms] { watch_leases_and_leaders(terms); });
}

}  // namespace poolkv::sim
