#pragma once

#include "sim/master_process.h"

namespace poolkv::sim {

// Replaces masters as a person would with the tool, whatever else is going wrong: adds the spare,
// removes a member, waits for its replicas to move, and forgets it. That one is then the spare.
class Operator {
 public:
  explicit Operator(Cluster& cluster) : cluster_(cluster), world_(cluster.world) {}

  void keep_as_spare(MasterProcess& master) { spare_ = &master; }
  bool is_spare(const MasterProcess& master) const { return &master == spare_; }
  bool is_busy() const { return step_.has_value(); }

  // Does nothing without a spare, or while another replacement is under way.
  void replace(MasterProcess& master);

 private:
  void go_on();
  void take_step(MasterProcess& root_leader, const protocol::MasterStatus& status);

  Cluster& cluster_;
  World& world_;
  MasterProcess* spare_ = nullptr;
  MasterProcess* coming_ = nullptr;
  MasterProcess* going_ = nullptr;
  std::optional<protocol::Action> step_;
};

}  // namespace poolkv::sim
