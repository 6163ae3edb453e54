#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using owner::Allegiance;
using protocol::Affiliation;
using protocol::FleetId;

constexpr FleetId kOurs{1};
constexpr FleetId kTheirs{2};
constexpr Time kStart{1s};
constexpr Time kLater = kStart + 2 * Allegiance::kRootGoneAfter;

const Allegiance::Addresses kConfigured{"1", "2", "3"};

// Its masters are named as their addresses are.
Affiliation of(FleetId fleet, bool leads_root = false, uint64_t version = 1,
               const Allegiance::Addresses& addresses = kConfigured) {
  Affiliation affiliation{fleet, leads_root, fleet, LogIndex{version}};
  for (const std::string& address : addresses) {
    affiliation.masters.push_back({.name = address, .address = address});
  }
  return affiliation;
}

// On a new link, to the address with that number.
void hear(Allegiance& allegiance, uint64_t link, const Affiliation& affiliation, Time now) {
  allegiance.on_link_up(LinkId{link}, {std::to_string(link), std::to_string(link)});
  allegiance.on_affiliation(LinkId{link}, affiliation, now);
}

Allegiance joined() {
  Allegiance allegiance(kConfigured);
  hear(allegiance, 1, of(kOurs, true), kStart);
  hear(allegiance, 2, of(kOurs), kStart);
  EXPECT_TRUE(allegiance.choose(kStart));
  return allegiance;
}

void tell(Rig& rig, LinkId link, const protocol::FromMaster& message) {
  ASSERT_TRUE(rig.owner(0).on_master_batch(link, encode(message), rig.now()));
}

TEST(Allegiance, GoesToTheSameFleetInWhateverOrderAndHoweverLateTheMastersAreHeard) {
  const std::array masters{of(kOurs, true), of(kOurs), of(kTheirs, true), Affiliation{}};
  std::array<size_t, 4> order{0, 1, 2, 3};
  do {
    Allegiance allegiance(kConfigured);
    Time now = kStart;
    for (const size_t place : order) {
      hear(allegiance, place + 1, masters[place], now);
      now += 1h;
      allegiance.choose(now);
      EXPECT_FALSE(allegiance.is_own(LinkId{3}));
    }
    for (const size_t place : order) {
      EXPECT_EQ(allegiance.is_own(LinkId{place + 1}), masters[place].fleet == kOurs);
    }
  } while (std::ranges::next_permutation(order).found);
}

TEST(Allegiance, AMasterThatAnswersAtTwoAddressesIsNoMajority) {
  Allegiance allegiance(kConfigured);
  hear(allegiance, 1, of(kTheirs, true), kStart);
  allegiance.on_link_up(LinkId{2}, {"1", "2"});
  allegiance.on_affiliation(LinkId{2}, of(kTheirs, true), kStart);
  EXPECT_FALSE(allegiance.choose(kLater));
}

TEST(Allegiance, TakesTheLatestAddressesFromAnyMasterAndIsServedOnlyAtThose) {
  Allegiance allegiance = joined();
  const Affiliation moved = of(kOurs, false, 2, {"1", "2", "4"});
  hear(allegiance, 3, moved, kStart);
  hear(allegiance, 4, of(kOurs), kStart);
  EXPECT_EQ(allegiance.masters(), moved.masters);
  EXPECT_FALSE(allegiance.is_own(LinkId{3}));
  EXPECT_FALSE(allegiance.check_in(LinkId{3}, kStart).is_answered);
  EXPECT_TRUE(allegiance.is_own(LinkId{4}));
}

TEST(Allegiance, AMasterReachesOnlyTheOwnersThatItAnswersInTimeForALease) {
  Rig rig;
  const auto reach_with = [&](Duration latency) {
    rig.set_latency(0, latency);
    rig.pass(3s);
    return rig.reach();
  };
  EXPECT_EQ(reach_with(700ms), Rig::kOwners);
  EXPECT_EQ(reach_with(900ms), Rig::kOwners - 1);
  EXPECT_EQ(reach_with(1200ms), Rig::kOwners - 1);
  EXPECT_EQ(reach_with(0ms), Rig::kOwners);
}

TEST(Allegiance, OutlastsItsRootWhileTheOtherFleetHasAMinorityOfTheMasters) {
  Allegiance allegiance = joined();
  allegiance.on_link_down(LinkId{1});
  allegiance.on_link_down(LinkId{2});
  hear(allegiance, 3, of(kTheirs, true), kLater);
  EXPECT_FALSE(allegiance.successor(kLater));
  hear(allegiance, 2, of(kTheirs), kLater);
  EXPECT_TRUE(allegiance.successor(kLater));
}

TEST(Allegiance, HoldsWhileItsOwnRootAnswers) {
  Allegiance allegiance = joined();
  hear(allegiance, 1, of(kOurs, true), kLater);
  hear(allegiance, 2, of(kTheirs), kLater);
  hear(allegiance, 3, of(kTheirs, true), kLater);
  EXPECT_FALSE(allegiance.successor(kLater + 1s));
}

