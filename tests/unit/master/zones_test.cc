#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "master/core/shard_leader/repair_targets.h"
#include "master/core/shard_leader/shortfall.h"

namespace poolkv::master {
namespace {

class Zones : public testing::Test {
 protected:
  Zones() { tell_root(SetSecret{{1, 2}}); }

  void tell_root(const RootCommand& command) {
    fleet_.apply(index_ = successor(index_), command);
    state_.apply(index_, fleet_.roster());
    shortfall_.step(Time{1h});
    targets_.list();
  }

  static protocol::OwnerIdentity identity(uint64_t number, const std::string& zone) {
    const std::string name = "o" + std::to_string(number);
    return {.name = name, .machine = name, .pool_bytes = kGiB, .nonce = number, .zone = zone};
  }

  Incarnation add(const std::string& zone, protocol::Fill fill = {.room = 50, .saved = 50}) {
    const Incarnation owner = successor(fleet_.facts().newest);
    tell_root(protocol::Register{identity(raw(owner), zone)});
    std::vector<Digest> cleared;
    leases_.open(owner, Epoch{1}, {}, Time{}, cleared);
    leases_.note_fill(owner, fill);
    return owner;
  }

  protocol::Record put(const protocol::Holders& holders, bool pin = false) {
    const Digest key{random_.next(), random_.next()};
    state_.apply(index_, protocol::Put{{key, {holders[0], ++puts_}, kKiB}, holders, pin});
    shortfall_.on_record_changed(key);
    shortfall_.step(Time{1h});
    return *state_.records().find(key);
  }

  // Those that are ever chosen in the place of the last holder.
  std::set<Incarnation> choices(const protocol::Record& record, Purpose purpose) {
    std::set<Incarnation> chosen;
    for (int draw = 0; draw < 200; ++draw) {
      const RepairTargets::Errand errand{record, protocol::named(record.holders).back(), purpose};
      if (const auto* target = targets_.choose(errand, random_.next())) {
        chosen.insert(target->owner);
      }
    }
    return chosen;
  }

  Random random_{1};
  LogIndex index_{};
  uint64_t puts_ = 0;
  FleetState fleet_;
  ShardState state_;
  ServingLeases leases_{GroupId{1}};
  ServingLeases no_leases_{GroupId{1}};
  Shortfall shortfall_{state_, no_leases_, Time{}};
  RepairTargets targets_{state_.roster(), shortfall_.zones(), fleet_, leases_};
};

TEST_F(Zones, AnOwnerThatRegisteredInTheOldFormatTellsItsZoneAndIsNotFenced) {
  const Incarnation owner = add("");
  tell_root(protocol::Register{identity(raw(owner), "a"), owner});
  ASSERT_NE(fleet_.find(owner), nullptr);
  EXPECT_EQ(*fleet_.find(owner)->identity.zone, "a");
  EXPECT_EQ(fleet_.find(owner)->changed_at, index_);
}

TEST_F(Zones, ARepairGoesToAnotherZoneThoughItsOwnHasFarMoreRoom) {
  const protocol::Record record = put({add("a"), add("b")});
  add("a", {.room = 100});
  const std::set others{add("b", {.saved = 95}), add("c", {.saved = 95})};
  EXPECT_EQ(choices(record, Purpose::kRepair), others);
  EXPECT_EQ(choices(record, Purpose::kDrain), others);
}

TEST_F(Zones, ARepairStaysInTheZoneOnceTheOthersKeepFailing) {
  const protocol::Record record = put({add("a"), add("b")});
  const Incarnation near = add("a");
  const Incarnation far = add("b");
  for (const Time now : {Time{1s}, Time{2s}, Time{3s}}) {
    EXPECT_EQ(choices(record, Purpose::kRepair), std::set{far});
    targets_.order({far}, {record, record.holders[1], Purpose::kRepair}, now);
    targets_.on_failed(record.value.key, now);
  }
  EXPECT_EQ(choices(record, Purpose::kRepair), std::set{near});
}

TEST_F(Zones, ARebalancingNeverBringsCopiesTogether) {
  const protocol::Record record = put({add("a"), add("b", {.pinned = 90})}, /*pin=*/true);
  add("a");
  EXPECT_TRUE(choices(record, Purpose::kRebalancing).empty());
  const Incarnation far = add("b");
  EXPECT_EQ(choices(record, Purpose::kRebalancing), std::set{far});
}

TEST_F(Zones, CopiesMoveApartOnlyToAnOwnerThatCanAffordThem) {
  const protocol::Record record = put({add("a"), add("a")}, /*pin=*/true);
  add("");
  add("b", {.saved = 95});
  add("b", {.room = 20, .pinned = 80, .saved = 80});
  EXPECT_TRUE(shortfall_.could_any_be_wider());
  EXPECT_TRUE(choices(record, Purpose::kSpread).empty());
  const Incarnation roomy = add("b");
  EXPECT_EQ(choices(record, Purpose::kSpread), std::set{roomy});
}

TEST_F(Zones, AFewOwnersAreNotGivenACopyOfEverythingInAnOversizedZone) {
  const protocol::Record record = put({add("a"), add("a")});
  EXPECT_EQ(shortfall_.in_one_zone(), 1);
  add("a");
  add("b");
  EXPECT_TRUE(shortfall_.could_any_be_wider());
  add("a");
  EXPECT_FALSE(shortfall_.could_any_be_wider());
  EXPECT_EQ(choices(record, Purpose::kRepair).size(), 3);
  EXPECT_EQ(shortfall_.in_one_zone(), 1);
}

TEST_F(Zones, ThreeCopiesTakeAsManyZonesAsThereAre) {
  put({add("a"), add("a"), add("b")});
  EXPECT_FALSE(shortfall_.could_any_be_wider());
  add("c");
  EXPECT_TRUE(shortfall_.could_any_be_wider());
  EXPECT_EQ(shortfall_.in_one_zone(), 0);
}

TEST_F(Zones, APutThatSharesAZoneIsNoticedAndOwnersWithoutOneShareNone) {
  const std::array owners{add("a"), add("a"), add("b"), add(""), add("")};
  put({owners[0], owners[2]});
  put({owners[3], owners[4]});
  EXPECT_EQ(shortfall_.in_one_zone(), 0);
  put({owners[0], owners[1]});
  EXPECT_EQ(shortfall_.in_one_zone(), 1);
}

TEST_F(Zones, ValuesThatNoLapHasCountedDoNotPassForSpread) {
  const std::array owners{add("a"), add("a"), add("b")};
  put({owners[0], owners[2]});
  Shortfall new_leaders(state_, leases_, Time{});
  EXPECT_EQ(new_leaders.in_one_zone(), 1);
  new_leaders.step(Time{1h});
  EXPECT_EQ(new_leaders.in_one_zone(), 0);

  const Digest key{1, 2};
  state_.apply(index_, protocol::Put{{key, {owners[0], ++puts_}, kKiB}, {owners[0], owners[1]}});
  new_leaders.on_record_changed(key);
  EXPECT_EQ(new_leaders.in_one_zone(), 1);
}

}  // namespace
}  // namespace poolkv::master
