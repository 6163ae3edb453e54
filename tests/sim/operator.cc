#include "sim/operator.h"

#include "admin/recovery.h"
#include "consensus/recovery/format.h"
#include "master/core/membership/bootstrap.h"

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
      master->give(protocol::Order{action, name, address, world_.random.next()});
    }
  }
}

void Operator::recover_without(const MasterProcess& master) {
  const auto is_named = [&](MasterId disk) { return have_same_name(disk, master.id()); };
  recover_if_asked(is_named);
}

// Only as a master's log asks, and only if all the disks that it names are gone.
void Operator::recover_if_asked(const std::function<bool(MasterId)>& is_gone) {
  for (const MasterProcess* master : cluster_.masters) {
    const std::vector<MasterId> disks =
        answers_the_tool(master) ? master->node_status().to_give_up : std::vector<MasterId>();
    if (disks.empty() || !std::ranges::all_of(disks, is_gone)) {
      continue;
    }
    std::vector<std::string> names;
    std::ranges::transform(disks, std::back_inserter(names),
                           [this](MasterId disk) { return name_of(disk); });
    admin::Survey all = survey();
    // The tool asks after a predecessor that still runs, and is given its address.
    MasterProcess* twin = cluster_.twin;
    const bool hears_twin =
        twin != nullptr && answers_the_tool(twin) &&
        std::ranges::count(all.answers, twin->id(), &protocol::MasterStatus::id) == 0;
    if (hears_twin) {
      all.answers.push_back(twin->status());
    }
    add_whom_the_tool_asks_after(all, names);
    if (const auto order = admin::plan_recovery(all, names)) {
      world_.log("recover without " + names.front());
      tell_every_master(*order);
      if (hears_twin) {
        twin->give(*order);
      }
      return;
    }
  }
}

// It knows of a disk that does not answer. That is gone if its master answers on another.
void Operator::add_whom_the_tool_asks_after(const admin::Survey& all,
                                            std::vector<std::string>& names) const {
  admin::Diagnosis diagnosis = admin::diagnose(all);
  diagnosis.unheard.merge(diagnosis.displaced);
  for (const std::string& name : diagnosis.unheard) {
    if (answers_the_tool(&master_named(name_of(id_called(name))))) {
      names.push_back(name);
    }
  }
}

// The order gives up every silent disk of the name, so the host that is in service has to answer.
bool Operator::is_gone_for_good(MasterId disk) const {
  const auto runs_it = [&](const MasterProcess* host) {
    return host->is_running() && host->id() == disk;
  };
  return std::ranges::none_of(cluster_.master_hosts(), runs_it) &&
         answers_the_tool(&master_named(name_of(disk)));
}

bool Operator::sees_lost_groups() const {
  const admin::Survey all = survey();
  return !all.answers.empty() && !admin::diagnose(all).lost.empty();
}

void Operator::format() {
  world_.log("the masters are formatted");
  for (MasterProcess* host : cluster_.master_hosts()) {
    host->kill();
    host->disk() = {};
    host->set_astray_until({});
  }
  cluster_.oracle.on_founding();
  std::vector<MasterInfo> founders;
  for (MasterProcess* master : cluster_.masters) {
    if (const std::string& name = master->name(); !is_spare(*master)) {
      founders.push_back({founder_id(name), name, name});
      master->disk().make_founder(name);
    }
  }
  for (const auto& group : master::bootstrap_groups(cluster_.settings, founders)) {
    for (const MasterId voter : group.placement.voters) {
      consensus::bootstrap_group(master_named(name_of(voter)).disk(), group.group, group.placement,
                                 group.first_entry);
    }
  }
  for (MasterProcess* master : cluster_.masters) {
    master->disk().sync();
    master->disk().crash(world_.random);
    master->start();
  }
}

void Operator::follow_advice() {
  wipe_retired_disk();
  recover_if_asked([this](MasterId disk) { return is_gone_for_good(disk); });
  world_.after(world_.between(500ms, 2s), [this] { follow_advice(); });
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
    } else if (!is_spare(*master)) {
      all.strangers.insert(master->name());  // Whether or not the others know of it.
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
