// The network between owners fails, and that to the masters does not.
#include "sim/simulation.h"

namespace poolkv::sim {

namespace {

// For an owner to find that it is cut off, and for the shards to stop waiting for it.
constexpr Duration kTimeToGiveUp = 10s + protocol::kRepairAfterRestart;

}  // namespace

void Nemesis::cut_data_links(const std::function<bool(const OwnerProcess&)>& is_inside) {
  for (const OwnerProcess* in : cluster_.owners) {
    for (const OwnerProcess* out : cluster_.owners) {
      if (is_inside(*in) && !is_inside(*out)) {
        cluster_.network.cut_both_ways(*in, *out);
      }
    }
  }
}

void Nemesis::fail_data_card() {
  const std::string machine = any_owner().machine();
  cut_data_links([&](const OwnerProcess& owner) { return owner.machine() == machine; });
  undo_later("fail the data card of machine " + machine, [this] { cluster_.network.heal(); });
}

void Simulation::outlast_a_dead_data_card() {
  const std::string machine = owners_[world_.random.below(owners_.size())].machine();
  std::set<std::string> others;
  for (const OwnerProcess& owner : owners_) {
    others.insert(owner.machine());
  }
  others.erase(machine);
  // The others must have a peer left, and a machine for each copy.
  const bool can_repair = settings_.replicas > 1 && others.size() >= settings_.replicas;

  world_.log("failing the data card of machine " + machine + ", and leaving it so");
  nemesis_.cut_data_links([&](const OwnerProcess& owner) { return owner.machine() == machine; });
  const auto what_counts_on_it = [&] {
    std::string found;
    oracle_.for_each_record([&](const protocol::Record& record) {
      for (const Incarnation holder : protocol::named(record.holders)) {
        if (const OwnerProcess* owner = running_as(holder); owner && owner->machine() == machine) {
          found = to_hex(record.value.key) + " has a copy behind the dead card";
        }
      }
    });
    return found;
  };
  const uint64_t evictions = world_.tally.evictions;
  world_.run_for(kTimeToGiveUp);
  if (can_repair) {
    await(what_counts_on_it);
  } else if (settings_.replicas == 1) {
    world_.require(world_.tally.evictions == evictions, "a dead card has ended a last copy");
  }
  network_.heal();
  await([this] { return what_is_unhealed(); });
}

}  // namespace poolkv::sim
