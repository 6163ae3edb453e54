#include <gtest/gtest.h>

#include "base/format_mark.h"
#include "master/core/membership/fleet_state.h"
#include "master/core/shard_state/shard_snapshot.h"
#include "master/core/writer/voter.h"

namespace poolkv::master {
namespace {

// The root's state, and that of one shard which follows it.
class NamespacesTest : public testing::Test {
 protected:
  using Action = protocol::Action;
  using Outcome = protocol::WriteOutcome;
  static constexpr Incarnation kOwner{1};

  NamespacesTest() {
    root_.raise_format(kNewestFormat);
    to_root(SetSecret{{1, 2}});
    to_root(protocol::Register{{.name = "o0"}});
  }

  RootEffect to_root(const RootCommand& command) {
    return root_.apply(successor(root_.facts().version), command);
  }
  Effect to_shard(const ShardCommand& command) {
    return shard_.apply(index_ = successor(index_), command);
  }
  protocol::Namespace open(const std::string& name) {
    to_root(protocol::NamespaceRequest{.name = name});
    to_shard(root_.roster());
    return *root_.find_namespace(name);
  }
  std::string order(Action action, const std::string& name) {
    std::string error = to_root(protocol::Order{action, name}).result.value().error;
    to_shard(root_.roster());
    return error;
  }
  Outcome put(const protocol::Namespace& space, const Digest& key) {
    return to_shard(protocol::Put{.value = {key, {kOwner, ++sequence_}, 10},
                                  .holders = {kOwner},
                                  .pin = true,
                                  .if_absent = true,
                                  .space = space.id,
                                  .removals = space.removals})
        .decided.outcome;
  }
  bool has(const Digest& key) const { return shard_.records().contains(key); }
  void settle() { to_shard(Settle{index_}); }
  void restore_from_snapshot() {
    ShardSnapshot snapshot(shard_);
    ShardRestoration restoration([&](ShardState& state) { shard_ = std::move(state); });
    for (Bytes chunk; snapshot.next(chunk);) {
      ASSERT_TRUE(restoration.add(chunk));
    }
    ASSERT_TRUE(restoration.finish());
  }

