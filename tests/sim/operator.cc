#include "sim/operator.h"

namespace poolkv::sim {

using protocol::MasterInfo;

void Operator::replace(MasterProcess& master) {
  if (spare_ == nullptr || is_spare(master)) {
    return;
  }
  ++world_.tally.faults;
  coming_ = std::exchange(spare_, nullptr);
  going_ = &master;
  world_.log("fault: replace " + going_->name() + " with " + coming_->name());
  step_ = protocol::Action::kAddMaster;
  go_on();
}

void Operator::go_on() {
  for (MasterProcess* master : cluster_.masters) {
    if (step_ && master->is_running() && !master->is_paused()) {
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
  const auto find = [&](const MasterProcess* master) {
    const auto found = std::ranges::find(status.masters, master->name(), &MasterInfo::name);
    return found != status.masters.end() ? &*found : nullptr;
  };
  const MasterInfo* going = find(going_);
  if (going == nullptr) {
    world_.log("over:  " + going_->name() + " is forgotten");
    spare_ = going_;
    step_.reset();
    return;
  }
  if (find(coming_) != nullptr) {
    step_ = going->leaving ? kForgetMaster : kRemoveMaster;
  }
  // Hastier than the tool, it does not wait for a master that is down to be replaced.
  if (step_ != kForgetMaster || !going_->is_running() || going_->status().replicas == 0) {
    const std::string& name = (step_ == kAddMaster ? coming_ : going_)->name();
    root_leader.give({*step_, name, name, world_.random.next()});
  }
}

}  // namespace poolkv::sim
