// How a shard's state keeps a replaced holder until its successor has synced.
#include <gtest/gtest.h>

#include "master/core/shard_state/shard_snapshot.h"

namespace poolkv::master {
namespace {

// The value begins on the first two of five owners.
class HandoversTest : public testing::Test {
 protected:
  using enum protocol::RowState;
  using Owners = std::vector<Incarnation>;

  static constexpr Digest kMoving{1, 2};
  static constexpr WriteId kValue{Incarnation{1}, 1};

  HandoversTest() {
    keep({1, 2, 3, 4, 5});
    apply(protocol::Put{{kMoving, kValue}, {Incarnation{1}, Incarnation{2}}});
  }

  static Owners owners(std::initializer_list<uint32_t> numbers) {
    Owners all;
    for (const uint32_t number : numbers) {
      all.push_back(Incarnation{number});
    }
    return all;
  }

  Effect apply(const ShardCommand& command) {
    return state_.apply(index_ = successor(index_), command);
  }

  // The others are fenced.
  void keep(std::initializer_list<uint32_t> numbers, std::vector<Roster::Awaited> awaited = {}) {
    Roster roster{.version = successor(index_), .newest = Incarnation{6}};
    for (const Incarnation owner : owners(numbers)) {
      roster.entries.push_back({owner, {}, raw(owner)});
    }
    roster.format = Format::k13;
    roster.awaited = std::move(awaited);
    apply(roster);
  }

  WriteId write_of(uint32_t owner) const { return {Incarnation{owner}, raw(index_)}; }
  void move(uint32_t from, uint32_t to) {
    apply(protocol::Adopt{write_of(to), kMoving, kValue, Incarnation{from}, 0, true});
  }
  Effect report(uint32_t sender, protocol::RowState state) {
    return apply(protocol::RowReport{kMoving, kValue, Incarnation{sender}, state});
  }

  Owners formers() const {
    const Handover* handover = state_.handovers().find(kMoving);
    return handover != nullptr ? handover->formers : Owners{};
  }
  Owners holders() const {
    const auto record = state_.records().find(kMoving);
    const auto named = protocol::named(record->holders);
    return {named.begin(), named.end()};
  }

  ShardState state_;
  LogIndex index_{};
};

TEST_F(HandoversTest, FormerHoldersGoOnlyWhenEveryNewOneHasSynced) {
  move(1, 3);
  move(2, 4);
  move(4, 5);
  report(3, kSynced);
  report(4, kSynced);  // Too late: it has been replaced.
  EXPECT_EQ(formers(), owners({1, 2, 4}));
  EXPECT_EQ(report(5, kSynced).released.size(), 3);
  EXPECT_TRUE(state_.handovers().all().empty());
  EXPECT_TRUE(state_.handovers().copies().empty());
}

TEST_F(HandoversTest, AHolderThatCannotWriteReleasesThemUnlessAPinHasComeFirst) {
  move(1, 3);
  report(3, kUnwritable);
  EXPECT_EQ(formers(), owners({}));

  move(2, 4);
  apply(protocol::Pin{write_of(4), kMoving, kValue});
  report(4, kUnwritable);
  EXPECT_EQ(formers(), owners({2}));
}

TEST_F(HandoversTest, TheyEndWithTheirValue) {
  move(1, 3);
  const Effect overwrite =
      apply(protocol::Put{{kMoving, write_of(4)}, {Incarnation{4}, Incarnation{5}}});
  ASSERT_EQ(overwrite.released.size(), 1);
  EXPECT_EQ(overwrite.released[0].second.value, kValue);
  EXPECT_TRUE(state_.handovers().copies().empty());
}

TEST_F(HandoversTest, AValueFallsBackToThemAndIsLostOnlyWithoutAny) {
  move(1, 3);
  move(2, 4);
  keep({1, 4, 5});
  EXPECT_EQ(formers(), owners({1}));
  EXPECT_FALSE(apply(protocol::Disown{write_of(4), kMoving, kValue}).ended);
  ASSERT_FALSE(apply(Lose{kMoving}).ended);
  EXPECT_EQ(holders(), (Owners{Incarnation{1}, protocol::kVacancy}));

  report(1, kMissing);  // Said as a former holder.
  EXPECT_EQ(holders().front(), Incarnation{1});
  keep({4, 5});
  EXPECT_EQ(apply(Lose{kMoving}).event, protocol::EventKind::kLoss);
}

TEST_F(HandoversTest, AnHeirBecomesAFormerHolderByItsClaim) {
  move(1, 3);
  keep({2, 3, 4, 6}, {{Incarnation{1}, Incarnation{6}}});
  EXPECT_TRUE(apply(Inherit{kMoving, kValue, Incarnation{4}}).refused);
  EXPECT_EQ(apply(Inherit{kMoving, kValue, Incarnation{6}}).retained, Incarnation{6});
  keep({2, 3, 4, 6});
  EXPECT_EQ(formers(), owners({6}));
}

TEST_F(HandoversTest, OneChangesPlacesWithAnAwaitedHolderAndWithNoOther) {
  const Reinstate reinstate{kMoving, Incarnation{1}, Incarnation{3}};
  move(1, 3);
  apply(reinstate);
  EXPECT_EQ(holders(), owners({3, 2}));

  keep({1, 2, 4, 6}, {{Incarnation{3}, Incarnation{6}}});
  apply(reinstate);
  EXPECT_EQ(holders(), owners({1, 2}));
  EXPECT_EQ(formers(), owners({3}));
  EXPECT_EQ(report(1, kSynced).released.size(), 1);
}

TEST_F(HandoversTest, ASnapshotKeepsThemAndWhatTheyWaitFor) {
  move(1, 3);
  move(2, 4);
  report(3, kSynced);
  ShardSnapshot snapshot(state_);
  state_ = {};
  ShardRestoration restoration([&](ShardState& state) { state_ = std::move(state); });
  for (Bytes chunk; snapshot.next(chunk);) {
    ASSERT_TRUE(restoration.add(chunk));
  }
  ASSERT_TRUE(restoration.finish());

  EXPECT_EQ(formers(), owners({1, 2}));
  EXPECT_EQ(state_.handovers().copies().at(Incarnation{2}), 1);
  EXPECT_EQ(report(4, kSynced).released.size(), 2);
}

}  // namespace
}  // namespace poolkv::master
