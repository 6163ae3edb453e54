#include "sim/operator.h"

#include "admin/recovery.h"

namespace poolkv::sim {

using protocol::MasterInfo;

namespace {

bool answers_the_tool(const MasterProcess* master) {
  return master->is_running() && !master->is_paused();
}

}  // namespace

void Operator::replace(const MasterProcess& master) {
  if (spare_.empty() || is_spare(master)) {
    return;
  }
  ++world_.tally.faults;
  coming_ = std::exchange(spare_, {});
  going_ = master.name();
  world_.log("fault: replace " + going_ + " with " + coming_);
  step_ = protocol::Action::kAddMaster;
  go_on();
}

void Operator::order(protocol::Action action, const std::string& owner) {
  for (MasterProcess* master : cluster_.masters) {
    if (answers_the_tool(master) && master->status().leads_root) {
      master->give(protocol::Order{action, owner, "", world_.random.next()});
    }
  }
}

bool Operator::recover_without(const MasterProcess& master) {
  const std::vector<protocol::MasterStatus> all = answers();
  if (all.empty()) {
    return false;
  }
  const auto order = admin::plan_recovery(all, {master.name()});
  if (order) {
    tell_every_master(*order);
  }
  return static_cast<bool>(order);
}

bool Operator::reset() {
  const std::optional<protocol::Reset> order = plan_reset();
  if (order) {
    tell_every_master(*order);
  }
  return order.has_value();
}

std::optional<protocol::Reset> Operator::plan_reset(std::vector<std::string> without) {
  const std::vector<protocol::MasterStatus> all = answers();
  if (all.empty()) {
    return std::nullopt;
  }
  const protocol::Generation by_the_clock{static_cast<uint64_t>(world_.now() / 1ms)};
  // The successor of a retired disk that is in service has been wiped, or swapped out.
  for (const MasterProcess* master : cluster_.masters) {
    if (master->is_retired() && !is_spare(*master)) {
      without.push_back(master->name());
    }
  }
  const auto order = admin::plan_reset(all, without, by_the_clock);
  if (!order) {
    return std::nullopt;
  }
  world_.log("reset: " + std::to_string(order->groups.size()) + " groups, from " +
             std::to_string(raw(order->groups.front().id)));
  cluster_.oracle.on_reset(*order);
  return *order;
}

void Operator::wipe_retired_disks() {
  const auto is_in_place = [&](const MasterProcess* master) {
    if (is_spare(*master) || master->is_caught_up() || master->is_retired()) {
      return true;
    }
    const auto votes = [&](const protocol::ReplicaStatus& replica) {
      return consensus::contains(replica.voters, master->id());
    };
    return master->is_running() && master->status().replicas > 0 &&
           std::ranges::all_of(master->status().groups, votes);
  };
  const auto retired = std::ranges::find_if(cluster_.masters, &MasterProcess::is_retired);
  if (retired != cluster_.masters.end() && std::ranges::all_of(cluster_.masters, is_in_place)) {
    world_.log("wiping the retired disk of " + (*retired)->name());
    (*retired)->kill();
    (*retired)->disk() = {};
    (*retired)->start();
  } else if (retired != cluster_.masters.end()) {
    // The others may be stopped for want of its successor, and their logs then ask for this.
    recover_without(**retired);
  }
  world_.after(world_.between(500ms, 2s), [this] { wipe_retired_disks(); });
}

std::vector<protocol::MasterStatus> Operator::answers() const {
  std::vector<protocol::MasterStatus> all;
  for (const MasterProcess* master : cluster_.masters) {
    if (answers_the_tool(master)) {
      all.push_back(master->status());
    }
  }
  return all;
}

void Operator::tell_every_master(const protocol::ToMaster& order) {
  for (MasterProcess* master : cluster_.masters) {
    if (answers_the_tool(master)) {
      master->give(order);
    }
  }
}

MasterProcess& Operator::master_named(const std::string& name) const {
  return **std::ranges::find(cluster_.masters, name, &MasterProcess::name);
}

void Operator::go_on() {
  for (MasterProcess* master : cluster_.masters) {
    if (step_ && answers_the_tool(master)) {
      if (const protocol::MasterStatus status = master->status(); status.leads_root) {
        take_step(*master, status);
      }
    }
  }
  if (step_) {
    world_.after(world_.between(20ms, 200ms), [this] { go_on(); });
  }
}

void Operator::take_step(MasterProcess& root_leader, const protocol::MasterStatus& status) {
  using enum protocol::Action;
  const auto find = [&](const std::string& name) {
    const auto found = std::ranges::find(status.masters, name, &MasterInfo::name);
    return found != status.masters.end() ? &*found : nullptr;
  };
  const MasterInfo* going = find(going_);
  if (going == nullptr) {
    world_.log("over:  " + going_ + " is forgotten");
    spare_ = going_;
    step_.reset();
    return;
  }
  if (find(coming_) != nullptr) {
    step_ = going->leaving ? kForgetMaster : kRemoveMaster;
  }
  // Hastier than the tool, it does not wait for a master that is down to be replaced.
  const MasterProcess& leaver = master_named(going_);
  if (step_ != kForgetMaster || !leaver.is_running() || leaver.status().replicas == 0) {
    const std::string& name = step_ == kAddMaster ? coming_ : going_;
    root_leader.give(protocol::Order{*step_, name, name, world_.random.next()});
  }
}

}  // namespace poolkv::sim
