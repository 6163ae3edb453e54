#include "master/core/shard_state/shard_state.h"

#include <gtest/gtest.h>

#include "master/core/shard_leader/shortfall.h"
#include "master/core/shard_state/shard_snapshot.h"

namespace poolkv::master {
namespace {

using protocol::OwnerState;
using protocol::WriteOutcome;

constexpr Digest kKey{1, 2};
constexpr Incarnation kA{1};
constexpr Incarnation kB{2};
constexpr Incarnation kBesideA{3};

class ShardStateTest : public testing::Test {
 protected:
  ShardStateTest() { set_roster({{kA, {}, 1}, {kB, {}, 2}, {kBesideA, {}, 1}}); }

  Effect apply(const ShardCommand& command) {
    return state_.apply(index_ = successor(index_), command);
  }
  WriteOutcome outcome(const ShardCommand& command) { return apply(command).decided.outcome; }
  void set_roster(std::vector<Roster::Entry> entries) {
    apply(Roster{successor(index_), kBesideA, std::move(entries)});
  }
  static protocol::Put put(uint64_t sequence) { return {{kKey, {kA, sequence}}, {kA, kB}}; }
  static protocol::Put put_if_absent(uint64_t sequence) {
    return {{kKey, {kA, sequence}}, {kA, kB}, /*pin=*/false, /*if_absent=*/true};
  }
  protocol::Record record() const { return *state_.records().find(kKey); }

