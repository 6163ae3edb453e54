#include "sim/operator.h"

#include "consensus/recovery/format.h"
#include "master/core/membership/bootstrap.h"
#include "newest_format.h"
#include "sim/owner_process.h"
#include "sim/unusable_disks.h"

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

void Operator::order(protocol::Action action, const std::string& name, const std::string& address) {
  for (MasterProcess* master : cluster_.masters) {
    if (answers_the_tool(master) && master->status().leads_root) {
      protocol::Order order{action, name, address, world_.random.next()};
      order.is_forced = action == protocol::Action::kRemoveOwner && order.nonce % 4 != 0;
      master->give(order);
    }
  }
}

std::vector<admin::RollCall> Operator::roll_calls() const {
  const admin::Survey all = survey();
  return all.answers.empty() ? std::vector<admin::RollCall>() : admin::roll_calls(all);
}

void Operator::recover_without(const protocol::Awaited& gone) {
  for (const admin::RollCall& call : roll_calls()) {
    const auto& [masters, owners, objectors] = call.awaited;
    if (call.can_be_excused && std::ranges::includes(gone.masters, masters) &&
        std::ranges::includes(gone.owners, owners)) {
      master_named(call.master)
          .recover({{masters.begin(), masters.end()}, {owners.begin(), owners.end()}});
    }
  }
}

bool Operator::sees_lost_groups() const {
  const admin::Survey all = survey();
  return !all.answers.empty() && !admin::diagnose(all).lost.empty();
}

void Operator::format(Format fleets) {
  world_.log("the masters are formatted");
  for (MasterProcess* host : cluster_.master_hosts()) {
    host->kill();
    host->disk() = {};
    host->set_astray(false);
  }
  cluster_.oracle.on_founding();
  std::vector<MasterInfo> founders;
  for (MasterProcess* master : cluster_.masters) {
    if (const std::string& name = master->name(); !is_spare(*master)) {
      founders.push_back({founder_id(name), name, name});
      master->disk().make_founder(name);
    }
  }
  const master::Leaders leaders = master::leaders_for(/*owners=*/0, cluster_.spread_from, {});
  for (const auto& group : master::bootstrap_groups(cluster_.settings, founders, leaders)) {
    for (const MasterId voter : group.placement.voters) {
      consensus::bootstrap_group(master_named(name_of(voter)).disk(), group.group, group.placement,
                                 in_format<master::RootCommand>(fleets, group.first_entry));
    }
  }
  for (MasterProcess* master : cluster_.masters) {
    master->disk().sync();
    master->disk().crash(world_.random);
    master->start();
  }
}

void Operator::look_after_retired_disks() {
  wipe_retired_disk();
  world_.after(world_.between(500ms, 2s), [this] { look_after_retired_disks(); });
}

bool Operator::has_outlasted_half_of_a_group(const owner::DiskLabel& label) const {
  const std::vector<MasterProcess*> hosts = cluster_.master_hosts();
  const auto has_kept_running = [&](MasterId voter) {
    return std::ranges::any_of(hosts, [&](const MasterProcess* host) {
      return host->id() == voter && host->is_running() &&
             std::ranges::count(label.master_runs, host->known_as()) > 0;
    });
  };
  const auto is_outlasted = [&](const protocol::ReplicaStatus& replica) {
    return replica.has_leader && 2 * std::ranges::count_if(replica.voters, has_kept_running) <=
                                     std::ssize(replica.voters);
  };
  return std::ranges::any_of(survey().answers, [&](const protocol::MasterStatus& answer) {
    return std::ranges::any_of(answer.groups, is_outlasted);
  });
}

void Operator::let_owners_reclaim_disks() {
  const auto has_cause = [this](const OwnerProcess* owner) {
    return owner->awaits_order() &&
           std::ranges::any_of(owner->disk()->drives(), [this](const OwnerDrive& drive) {
             return has_outlasted_half_of_a_group(drive.image().label);
           });
  };
  world_.require(
      !expects_no_call_ || std::ranges::none_of(cluster_.owners, &OwnerProcess::awaits_order),
      "a disk waits for an order without cause");
  if (std::ranges::any_of(cluster_.owners, has_cause)) {
    order(protocol::Action::kReclaimDisks, "");
  }
  if (cluster_.has_disks) {
    for (OwnerProcess* owner : cluster_.owners) {
      see_to_unread_disk(*owner);
    }
    world_.after(world_.between(200ms, 3s), [this] { let_owners_reclaim_disks(); });
  }
}

// Repairs and other heirs have their chance first.
void Operator::see_to_unread_disk(OwnerProcess& owner) {
  if (!needs_its_disk_mended(cluster_, owner)) {
    return;
  }
  world_.after(5s, [this, &owner, run = owner.run()] {
    if (owner.run() == run && needs_its_disk_mended(cluster_, owner)) {
      mend_disk(cluster_, owner);
    }
  });
}

void Operator::wipe_retired_disk() {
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
  }
}

admin::Survey Operator::survey() const {
  admin::Survey all;
  for (const MasterProcess* master : cluster_.masters) {
    if (answers_the_tool(master)) {
      all.answers.push_back(master->status());
    }
  }
  for (const MasterProcess* master : cluster_.masters) {
    const auto knows_it = [&](const protocol::MasterStatus& answer) {
      return std::ranges::count(answer.masters, master->name(), &MasterInfo::name) > 0;
    };
    if (!answers_the_tool(master) && !is_spare(*master) &&
        std::ranges::none_of(all.answers, knows_it)) {
      all.strangers.insert(master->name());
    }
  }
  return all;
}

std::string Operator::name_of(MasterId disk) const {
  const auto has_name = [&](const MasterProcess* master) {
    return have_same_name(vacant_id(master->name()), disk);
  };
  return (*std::ranges::find_if(cluster_.masters, has_name))->name();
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
