// What an owner does about masters that lack something which it has seen in one group.
#include <gtest/gtest.h>

#include "master/core/membership/owner_links.h"
#include "owner/core/masters/master_links.h"

namespace poolkv {
namespace {

constexpr protocol::FleetId kFleet{1};
constexpr GroupId kBusy{1};
constexpr GroupId kIdle{2};

// The masters 1, 2 and 3 vote in the busy shard, and master 4 does not.
class SuspectDisksTest : public testing::Test {
 protected:
  SuspectDisksTest() {
    for (uint64_t master = 1; master <= 4; ++master) {
      links_.on_link_up(LinkId{master}, {std::to_string(master), std::to_string(master)},
                        kNewestFormat);
    }
  }

  void answer(uint64_t master, std::vector<protocol::Standing> standings,
              protocol::FleetId fleet = kFleet) {
    links_.on_check_in_reply(
        LinkId{master},
        {.fleet = fleet, .disk = MasterId{master}, .standings = std::move(standings)});
  }
  void lacks(uint64_t master) { answer(master, {{kBusy, true, 3}, {kIdle, false, 3}}); }
  void has_all(uint64_t master) { answer(master, {{kBusy, false, 3}, {kIdle, false, 3}}); }

  bool follows(uint64_t master) {
    term_ = successor(term_);
    links_.on_leading(LinkId{master}, {kIdle, term_});
    return links_.last_leader(kIdle) == LinkId{master};
  }

  Term term_{};
  owner::LocalState state_;
  owner::MasterLinks links_{
      state_, owner::FleetSelector({"1", "2", "3", "4"}, {kFleet}), {.cut_off = [](GroupId) {}}};
};

TEST_F(SuspectDisksTest, AMasterThatLacksPartOfOneGroupIsFollowedAndAskedInNone) {
  lacks(1);
  EXPECT_FALSE(follows(1));
  EXPECT_TRUE(links_.all().empty());
}

TEST_F(SuspectDisksTest, ItOnlyLagsIfAnotherVoterHasThat) {
  lacks(1);
  has_all(2);
  EXPECT_TRUE(follows(1));
}

TEST_F(SuspectDisksTest, ItIsClearedOnceItHasCaughtUpOrBeenReset) {
  lacks(1);
  has_all(1);
  EXPECT_TRUE(follows(1));
}

TEST_F(SuspectDisksTest, WhatAnotherSaidEarlierOrSaysForAnotherFleetDoesNotClearIt) {
  has_all(2);
  lacks(1);
  answer(3, {{kBusy, false, 3}}, protocol::FleetId{2});
  EXPECT_FALSE(follows(1));
}

TEST_F(SuspectDisksTest, AMasterThatFallsBehindWhileItIsLinkedIsNoSuspect) {
  answer(1, {});
  lacks(1);
  EXPECT_TRUE(follows(1));
}

TEST_F(SuspectDisksTest, NoMasterIsFollowedFromWhenMostVotersAreSuspectUntilNoneOfThemIsLeft) {
  answer(4, {{kIdle, false, 3}});
  lacks(1);
  EXPECT_TRUE(follows(4));

  lacks(2);
  EXPECT_EQ(links_.last_leader(kIdle), LinkId{});
  EXPECT_FALSE(follows(4));

  links_.on_link_down(LinkId{2});
  EXPECT_FALSE(follows(4));
  links_.on_link_down(LinkId{1});
  EXPECT_TRUE(follows(4));
}

TEST_F(SuspectDisksTest, AnOldDiskAndALaggingReplicaStopNoMasterOnceTheThirdVoterHasAnswered) {
  answer(4, {{kIdle, false, 3}});
  lacks(1);
  lacks(2);
  has_all(3);
  EXPECT_TRUE(follows(3));
  EXPECT_TRUE(follows(4));
}

TEST_F(SuspectDisksTest, TheFirstRightDiskClearsNoneOfTheOtherBackups) {
  for (const uint64_t master : {1, 2, 3}) {
    lacks(master);
  }
  for (const uint64_t master : {1, 2}) {
    links_.on_link_down(LinkId{master});
    links_.on_link_up(LinkId{master}, {std::to_string(master), std::to_string(master)},
                      kNewestFormat);
  }
  lacks(2);
  has_all(1);

  EXPECT_TRUE(follows(1));
  EXPECT_FALSE(follows(2));
  EXPECT_FALSE(follows(3));
  has_all(3);
  EXPECT_TRUE(follows(3));
}

TEST_F(SuspectDisksTest, OneOldDiskThatIsAShardsOnlyVoterStopsNoOtherMaster) {
  answer(4, {{kIdle, false, 1}});
  answer(1, {{kBusy, true, 1}});
  EXPECT_FALSE(follows(1));
  EXPECT_TRUE(follows(4));
}

TEST(SuspectMasterTest, OneOwnerCannotKeepAnotherFromJoiningButMostCan) {
  master::Outbox outbox;
  master::OwnerLinks owners(outbox);
  owners.change_fleet({.fleet = kFleet});
  const auto check_in = [&](uint64_t owner, bool suspects) {
    owners.on_check_in(LinkId{owner}, std::to_string(owner),
                       {.fleet = kFleet, .is_answered = true, .suspects_disk = suspects}, Time{});
  };

  check_in(1, false);
  check_in(2, true);
  EXPECT_FALSE(owners.is_suspect());
  check_in(3, true);
  EXPECT_TRUE(owners.is_suspect());
  EXPECT_EQ(owners.reach(Time{}), 1U);  // So it hands its groups to a master that they follow.
  owners.on_link_down(LinkId{3});
  EXPECT_FALSE(owners.is_suspect());
}

}  // namespace
}  // namespace poolkv
