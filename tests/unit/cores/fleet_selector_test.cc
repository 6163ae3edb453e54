#include <gtest/gtest.h>

#include "master/core/membership/owner_links.h"
#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using owner::FleetSelector;
using protocol::CheckInReply;
using protocol::FleetId;

constexpr FleetId kOurs{1};
constexpr FleetId kTheirs{2};
constexpr Time kStart{1s};
constexpr Time kLater = kStart + 2 * FleetSelector::kRootGoneAfter;

const FleetSelector::Addresses kConfigured{"1", "2", "3"};

// Its masters are named as their addresses are.
CheckInReply of(FleetId fleet, bool leads_root = false, uint64_t version = 1,
                const FleetSelector::Addresses& addresses = kConfigured) {
  CheckInReply check_in_reply{fleet, leads_root, fleet, LogIndex{version}};
  for (const std::string& address : addresses) {
    check_in_reply.masters.push_back({.name = address, .address = address});
  }
  return check_in_reply;
}

// On a new link, to the address with that number.
void hear(FleetSelector& fleet_selector, uint64_t link, const CheckInReply& check_in_reply,
          Time now) {
  fleet_selector.on_link_up(LinkId{link}, {std::to_string(link), std::to_string(link)});
  fleet_selector.on_check_in_reply(LinkId{link}, check_in_reply, now);
}

FleetSelector joined() {
  FleetSelector fleet_selector(kConfigured);
  hear(fleet_selector, 1, of(kOurs, true), kStart);
  hear(fleet_selector, 2, of(kOurs), kStart);
  EXPECT_TRUE(fleet_selector.choose(kStart));
  return fleet_selector;
}

void tell(Rig& rig, LinkId link, const protocol::FromMaster& message) {
  ASSERT_TRUE(rig.owner(0).on_master_batch(link, encode(message), rig.now()));
}

TEST(FleetSelector, GoesToTheSameFleetInWhateverOrderAndHoweverLateTheMastersAreHeard) {
  const std::array masters{of(kOurs, true), of(kOurs), of(kTheirs, true), CheckInReply{}};
  std::array<size_t, 4> order{0, 1, 2, 3};
  do {
    FleetSelector fleet_selector(kConfigured);
    Time now = kStart;
    for (const size_t place : order) {
      hear(fleet_selector, place + 1, masters[place], now);
      now += 1h;
      fleet_selector.choose(now);
      EXPECT_FALSE(fleet_selector.is_own(LinkId{3}));
    }
    for (const size_t place : order) {
      EXPECT_EQ(fleet_selector.is_own(LinkId{place + 1}), masters[place].fleet == kOurs);
    }
  } while (std::ranges::next_permutation(order).found);
}

TEST(FleetSelector, AMasterThatAnswersAtTwoAddressesIsNoMajority) {
  FleetSelector fleet_selector(kConfigured);
  hear(fleet_selector, 1, of(kTheirs, true), kStart);
  fleet_selector.on_link_up(LinkId{2}, {"1", "2"});
  fleet_selector.on_check_in_reply(LinkId{2}, of(kTheirs, true), kStart);
  EXPECT_FALSE(fleet_selector.choose(kLater));
}

TEST(FleetSelector, TakesTheLatestAddressesFromAnyMasterAndIsServedOnlyAtThose) {
  FleetSelector fleet_selector = joined();
  const CheckInReply moved = of(kOurs, false, 2, {"1", "2", "4"});
  hear(fleet_selector, 3, moved, kStart);
  hear(fleet_selector, 4, of(kOurs), kStart);
  EXPECT_EQ(fleet_selector.masters(), moved.masters);
  EXPECT_FALSE(fleet_selector.is_own(LinkId{3}));
  EXPECT_FALSE(fleet_selector.check_in(LinkId{3}, kStart).is_answered);
  EXPECT_TRUE(fleet_selector.is_own(LinkId{4}));
}

TEST(FleetSelector, AbstainsUntilItsDiskHasOpened) {
  FleetSelector fleet_selector({"1"});
  fleet_selector.set_opening_disk(true);
  hear(fleet_selector, 1, of(kOurs), kStart);
  EXPECT_FALSE(fleet_selector.choose(kStart));
  EXPECT_TRUE(*fleet_selector.check_in(LinkId{1}, kStart).abstains);
  fleet_selector.set_opening_disk(false);
  EXPECT_FALSE(*fleet_selector.check_in(LinkId{1}, kStart).abstains);
}

