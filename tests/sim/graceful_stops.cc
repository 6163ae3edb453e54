// Owners that are told to stop, and must take no value with them.
#include "sim/simulation.h"

namespace poolkv::sim {

namespace {

// No harm to a row is an excuse if the owner was warned of it, and has the bytes in memory.
bool ignores_harm(OwnerProcess& leaver, const protocol::Value& value) {
  const owner::Copies& copies = leaver.core().copies();
  const owner::DiskCopy* row = copies.disk().find(value.id);
  return copies.is_saved_in_memory(value.id) &&
         (row == nullptr || leaver.disk()->is_bad_after_warning(*row));
}

}  // namespace

// The last owner may evict what it has no room for, but no value may leave with the others. Their
// disks may keep those that are not pinned.
void Simulation::drain_all_but_one() {
  world_.log("draining all owners but one");
  const auto leaving = std::span(cluster_.owners).first(owners_.size() - 1);
  for (OwnerProcess* owner : leaving) {
    owner->after(0ms, [owner] { owner->core().leave(); });
  }
  world_.run_for(1ms);
  const bool is_overdue = world_.chance(0.5);  // As with a --drain-timeout of zero.
  const auto who_stays = [&]() -> std::string {
    for (OwnerProcess* owner : leaving) {
      if (owner->is_running() && owner->core().try_to_go(is_overdue, owner->clock())) {
        owner->kill();
      }
    }
    return std::ranges::any_of(leaving, &OwnerProcess::is_running) ? "a drain has not ended" : "";
  };
  await(who_stays);
  world_.run_for(100ms);  // For the evictions that they had asked for.
  oracle_.for_each_record([&](const protocol::Record& record) {
    const auto keeps_it = [&](const OwnerProcess* owner) {
      return !record.pinned && leaves_on_disk(*owner, record.value);
    };
    world_.require(protocol::names(record.holders, owners_.back().incarnation()) ||
                       std::ranges::any_of(leaving, keeps_it),
                   "a drain took the last copy of " + to_hex(record.value.key));
  });
  std::ranges::for_each(leaving, &Process::start_if_dead);
  await([this] { return what_is_unhealed(); });
}

// By the time that it asks them, the other holders may be dead, have rotten copies, or have been
// drained without its knowledge or their own.
void Simulation::stop_an_owner_among_mishaps() {
  OwnerProcess& leaver = owners_[world_.random.below(owners_.size())];
  std::vector<OwnerProcess*> others = cluster_.owners;
  std::erase(others, &leaver);
  const OwnerProcess& drained = *others[world_.random.below(others.size())];
  world_.log("draining " + drained.name() + ", and then stopping " + leaver.name());
  if (world_.chance(0.7)) {
    cut_from_masters(leaver);
    cut_from_masters(drained);
  }
  operator_.order(protocol::Action::kDrainOwner, drained.name());
  world_.run_for(world_.between(0s, 2s));
  for (OwnerProcess* other : others) {
    if (world_.chance(0.3)) {
      world_.log("killing " + other->name());
      other->kill();
    } else {
      other->rot_a_copy();
    }
  }
  leaver.after(0ms, [&leaver] { leaver.core().leave(); });
  world_.after(world_.between(0s, 3s), [this] { network_.heal(); });
  const Duration end = world_.now() + 3s;
  world_.run_for(1ms);
  const bool has_taker = std::ranges::any_of(
      others, [&](const OwnerProcess* other) { return other != &drained && other->is_running(); });
  world_.run_until([&] { return lets_go(leaver, has_taker); }, 2900ms);
  leaver.kill();
  world_.run_for(end - world_.now());
  for (OwnerProcess& owner : owners_) {
    if (!owner.is_running() || &owner == &drained) {
      owner.kill();
      owner.start();
    }
  }
  await([this] { return what_is_unhealed(); });
}

bool Simulation::lets_go(OwnerProcess& leaver, bool must_move_pins) {
  if (!leaver.core().try_to_go(/*is_overdue=*/true, leaver.clock())) {
    return false;
  }
  oracle_.for_each_record([&](const protocol::Record& record) {
    std::vector<const OwnerProcess*> keepers;
    for (const Incarnation holder : protocol::named(record.holders)) {
      if (const OwnerProcess* owner = running_as(holder); owner && owner->has(record.value)) {
        keepers.push_back(owner);
      }
    }
    world_.require(keepers.size() != 1 || keepers.front() != &leaver ||
                       (leaves_on_disk(leaver, record.value) &&
                        !ignores_harm(leaver, record.value) && !(record.pinned && must_move_pins)),
                   leaver.name() + " goes with the last good copy of " + to_hex(record.value.key));
  });
  return true;
}

}  // namespace poolkv::sim
