#include "master/core/membership/machines.h"

#include <gtest/gtest.h>

#include "master/core/membership/fleet_state.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {
namespace {

using protocol::OwnerIdentity;
using protocol::PoolId;

// The root and one shard. Each owner's host has that owner's name.
class MachinesTest : public testing::Test {
 protected:
  MachinesTest() {
    root_.raise_format(Format::k13);
    order(SetSecret{{1, 2}});
  }

  void order(const RootCommand& command) {
    root_.apply(index_ = successor(index_), command);
    shard_.apply(index_, root_.roster());
  }
  void start(const std::string& name, uint64_t kernel, PoolId pool = {}, bool is_named = false) {
    const OwnerIdentity identity{.name = name,
                                 .machine = name,
                                 .nonce = raw(index_),
                                 .kernel = kernel,
                                 .is_machine_named = is_named};
    const protocol::Register request{identity, latest_[name], pool};
    if (const protocol::Member* predecessor = root_.find(request.replaces);
        predecessor != nullptr && !is_old_log_) {
      if (const auto first = keep_machine_from(request, *predecessor)) {
        order(*first);
      }
    }
    order(request);
    latest_[name] = root_.facts().newest;
  }
  void start_named(const std::string& name, uint64_t kernel) { start(name, kernel, {}, true); }
  OwnerIdentity identity_of(const std::string& name) { return *root_.identity_of(latest_[name]); }
  std::string machines() {  // In the order of the owners' names.
    std::string all;
    for (const auto& [name, incarnation] : latest_) {
      all += identity_of(name).machine;
    }
    return all;
  }

  FleetState root_;
  ShardState shard_;
  LogIndex index_{};
  bool is_old_log_ = false;
  std::map<std::string, Incarnation> latest_;
};

TEST_F(MachinesTest, OwnersOnOneKernelHaveTheNameOfTheOldest) {
  start("b", 1);
  start("a", 1);
  start("c", 2);
  EXPECT_EQ(machines(), "bbc");
  start("b", 1);
  EXPECT_EQ(machines(), "bbc");
}

TEST_F(MachinesTest, AnOperatorsNamesStandAndAreJoined) {
  start("a", 1);
  start_named("b", 1);
  start_named("c", 1);
  start("d", 1);
  EXPECT_EQ(machines(), "bbcb");
}

TEST_F(MachinesTest, HeirsArePartedOrJoinedByTheKernelsThatTheyHaveNow) {
  start("a", 1, PoolId{11});
  start("b", 1, PoolId{12});
  start("b", 2, PoolId{12});
  EXPECT_EQ(machines(), "ab");
  start("a", 2, PoolId{11});
  EXPECT_EQ(machines(), "bb");
}

TEST_F(MachinesTest, HeirsInAnOldLogKeepTheName) {
  is_old_log_ = true;
  start("a", 1, PoolId{11});
  start("b", 1, PoolId{12});
  start("b", 2, PoolId{12});
  EXPECT_EQ(machines(), "aa");
  start("a", 2, PoolId{11});
  EXPECT_EQ(machines(), "aa");
}

TEST_F(MachinesTest, AnOwnerThatMovesToAnotherHostLeavesTheMachine) {
  start("a", 1, PoolId{11});
  start("b", 1, PoolId{12});
  start("b", 2, PoolId{13});
  EXPECT_EQ(machines(), "ab");
}

TEST_F(MachinesTest, CopiesCountAsOneOnceTheirRunningHoldersTellOfOneKernel) {
  start("a", 0);
  start("b", 0);
  const protocol::Put put{{{1, 2}, {latest_["a"], 1}}, {latest_["a"], latest_["b"]}};
  shard_.apply(index_ = successor(index_), put);
  EXPECT_EQ(shard_.doubled_values(), 0);
  for (const auto& [name, incarnation] : latest_) {
    OwnerIdentity identity = identity_of(name);
    identity.kernel = 1;
    order(protocol::Register{identity, incarnation});
  }
  EXPECT_EQ(machines(), "aa");
  EXPECT_EQ(shard_.doubled_values(), 1);
}

}  // namespace
}  // namespace poolkv::master