TEST(FleetSelector, AbstainsUntilItsRecordIsReadOrItHasHeardALeader) {
  FleetSelector reader({"1"}, {}, std::nullopt);
  hear(reader, 1, of(kOurs), kStart);
  EXPECT_TRUE(reader.choose(kStart));
  EXPECT_TRUE(*reader.check_in(LinkId{1}, kStart).abstains);

  FleetSelector hearer = reader;
  reader.on_record_read({});
  EXPECT_FALSE(*reader.check_in(LinkId{1}, kStart).abstains);
  hear(hearer, 1, of(kOurs, true), kStart);
  EXPECT_FALSE(*hearer.check_in(LinkId{1}, kStart).abstains);
}

TEST(FleetSelector, AMasterReachesOnlyTheOwnersThatItAnswersInTimeForALease) {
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

TEST(FleetSelector, OutlastsItsRootWhileTheOtherFleetHasAMinorityOfTheMasters) {
  FleetSelector fleet_selector = joined();
  fleet_selector.on_link_down(LinkId{1});
  fleet_selector.on_link_down(LinkId{2});
  hear(fleet_selector, 3, of(kTheirs, true), kLater);
  EXPECT_FALSE(fleet_selector.successor(kLater));
  hear(fleet_selector, 2, of(kTheirs), kLater);
  EXPECT_TRUE(fleet_selector.successor(kLater));
}

TEST(FleetSelector, OutlastsItsRootWhileTheOtherFleetIsOnlyWhereItsMastersAreToMove) {
  FleetSelector fleet_selector = joined();
  hear(fleet_selector, 1, of(kOurs, true, 2, {"4"}), kStart);
  fleet_selector.on_link_down(LinkId{1});
  fleet_selector.on_link_down(LinkId{2});
  hear(fleet_selector, 4, of(kTheirs, true, 1, {"4"}), kLater);
  EXPECT_FALSE(fleet_selector.successor(kLater));

  hear(fleet_selector, 4, of(kOurs, true, 2, {"4"}), kStart);
  hear(fleet_selector, 4, of(kTheirs, true, 1, {"4"}), kLater);
  EXPECT_TRUE(fleet_selector.successor(kLater));
}

TEST(FleetSelector, HoldsWhileItsOwnRootAnswers) {
  FleetSelector fleet_selector = joined();
  hear(fleet_selector, 1, of(kOurs, true), kLater);
  hear(fleet_selector, 2, of(kTheirs), kLater);
  hear(fleet_selector, 3, of(kTheirs, true), kLater);
  EXPECT_FALSE(fleet_selector.successor(kLater + 1s));
}

TEST(FleetSelector, FollowsAResetOnOneMastersWordAndNeverGoesBack) {
  FleetSelector fleet_selector = joined();
  CheckInReply reset = of(kTheirs, false, 1000);
  reset.origin = kOurs;
  hear(fleet_selector, 3, reset, kStart);
  FleetSelector next_run(kConfigured, fleet_selector.successor(kStart).value_or(CheckInReply{}));

  hear(next_run, 1, of(kOurs, true), kStart);
  hear(next_run, 3, reset, kStart);
  EXPECT_TRUE(next_run.is_own(LinkId{3}));
  hear(next_run, 2, of(kOurs), kLater);
  EXPECT_FALSE(next_run.successor(kLater));
}

TEST(FleetSelector, TellsEachMasterWhichDisksOfItsFleetHaveLatelyAnswered) {
  FleetSelector fleet_selector = joined();
  const auto answer = [&](uint64_t link, CheckInReply check_in_reply, Time now) {
    check_in_reply.disk = MasterId{link};
    hear(fleet_selector, link, check_in_reply, now);
  };
  answer(1, of(kOurs), kStart);
  answer(2, of(kOurs), kLater);
  answer(3, of(kOurs), kLater);
  answer(4, of(kTheirs), kLater);
  answer(5, {}, kLater);
  const auto heard = [&](uint64_t link) {
    return fleet_selector.check_in(LinkId{link}, kLater).heard;
  };
  EXPECT_EQ(heard(2), (std::vector{MasterId{2}, MasterId{3}}));
  EXPECT_EQ(heard(4), (std::vector{MasterId{4}}));
  EXPECT_EQ(heard(5), (std::vector{MasterId{2}, MasterId{3}, MasterId{5}}));
}

TEST(FleetSelector, TellsAMasterThatHasMissedAResetWhichDisksHaveGoneOn) {
  CheckInReply before = of(kOurs);
  before.disk = MasterId{1};
  CheckInReply after = of(kTheirs, true, 1000);
  after.origin = kOurs;
  after.disk = MasterId{2};
  FleetSelector fleet_selector(kConfigured, after);
  hear(fleet_selector, 1, before, kStart);
  hear(fleet_selector, 2, after, kStart);
  EXPECT_EQ(fleet_selector.check_in(LinkId{1}, kStart).heard,
            (std::vector{MasterId{1}, MasterId{2}}));
  EXPECT_EQ(fleet_selector.check_in(LinkId{2}, kStart).heard, (std::vector{MasterId{2}}));
}

TEST(FleetSelector, AnOwnerIsOrphanedFromTheMomentThatItNamesNoDiskOfItsFleet) {
  CheckInReply own = of(kOurs);
  own.disk = MasterId{2};
  FleetSelector fleet_selector(kConfigured, own);
  hear(fleet_selector, 1, {}, kStart);
  hear(fleet_selector, 2, own, kStart);
  const Time gone = kStart + FleetSelector::kMasterGoneAfter;
  EXPECT_EQ(fleet_selector.check_in(LinkId{1}, gone - 1ns).heard, std::vector{own.disk});
  EXPECT_FALSE(fleet_selector.is_orphaned(gone - 1ns));
  EXPECT_TRUE(fleet_selector.is_orphaned(gone));
}

TEST(FleetSelector, AnOwnerTakesNothingFromAMasterOfAnotherFleetOrOfNone) {
  for (const FleetId fleet : {kTheirs, FleetId{}}) {
    Rig rig;
    rig.owner(0).on_link_up(LinkId{2}, {"m0", "m0"}, kNewestFormat, rig.now());
    tell(rig, LinkId{2}, CheckInReply{fleet});
    tell(rig, LinkId{2}, protocol::Leading{GroupId{1}, Term{99}});
    tell(rig, LinkId{2},
         protocol::FleetUpdate{
             .version = LogIndex{99}, .changed = {{{"0"}}}, .format = kNewestFormat});
    rig.owner(0).on_link_down(LinkId{2}, rig.now());
    rig.pass(2s);
    EXPECT_TRUE(rig.owner(0).is_ready(rig.now()));
  }
}

TEST(FleetSelector, AnOwnerStopsServingAtOnceWhenItsMasterFoundsAnotherFleet) {
  Rig rig;
  tell(rig, LinkId{1},
       CheckInReply{kTheirs, false, rig.master().status(rig.now()).origin, LogIndex{1000}});
  EXPECT_TRUE(rig.is_replaced(0));
  EXPECT_FALSE(rig.owner(0).is_ready(rig.now()));
  rig.pass(1s);
  EXPECT_FALSE(rig.owner(0).is_ready(rig.now()));
}

TEST(FleetSelector, AMasterServesNoOwnerOfAnotherFleet) {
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

TEST(FleetSelector, AnOwnerWithAFormerFleetsDiskAnswersARollCallButNotOneWithItsPool) {
  master::Outbox outbox;
  master::OwnerLinks owners(outbox);
  const std::vector<protocol::Member> members{{.identity = {"0"}}};
  owners.on_check_in(LinkId{1}, "0", {.fleet = kTheirs, .is_unattached = true}, kStart);
  owners.change_fleet(of(kOurs));
  EXPECT_EQ(owners.attendance_of(members, {}).present, 0) << "that fleet may be the later one";
  EXPECT_EQ(owners.attendance_of(members, {kTheirs}).present, 1);
  owners.on_check_in(LinkId{1}, "0", {.fleet = kTheirs}, kStart);
  EXPECT_EQ(owners.attendance_of(members, {kTheirs}).present, 0);
}

}  // namespace
}  // namespace poolkv
