#pragma once

#include <gmock/gmock.h>

#include "consensus/timing.h"
#include "unit/consensus/fleet.h"

namespace poolkv::consensus {

inline constexpr GroupId kShard{1};

// Three masters unless a test says otherwise. The shard is led by master 1.
class NodeTest : public testing::Test {
 protected:
  void SetUp() override { begin(3, 3); }
  void TearDown() override { EXPECT_EQ(fleet_->history().violation, ""); }

  void begin(int masters, int voters) {
    fleet_.emplace(1, masters, 3, voters);
    ASSERT_TRUE(commits());
    ASSERT_TRUE(settles());
  }

  bool settles() {
    fleet_->set_writing(false);
    const bool settled = fleet_->run_until([&] { return fleet_->is_settled(); });
    fleet_->set_writing(true);
    return settled;
  }

  bool commits(size_t count = 20, Duration limit = 30s) {
    const size_t goal = fleet_->committed(kShard) + count;
    return fleet_->run_until([&] { return fleet_->committed(kShard) >= goal; }, limit);
  }

  Duration time_to_new_leader() {
    const Duration start = fleet_->elapsed();
    fleet_->run_until([&] { return fleet_->sure_leader(kShard).value_or(1) != 1; });
    return fleet_->elapsed() - start;
  }

  // It gets 5 ms of 100, and so do the others that are paused.
  void run_in_a_scrap(int master) {
    machine(master).is_paused = true;
    fleet_->run(95ms);
    fleet_->heal();
    fleet_->run(5ms);
  }

  void recover_without_master_2() {
    fleet_->run(1s);
    for (const int master : {0, 1}) {
      Node& node = *machine(master).node;
      node.recover_without(node.known_runs(), {fleet_->id_of(2)});
    }
  }

  Fleet::Machine& machine(int master) { return (*fleet_)[master]; }

  std::optional<Fleet> fleet_;
};

}  // namespace poolkv::consensus
