// The shard's leader, master 1, and master 0 send each other what no honest master would.
#include <gmock/gmock.h>

#include "base/format_mark.h"
#include "consensus/snapshot/snapshot.h"
#include "unit/consensus/fleet.h"

namespace poolkv::consensus {
namespace {

class LiesTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(commits());
    fleet_.set_writing(false);
    ASSERT_TRUE(fleet_.run_until([&] { return fleet_.is_settled(); }));
    log_ = fleet_.replicas(0).at(raw(kShard)).log;
  }

  void TearDown() override {
    fleet_.set_writing(true);
    EXPECT_TRUE(commits());
    fleet_.set_writing(false);
    EXPECT_TRUE(fleet_.run_until([&] { return fleet_.is_settled(); }));
    EXPECT_EQ(fleet_.history().violation, "");
  }

  bool commits() {
    const size_t goal = fleet_.committed(kShard) + 20;
    return fleet_.run_until([&] { return fleet_.committed(kShard) >= goal; });
  }

  RaftMessage from_leader(RaftType type) const {
    return {type, fleet_.id_of(1), fleet_.id_of(0), log_.term, log_.last, log_.last.index};
  }

  // It says that they are all committed.
  RaftMessage append_of(const std::vector<MemberChange>& changes) const {
    RaftMessage append = from_leader(RaftType::kAppend);
    for (const MemberChange& change : changes) {
      append.commit = successor(append.commit);
      append.entries.push_back({{log_.term, append.commit}, true, encode(change)});
    }
    return append;
  }

  bool is_taken(const RaftMessage& message) { return fleet_.forge(1, 0, {{kShard, message}}); }

  Fleet fleet_{1, 3, 3, 3};
  LogSummary log_;
};

TEST_F(LiesTest, AHeartbeatCommitsNothingBeyondTheLog) {
  RaftMessage heartbeat = from_leader(RaftType::kHeartbeat);
  EXPECT_TRUE(is_taken(heartbeat));
  heartbeat.commit = successor(heartbeat.commit);
  EXPECT_FALSE(is_taken(heartbeat));
}

TEST_F(LiesTest, NoChangesRemoveEveryVoter) {
  EXPECT_FALSE(is_taken(append_of({{Role::kNone, fleet_.id_of(0)},
                                   {Role::kLearner, fleet_.id_of(1)},
                                   {Role::kNone, fleet_.id_of(2)}})));
}

TEST_F(LiesTest, AVoterSharesItsVoteWithOneSuccessorAtMost) {
  const auto disk = [&](uint64_t later) { return MasterId{raw(fleet_.id_of(2)) + later}; };
  EXPECT_FALSE(is_taken(append_of({{Role::kVoter, disk(0)}})));
  EXPECT_FALSE(is_taken(append_of({{Role::kVoter, disk(1)}, {Role::kVoter, disk(2)}})));
}

TEST_F(LiesTest, NoMemberHasOneOfRaftsOwnIds) {
  for (const uint64_t id : {uint64_t{0}, uint64_t{1}, UINT64_MAX}) {
    EXPECT_FALSE(is_taken(append_of({{Role::kLearner, MasterId{id}}})));
  }
}

TEST_F(LiesTest, NoTermIsAboutToWrapRound) {
  RaftMessage reply = from_leader(RaftType::kAppendReply);
  reply.term = Term{UINT64_MAX};
  EXPECT_FALSE(is_taken(reply));
}

TEST_F(LiesTest, OnlyARequestForAVoteEndsAHandover) {
  RaftMessage reply = from_leader(RaftType::kHeartbeatReply);
  std::swap(reply.from, reply.to);
  reply.ends_handover = true;
  EXPECT_FALSE(fleet_.forge(0, 1, {{kShard, reply}}));
}

TEST_F(LiesTest, NoSnapshotIsTakenWhoseMembersRaftCouldNotStartWith) {
  const MasterId twice = fleet_.id_of(2);
  const SnapshotHeader header{.term = log_.term,
                              .last = {log_.term, successor(log_.last.index)},
                              .membership = {.learners = {twice, twice}},
                              .membership_history = log_.membership_history,
                              .commit_history = {{log_.term_span}}};
  const Chunk first{.term = log_.term, .bytes = encode_marked(header, kOldestFormat)};
  const Chunk end{.term = log_.term, .number = 1, .is_end = true};
  fleet_.forge(1, 0, {{kShard, first}, {kShard, end}});
  EXPECT_EQ(fleet_.total(&Counters::snapshots_received), 0);
}

}  // namespace
}  // namespace poolkv::consensus
