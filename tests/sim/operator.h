#pragma once

#include "admin/recovery.h"
#include "owner/core/disk/drive.h"
#include "sim/master_process.h"

namespace poolkv::sim {

// Gives the tool's orders as a person would, whatever else is going wrong.
class Operator {
 public:
  explicit Operator(Cluster& cluster) : cluster_(cluster), world_(cluster.world) {}

  void keep_as_spare(const MasterProcess& master) { spare_ = master.name(); }
  bool is_spare(const MasterProcess& master) const { return master.name() == spare_; }
  bool is_going(const MasterProcess& master) const { return is_busy() && master.name() == going_; }
  bool is_busy() const { return step_.has_value(); }

  // Adds the spare, removes the master, waits for its replicas to move, and forgets it. That one is
  // then the spare. Does nothing without a spare, or while another replacement is under way.
  void replace(const MasterProcess& master);
  // Once, to whichever master leads the root now, if one does. Most removals are forced.
  void order(protocol::Action action, const std::string& name, const std::string& address = "");
  // Whom the status says that each master waits for.
  std::vector<admin::RollCall> roll_calls() const;
  // On the host of each master for which the status asks that, if all whom it names are gone.
  void recover_without(const protocol::Awaited& gone);

  // Whether the status says that some group has lost most of its disks.
  bool sees_lost_groups() const;
  // Stops every master, empties its disk, formats all but the spare, and starts them.
  void format(Format fleets = kNewestFormat);

  // From now on, and as the status asks. The fleet must get over everything else by itself.
  void look_after_retired_disks();
  // Likewise. The operator knows which history is false, and gives no such order for that. Nor
  // for a disk that most masters could vouch for: if that waits, the run never heals.
  void let_owners_reclaim_disks();
  void expect_no_call_for_order(bool expects) { expects_no_call_ = expects; }

 private:
  void see_to_unread_disk(OwnerProcess& owner);
  bool has_outlasted_half_of_a_group(const owner::DiskLabel& label) const;
  void wipe_retired_disk();
  admin::Survey survey() const;
  std::string name_of(MasterId disk) const;
  MasterProcess& master_named(const std::string& name) const;
  void go_on();
  void take_step(MasterProcess& root_leader, const protocol::MasterStatus& status);

  Cluster& cluster_;
  World& world_;
  std::string spare_;
  std::string coming_;
  std::string going_;
  std::optional<protocol::Action> step_;
  bool expects_no_call_ = false;
};

}  // namespace poolkv::sim