  ShardState state_;
  LogIndex index_{};
};

TEST_F(ShardStateTest, APutThatIsSentAgainDoesNotUndoALaterOne) {
  apply(put(1));
  apply(put(2));
  EXPECT_EQ(outcome(put(1)), WriteOutcome::kApplied);
  EXPECT_EQ(record().value.id.sequence, 2);
}

TEST_F(ShardStateTest, DigestsThatAreChosenToCollideCannotMakeAPageLong) {
  const auto put_of = [](uint64_t sequence, Digest key) {
    return protocol::Put{{key, {kA, sequence}}, {kA, kB}};
  };
  for (uint64_t number = 1; number <= 2000; ++number) {
    ASSERT_EQ(outcome(put_of(number, {number, 0})),
              number <= 1024 ? WriteOutcome::kApplied : WriteOutcome::kOverloaded);
  }
  EXPECT_EQ(outcome(put_of(2001, {1, 0})), WriteOutcome::kApplied) << "an overwrite adds nothing";
  EXPECT_EQ(outcome(put_of(2002, {1, 1})), WriteOutcome::kApplied) << "it has another page";
}

TEST_F(ShardStateTest, AnAbortedPutNeverApplies) {
  apply(protocol::Abort{{kA, 1}, kKey, kB});
  EXPECT_EQ(outcome(put(1)), WriteOutcome::kTimedOut);
  EXPECT_EQ(state_.records().size(), 0);
}

TEST_F(ShardStateTest, ADisownedCopyNoLongerCounts) {
  apply(put(1));
  EXPECT_EQ(apply(protocol::Disown{{kB, 1}, kKey, {kA, 1}}).event, protocol::EventKind::kBadCopy);
  EXPECT_EQ(state_.missing_copies(), 1);
  protocol::Put again = put(2);
  again.if_absent = true;
  EXPECT_EQ(outcome(again), WriteOutcome::kApplied);
  EXPECT_EQ(state_.missing_copies(), 0);
}

TEST_F(ShardStateTest, AFencedHolderIsShownAsAVacancyAndASilentOneAsItself) {
  set_roster({{kB, OwnerState::kSilent, 2}});
  protocol::Holders holders{kA, kB};
  state_.roster().hide_fenced(holders);
  EXPECT_EQ(holders, (protocol::Holders{protocol::kVacancy, kB}));
}

TEST_F(ShardStateTest, AValueThatLacksTwoCopiesIsOneValueShort) {
  constexpr uint64_t kValues = 30'000;  // More than one step walks.
  for (uint64_t index = 1; index <= kValues; ++index) {
    const Digest key = digest_of(std::to_string(index), {});
    const std::array<protocol::Holders, 3> holders{{{kA, kB}, {kBesideA, kB}, {kBesideA}}};
    apply(protocol::Put{{key, {kA, index}}, holders[index % 3]});
  }
  const ServingLeases leases(GroupId{1});
  Shortfall shortfall(state_, leases, Time{});
  shortfall.step(Time{1h});
  EXPECT_TRUE(shortfall.is_none());
  EXPECT_EQ(shortfall.values(), 0);

  set_roster({{kA, OwnerState::kSilent, 1}, {kB, OwnerState::kSilent, 2}, {kBesideA, {}, 1}});
  EXPECT_FALSE(shortfall.is_none());
  EXPECT_EQ(state_.missing_copies(), kValues);
  for (int step = 0; step < 20; ++step) {
    EXPECT_EQ(shortfall.values(), kValues * 2 / 3);
    shortfall.step(Time{1h});
  }

  set_roster({{kA, OwnerState::kSilent, 1}, {kB, {}, 2}, {kBesideA, OwnerState::kSilent, 1}});
  for (int step = 0; step < 40; ++step) {
    shortfall.step(Time{1h});
  }
  EXPECT_EQ(shortfall.values(), kValues);
}

TEST_F(ShardStateTest, ADisownThatIsSentAgainLeavesTheSameOwnersRepairAlone) {
  apply(put(1));
  const protocol::Disown disown{{kB, 1}, kKey, {kA, 1}};
  apply(disown);
  apply(protocol::Adopt{{kB, 2}, kKey, {kA, 1}, protocol::kVacancy});
  apply(disown);
  EXPECT_EQ(record().holders, (protocol::Holders{kA, kB}));
}

TEST_F(ShardStateTest, ADisownOfAnEarlierValueChangesNothing) {
  apply(put(1));
  apply(put(2));
  apply(protocol::Disown{{kB, 1}, kKey, {kA, 1}});
  EXPECT_EQ(record().holders, (protocol::Holders{kA, kB}));
}

TEST_F(ShardStateTest, TheLastHolderToDisownEndsTheValueAndIsToldOfThat) {
  apply(put(1));
  apply(protocol::Disown{{kB, 1}, kKey, {kA, 1}});
  const Effect effect = apply(protocol::Disown{{kA, 2}, kKey, {kA, 1}});
  EXPECT_EQ(effect.event, protocol::EventKind::kLoss);
  EXPECT_TRUE(effect.ended && protocol::names(effect.ended->holders, kA));
  EXPECT_EQ(state_.tombstones().size(), 1);
  EXPECT_TRUE(state_.copies().empty());
}

TEST_F(ShardStateTest, IfAbsentEndsOnlyADegradedValueAndAsAnEviction) {
  apply(put(1));
  EXPECT_EQ(outcome(put_if_absent(2)), WriteOutcome::kKeyTaken);

  set_roster({{kA, {}, 1}, {kB, OwnerState::kSilent, 2}});
  const Effect effect = apply(put_if_absent(3));
  EXPECT_EQ(effect.decided.outcome, WriteOutcome::kApplied);
  EXPECT_EQ(effect.event, protocol::EventKind::kEviction);
  EXPECT_EQ(effect.ended.value().value.id.sequence, 1);
}

TEST_F(ShardStateTest, IfAbsentEndsAPinnedValueOnlyOnceThatIsLost) {
  apply(protocol::Put{{kKey, {kB, 1}}, {kB, kBesideA}, /*pin=*/true});
  protocol::Put again{{kKey, {kA, 1}}, {kA}, /*pin=*/true, /*if_absent=*/true};
  set_roster({{kA, {}, 1}, {kB, OwnerState::kSilent, 2}});
  EXPECT_EQ(outcome(again), WriteOutcome::kKeyTaken);

  set_roster({{kA, {}, 1}});
  again.value.id.sequence = 2;
  EXPECT_EQ(apply(again).event, protocol::EventKind::kLoss);
  EXPECT_EQ(record().value.id, again.value.id);
}

TEST_F(ShardStateTest, APutThatIsTurnedDownPinsNothingHoweverOftenItIsSent) {
  apply(put(1));
  protocol::Put again = put_if_absent(2);
  again.pin = true;
  EXPECT_EQ(outcome(again), WriteOutcome::kKeyTaken);
  EXPECT_FALSE(record().pinned);
  apply(protocol::Delete{{kB, 1}, kKey});
  EXPECT_EQ(outcome(again), WriteOutcome::kKeyTaken);
}

TEST_F(ShardStateTest, APinIsOnlyForTheValueThatItNames) {
  apply(put(1));
  apply(put(2));
  EXPECT_EQ(outcome(protocol::Pin{{kB, 1}, kKey, {kA, 1}}), WriteOutcome::kTimedOut);
  EXPECT_FALSE(record().pinned);
  EXPECT_EQ(outcome(protocol::Pin{{kB, 2}, kKey, {kA, 2}}), WriteOutcome::kApplied);
  EXPECT_TRUE(record().pinned);
}

TEST_F(ShardStateTest, ARepairNeverPutsTwoCopiesOnOneMachine) {
  apply(put(1));
  EXPECT_NE(outcome(protocol::Adopt{{kBesideA, 1}, kKey, {kA, 1}, kB}), WriteOutcome::kApplied);
  EXPECT_EQ(outcome(protocol::Adopt{{kBesideA, 2}, kKey, {kA, 1}, kA}), WriteOutcome::kApplied);
}

TEST_F(ShardStateTest, OnlyAValueWhoseHoldersAreAllFencedIsLost) {
  apply(put(1));
  set_roster({{kB, OwnerState::kSilent, 2}});
  EXPECT_FALSE(apply(Lose{kKey}).ended);
  set_roster({});
  EXPECT_EQ(apply(Lose{kKey}).event, protocol::EventKind::kLoss);
}

TEST_F(ShardStateTest, NamesTheStripesThatCommandsWillChange) {
  const auto stripes = [&](ShardCommand command) {
    return state_.stripes_changed_by({&command, 1});
  };
  apply(put(1));
  EXPECT_TRUE(stripes(put(2)).test(stripe_of(kKey)));
  apply(put(2));
  EXPECT_TRUE(stripes(Settle{index_}).none());
  EXPECT_TRUE(stripes(Roster{}).all());
}

TEST_F(ShardStateTest, ASnapshotKeepsRecordsTombstonesFencesAndDecisions) {
  apply(put(1));
  apply(put(2));
  set_roster({{kA, {}, 1}, {kB, {}, 2}});
  ShardSnapshot snapshot(state_);
  state_ = {};
  ShardRestoration restoration([&](ShardState& state) { state_ = std::move(state); });
  for (Bytes chunk; snapshot.next(chunk);) {
    ASSERT_TRUE(restoration.add(chunk));
  }
  ASSERT_TRUE(restoration.finish());

  EXPECT_EQ(state_.tombstones().size(), 1);
  EXPECT_EQ(state_.unsettled_fence(), index_);
  EXPECT_EQ(state_.copies().at(kB), 1);
  apply(put(1));
  EXPECT_EQ(record().value.id.sequence, 2);
}

TEST_F(ShardStateTest, AMarkOutlastsASnapshotAndPassesOnlyToAnHeir) {
  constexpr Incarnation kHeir{4};
  constexpr protocol::DiskMark kMark{kA, 7};
  apply(protocol::NoteMark{kMark});
  apply(protocol::NoteMark{{kA, 6}});
  apply(protocol::NoteMark{{kB, 1}});
  Roster roster{successor(index_), kHeir, {{kHeir, {}, 1}}, Format::k13};
  roster.awaited->push_back({kA, kHeir});
  apply(roster);
  apply(protocol::NoteMark{{kB, 2}});

  ShardSnapshot snapshot(state_);
  state_ = {};
  ShardRestoration restoration([&](ShardState& state) { state_ = std::move(state); });
  for (Bytes chunk; snapshot.next(chunk);) {
    ASSERT_TRUE(restoration.add(chunk));
  }
  ASSERT_TRUE(restoration.finish());
  EXPECT_EQ(state_.marks().all(), (MarkTable::Marks{{kHeir, kMark}}));
}

}  // namespace
}  // namespace poolkv::master
