// Values that move from disk to disk, and must be durable somewhere at every moment of that.
#include <ranges>

#include "sim/simulation.h"

namespace poolkv::sim {

namespace {

constexpr size_t kPinsAdded = 3;

}  // namespace

// Only a pin outlasts a move to an owner that cannot write it. In format 12 only a pin outlasts
// any.
void Simulation::cut_the_power_amid_moves() {
  const std::vector<Digest> pins(keys_.cold.begin(), keys_.cold.begin() + kPinsAdded);
  put_in_turn(pins, /*pin=*/true);
  await_known_disks();
  const auto has_sound_disk = [](OwnerProcess& owner) {
    return owner.core().report(owner.clock()).disk->state == protocol::DiskState::kWorking;
  };
  const bool are_writes_held = world_.chance(0.5);
  const bool can_all_write =
      !are_writes_held && has_roomy_disks_ && std::ranges::all_of(owners_, has_sound_disk);
  std::map<WriteId, Durable> floors = durable_values();
  std::erase_if(floors,
                [&](const auto& floor) { return !floor.second.is_pinned && !can_all_write; });
  oracle_.forbid_losses(values_of(floors));

  begin_moves(are_writes_held);
  for (const Duration end = world_.now() + world_.between(100ms, are_writes_held ? 8s : 3s);
       world_.now() < end; world_.run_for(world_.between(1ms, 100ms))) {
    require_durable(floors);
    if (world_.chance(0.05)) {
      disturb_moves();
    }
  }
  set_traffic(false);
  network_.set_roughness(0, 0);
  await([this] { return who_has_missed_its_release(); });

  world_.log("the power fails amid moves");
  for (OwnerProcess& owner : owners_) {
    owner.lose_power();
    if (owner.disk() != nullptr) {
      owner.disk()->set_faults({});
    }
  }
  require_durable(floors);
  std::ranges::for_each(owners_, &Process::start);
  await([this] { return what_is_unhealed(); });
  end_late_drains();
  oracle_.forbid_losses({});
  put_in_turn(pins, /*pin=*/false);
}

void Simulation::put_in_turn(const std::vector<Digest>& keys, bool pin) {
  work_for(200ms);  // So that every worker attaches.
  for (size_t index = 0; index < keys.size(); ++index) {
    Worker& worker = workers_[index % workers_.size()];
    worker.put({keys[index]}, pin, false, kCalmTimeout);
    await_idle(worker);
  }
  await([this] { return what_is_unhealed(); });
}

// A row that the nemesis has harmed may be given up at any time.
std::map<WriteId, Simulation::Durable> Simulation::durable_values() {
  std::map<WriteId, Durable> values;
  oracle_.for_each_record([&](const protocol::Record& record) {
    const auto is_harmed = [&](const OwnerProcess& owner) {
      return oracle_.was_harmed_on_disk(owner.name(), record.value);
    };
    const auto keeps_it = [&](Incarnation holder) {
      const OwnerProcess* owner = running_as(holder);
      return owner != nullptr && owner->uses_its_disk() && owner->disk()->keeps(record.value.id);
    };
    const size_t disks = std::ranges::count_if(protocol::named(record.holders), keeps_it);
    if (disks > 0 && std::ranges::none_of(owners_, is_harmed)) {
      values[record.value.id] = {disks, record.pinned};
    }
  });
  return values;
}

std::set<WriteId> Simulation::values_of(const std::map<WriteId, Durable>& floors) {
  const auto values = floors | std::views::keys;
  return {values.begin(), values.end()};
}

void Simulation::begin_moves(bool are_writes_held) {
  set_traffic(world_.chance(0.5));
  const double share_drained = world_.random.fraction();
  for (OwnerProcess& owner : owners_) {
    if (world_.chance(share_drained)) {
      world_.log("draining " + owner.name());
      world_.after(world_.chance(0.7) ? 0ms : world_.between(0ms, 100ms), [this, &owner] {
        operator_.order(protocol::Action::kDrainOwner, owner.name());
      });
    } else if (are_writes_held && owner.disk() != nullptr && world_.chance(0.6)) {
      world_.log("the disk of " + owner.name() + " holds its writes");
      owner.disk()->set_faults({.holds_writes = true});
    }
  }
  network_.set_roughness(world_.chance(0.5) ? 0.02 : 0, 0);  // A link that breaks ends its epochs.
}

// A restart ends a drain, so values may move back.
void Simulation::disturb_moves() {
  OwnerProcess& owner = owners_[world_.random.below(owners_.size())];
  if (world_.chance(0.5)) {
    world_.log("draining " + owner.name());
    operator_.order(protocol::Action::kDrainOwner, owner.name());
    return;
  }
  world_.log("restarting " + owner.name() + " amid moves");
  world_.chance(0.5) ? owner.lose_power() : owner.kill();
  owner.start();
}

// By the disks themselves, whatever the records say.
void Simulation::require_durable(const std::map<WriteId, Durable>& floors) {
  oracle_.for_each_record([&](const protocol::Record& record) {
    const auto floor = floors.find(record.value.id);
    const auto keeps_it = [&](const OwnerProcess& owner) {
      return owner.disk() != nullptr && owner.disk()->keeps(record.value.id);
    };
    if (floor != floors.end() &&
        std::cmp_less(std::ranges::count_if(owners_, keeps_it), floor->second.disks)) {
      world_.require(false, "a move has left " + to_hex(record.value.key) + " on fewer disks");
    }
  });
}

std::string Simulation::who_has_missed_its_release() {
  for (OwnerProcess& owner : owners_) {
    for (const owner::DiskCopy& copy : owner.core().copies().disk().by_slot()) {
      const Digest& key = copy.row.value.key;
      const master::ShardState& state = oracle_.state_of(shard_of(key, settings_.shards));
      if (copy.stage == owner::DiskStage::kFormer &&
          !state.handovers().is_former(key, owner.incarnation())) {
        return owner.name() + " has missed its release as a former holder";
      }
    }
  }
  return "";
}

// In a fleet that has healed, that is only for a pin whose new holder has no disk with room for it.
bool Simulation::may_stay_former(const OwnerProcess& owner, const protocol::Value& value) {
  const master::ShardState& state = oracle_.state_of(shard_of(value.key, settings_.shards));
  const std::optional record = state.records().find(value.key);
  if (!record || record->value.id != value.id || !record->pinned ||
      !state.handovers().is_former(value.key, owner.incarnation())) {
    return false;
  }
  return std::ranges::any_of(protocol::named(record->holders), [&](Incarnation holder) {
    const OwnerProcess* successor = running_as(holder);
    return state.handovers().find(value.key)->waits_for(*record, holder) && successor != nullptr &&
           (!successor->uses_its_disk() || !has_roomy_disks_);
  });
}

}  // namespace poolkv::sim
