// What the master's threads must get right between them, in orders that chance would seldom bring.
#include <gtest/gtest.h>

#include "master/core/shard_state/shard_snapshot.h"
#include "protocol/timing.h"
#include "unit/cores/rig.h"

namespace poolkv {
namespace {

constexpr GroupId kOnlyShard{1};

class ThreadsTest : public testing::Test {
 protected:
  Rig rig_;
  master::Shard& shard_ = static_cast<master::Shard&>(rig_.machine(kOnlyShard));
};

TEST_F(ThreadsTest, AFenceOutlastsARenewalThatWasGrantedAfterItsThreadReadTheClock) {
  rig_.pass(2s);
  rig_.set_clock_lag(1s);
  const LinkId tool{100};
  const protocol::ToMaster order = protocol::Order{protocol::Action::kRemoveOwner, "1"};
  rig_.frontend().on_link_up(tool, protocol::Party::kOperator, "operator", kNewestFormat);
  ASSERT_TRUE(rig_.frontend().on_batch(tool, encode(order), rig_.now()));
  const Time end = rig_.now() + 1s;
  while (shard_.state().unsettled_fence() == LogIndex{} && rig_.now() < end) {
    rig_.pass(10ms);  // Until the removal has passed the count of last copies.
  }
  rig_.pass(protocol::kServingLease - protocol::kRenewalInterval);
  EXPECT_NE(shard_.state().unsettled_fence(), LogIndex{});
  rig_.pass(500ms);
  EXPECT_EQ(shard_.state().unsettled_fence(), LogIndex{});
}

TEST_F(ThreadsTest, AReplicaAbstainsUntilItsWriterHasCarriedOutWhatIsCommitted) {
  shard_.follow();
  shard_.on_voter_view({.voters = {MasterId{1}}});
  const Incarnation writer = shard_.state().roster().entries.front().incarnation;
  Bytes entry;
  append_mark(kNewestFormat, entry);
  for (uint64_t key = 1; key <= 100; ++key) {
    const protocol::Put put{.value = {{key, key}, {writer, 1000 + key}}, .holders = {writer}};
    encode(master::ShardCommand(put), kNewestFormat, entry);
  }
  shard_.appended(LogIndex{1000}, entry);
  shard_.apply(LogIndex{1000}, entry, rig_.now());
  const protocol::QuorumLookup lookup{.owner = writer, .key = {1, 1}};
  EXPECT_TRUE(std::holds_alternative<protocol::Abstains>(shard_.answer(lookup).vote));
  rig_.pass(1ms);
  EXPECT_TRUE(std::holds_alternative<protocol::Present>(shard_.answer(lookup).vote));
}

TEST_F(ThreadsTest, AReplicaThatLearnsOfAResetFromASnapshotForgetsItsOldRoster) {
  shard_.follow();
  shard_.on_voter_view({.voters = {MasterId{1}}});
  const master::Roster roster = shard_.state().roster();
  shard_.appended(LogIndex{1000}, encode(master::ShardCommand(roster)));
  master::ShardState empty;
  master::ShardSnapshot snapshot(empty);
  const auto restoration = shard_.restore();
  for (Bytes chunk; snapshot.next(chunk);) {
    ASSERT_TRUE(restoration->add(chunk));
  }
  ASSERT_TRUE(restoration->finish());
  const protocol::QuorumLookup lookup{.owner = roster.entries.front().incarnation, .key = {1, 1}};
  EXPECT_TRUE(std::holds_alternative<protocol::Abstains>(shard_.answer(lookup).vote));
}

}  // namespace
}  // namespace poolkv