  FleetState root_;
  ShardState shard_;
  LogIndex index_{};
  uint64_t sequence_ = 0;
};

TEST_F(NamespacesTest, AClearEndsOnlyItsOwnValuesAlsoInASnapshot) {
  put(open("a"), {1, 1});
  put(open("b"), {2, 2});
  put({}, {3, 3});
  EXPECT_EQ(order(Action::kClearNamespace, "a"), "");
  restore_from_snapshot();
  EXPECT_FALSE(has({1, 1}));
  EXPECT_TRUE(has({2, 2}) && has({3, 3}));
  EXPECT_EQ(shard_.values(), 2);
  EXPECT_NE(shard_.unsettled_clear(Digest{1, 1}), nullptr);
  EXPECT_LT(shard_.clears_hold_through(), root_.facts().version);
  EXPECT_TRUE(to_shard(Sweep{0}).swept.empty());

  settle();
  restore_from_snapshot();
  EXPECT_EQ(shard_.clears_hold_through(), root_.facts().version);
  EXPECT_EQ(to_shard(Sweep{0}).swept, (std::vector<Digest>{{1, 1}}));
  EXPECT_EQ(shard_.copies().at(kOwner), 2);
}

TEST_F(NamespacesTest, ASaveReplacesAClearedPinAndLeavesATombstone) {
  const protocol::Namespace space = open("a");
  put(space, {1, 1});
  order(Action::kClearNamespace, "a");
  EXPECT_EQ(put(space, {1, 1}), Outcome::kApplied);
  EXPECT_TRUE(shard_.has_tombstone({1, 1}));
  EXPECT_EQ(shard_.values(), 1);
}

TEST_F(NamespacesTest, NoClaimOrRepairRevivesAClearedValue) {
  const protocol::Namespace space = open("a");
  put(space, {1, 1});
  put(space, {2, 2});
  order(Action::kClearNamespace, "a");
  EXPECT_TRUE(to_shard(Inherit{{1, 1}, {kOwner, 1}, kOwner}).refused);
  EXPECT_FALSE(to_shard(protocol::Adopt{{kOwner, 3}, {2, 2}, {kOwner, 2}, kOwner}).event);
  EXPECT_EQ(shard_.records().size(), 0);
}

TEST_F(NamespacesTest, AVoterVouchesForNothingUntilTheClearIsSettled) {
  put(open("a"), {1, 1});
  Voter voter(shard_);
  voter.heed(consensus::VoterView{.voters = {MasterId{1}}});
  const auto vote = [&] { return voter.answer({.owner = kOwner, .key = {1, 1}}).vote; };
  EXPECT_TRUE(std::holds_alternative<protocol::Present>(vote()));

  to_root(protocol::Order{Action::kClearNamespace, "a"});
  const ShardCommand roster = root_.roster();
  voter.heed(Backlog::Appended{successor(index_), encode_marked(roster, kNewestFormat)});
  EXPECT_TRUE(std::holds_alternative<protocol::Abstains>(vote()));
  to_shard(roster);
  voter.on_applied(index_);
  EXPECT_TRUE(std::holds_alternative<protocol::Ending>(vote()));
  settle();
  EXPECT_TRUE(std::holds_alternative<protocol::Absent>(vote()));
}

TEST_F(NamespacesTest, ARequestThatComesAgainClearsNothing) {
  const protocol::Namespace space = open("a");
  const protocol::NamespaceRequest request{.name = "a", .cleared_after = root_.facts().version};
  for (uint64_t number = 1; number <= 2; ++number) {
    put(space, {number, number});
    to_root(request);
    to_shard(root_.roster());
  }
  EXPECT_FALSE(has({1, 1}));
  EXPECT_TRUE(has({2, 2}));
}

TEST_F(NamespacesTest, NoValueComesBackWhenTheGenerationsComeRound) {
  const protocol::Namespace space = open("a");
  order(Action::kClearNamespace, "a");
  put(space, {1, 1});
  for (uint32_t clears = 0; clears <= protocol::NamespaceGeneration::kCounts; ++clears) {
    order(Action::kClearNamespace, "a");
    settle();
    ASSERT_FALSE(has({1, 1})) << clears;
  }
}

TEST_F(NamespacesTest, ARemovedOneMakesRoomForAnotherAndTakesNoMoreValues) {
  const protocol::Namespace first = open("first");
  for (size_t count = 2; count < protocol::kMaxNamespaces; ++count) {
    open(std::to_string(count));
  }
  EXPECT_FALSE(root_.would_change({.name = "next"}));
  to_root(protocol::NamespaceRequest{.name = "next"});
  EXPECT_EQ(root_.find_namespace("next"), nullptr);

  put(first, {1, 1});
  EXPECT_NE(order(Action::kRemoveNamespace, ""), "");
  EXPECT_NE(order(Action::kRemoveNamespace, "next"), "");
  EXPECT_EQ(order(Action::kRemoveNamespace, "first"), "");
  EXPECT_FALSE(has({1, 1}));
  const protocol::Namespace next = open("next");
  EXPECT_EQ(next.id, first.id);
  EXPECT_NE(put(first, {1, 1}), Outcome::kApplied);
  EXPECT_EQ(put(next, {2, 2}), Outcome::kApplied);
}

TEST_F(NamespacesTest, NoKeysDigestIsANamespacesSecret) {
  const DigestSecret fleet{1, 2};
  const Digest of_key = digest_of("a", fleet);
  EXPECT_EQ(protocol::secret_of_namespace("", fleet), fleet);
  EXPECT_NE(protocol::secret_of_namespace("a", fleet), (DigestSecret{of_key.high, of_key.low}));
  EXPECT_NE(protocol::secret_of_namespace("a", fleet), protocol::secret_of_namespace("b", fleet));
}

}  // namespace
}  // namespace poolkv::master