TEST(Allegiance, FollowsAResetOnOneMastersWordAndNeverGoesBack) {
  Allegiance allegiance = joined();
  Affiliation reset = of(kTheirs, false, 1000);
  reset.origin = kOurs;
  hear(allegiance, 3, reset, kStart);
  Allegiance next_run(kConfigured, allegiance.successor(kStart).value_or(Affiliation{}));

  hear(next_run, 1, of(kOurs, true), kStart);
  hear(next_run, 3, reset, kStart);
  EXPECT_TRUE(next_run.is_own(LinkId{3}));
  hear(next_run, 2, of(kOurs), kLater);
  EXPECT_FALSE(next_run.successor(kLater));
}

TEST(Allegiance, TellsEachMasterWhichDisksOfItsFleetHaveLatelyAnswered) {
  Allegiance allegiance = joined();
  const auto answer = [&](uint64_t link, Affiliation affiliation, Time now) {
    affiliation.disk = MasterId{link};
    hear(allegiance, link, affiliation, now);
  };
  answer(1, of(kOurs), kStart);
  answer(2, of(kOurs), kLater);
  answer(3, of(kOurs), kLater);
  answer(4, of(kTheirs), kLater);
  answer(5, {}, kLater);
  const auto heard = [&](uint64_t link) { return allegiance.check_in(LinkId{link}, kLater).heard; };
  EXPECT_EQ(heard(2), (std::vector{MasterId{2}, MasterId{3}}));
  EXPECT_EQ(heard(4), (std::vector{MasterId{4}}));
  EXPECT_EQ(heard(5), (std::vector{MasterId{2}, MasterId{3}, MasterId{5}}));
}

TEST(Allegiance, TellsAMasterThatHasMissedAResetWhichDisksHaveGoneOn) {
  Affiliation before = of(kOurs);
  before.disk = MasterId{1};
  Affiliation after = of(kTheirs, true, 1000);
  after.origin = kOurs;
  after.disk = MasterId{2};
  Allegiance allegiance(kConfigured, after);
  hear(allegiance, 1, before, kStart);
  hear(allegiance, 2, after, kStart);
  EXPECT_EQ(allegiance.check_in(LinkId{1}, kStart).heard, (std::vector{MasterId{1}, MasterId{2}}));
  EXPECT_EQ(allegiance.check_in(LinkId{2}, kStart).heard, (std::vector{MasterId{2}}));
}

TEST(Allegiance, AnOwnerIsOrphanedFromTheMomentThatItNamesNoDiskOfItsFleet) {
  Affiliation own = of(kOurs);
  own.disk = MasterId{2};
  Allegiance allegiance(kConfigured, own);
  hear(allegiance, 1, {}, kStart);
  hear(allegiance, 2, own, kStart);
  const Time gone = kStart + Allegiance::kMasterGoneAfter;
  EXPECT_EQ(allegiance.check_in(LinkId{1}, gone - 1ns).heard, std::vector{own.disk});
  EXPECT_FALSE(allegiance.is_orphaned(gone - 1ns));
  EXPECT_TRUE(allegiance.is_orphaned(gone));
}

TEST(Allegiance, AnOwnerTakesNothingFromAMasterOfAnotherFleetOrOfNone) {
  for (const FleetId fleet : {kTheirs, FleetId{}}) {
    Rig rig;
    rig.owner(0).on_link_up(LinkId{2}, {"m0", "m0"}, kNewestFormat, rig.now());
    tell(rig, LinkId{2}, Affiliation{fleet});
    tell(rig, LinkId{2}, protocol::Leading{GroupId{1}, Term{99}});
    tell(rig, LinkId{2}, protocol::FleetUpdate{.version = LogIndex{99}, .changed = {{{"0"}}}});
    rig.owner(0).on_link_down(LinkId{2}, rig.now());
    rig.pass(2s);
    EXPECT_TRUE(rig.owner(0).is_ready(rig.now()));
  }
}

TEST(Allegiance, AnOwnerStopsServingAtOnceWhenItsMasterFoundsAnotherFleet) {
  Rig rig;
  tell(rig, LinkId{1},
       Affiliation{kTheirs, false, rig.master().status(rig.now()).origin, LogIndex{1000}});
  EXPECT_TRUE(rig.is_replaced(0));
  EXPECT_FALSE(rig.owner(0).is_ready(rig.now()));
  rig.pass(1s);
  EXPECT_FALSE(rig.owner(0).is_ready(rig.now()));
}

TEST(Allegiance, AMasterServesNoOwnerOfAnotherFleet) {
  Rig rig;
  Bytes batch = encode(protocol::ToMaster{protocol::CheckIn{kTheirs}});
  encode(protocol::ToMaster{protocol::Heartbeat{
             .report = {.incarnation = Incarnation{1}, .puts = 77}}},
         kNewestFormat, batch);
  ASSERT_TRUE(rig.frontend().on_batch(LinkId{1}, batch, rig.now()));
  rig.master().poll(rig.now());
  const protocol::MasterStatus status = rig.master().status(rig.now());
  EXPECT_NE(status.owners.at(0).report.puts, 77);
  EXPECT_EQ(status.strays, (std::vector<protocol::StrayOwner>{{"0", true}}));
}

}  // namespace
}  // namespace poolkv
