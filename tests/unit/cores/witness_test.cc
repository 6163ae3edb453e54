// What owners do about a history that lacks a change of members which they have seen.
#include <gmock/gmock.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using protocol::Leading;

constexpr GroupId kShard{1};
constexpr ChangeId kChangeId{LogIndex{5}, 1};

class OwnersWitnessTest : public testing::Test {
 protected:
  OwnersWitnessTest() {
    links_.on_link_up(kTrue, {"a", "a"}, kNewestFormat);
    links_.on_link_up(kFalse, {"b", "b"}, kNewestFormat);
  }

  static constexpr LinkId kTrue{1};
  static constexpr LinkId kFalse{2};

  const MembershipHistory changed_{.change_ids = {kChangeId}};
  std::map<LinkId, std::vector<ChangeId>> told_;
  owner::LocalState state_;
  owner::MasterLinks links_{state_,
                            owner::FleetSelector({"a", "b"}, {protocol::FleetId{1}}),
                            {.transmit = [this](LinkId link, ByteSpan batch) { note(link, batch); },
                             .cut_off = [](GroupId) {}}};

 private:
  void note(LinkId link, ByteSpan batch) {
    EXPECT_TRUE(decode_each<protocol::ToMaster>(batch, [&](const protocol::ToMaster& message) {
      if (const auto* check_in = std::get_if<protocol::CheckIn>(&message)) {
        told_[link].clear();
        std::ranges::transform(check_in->observed_commits, std::back_inserter(told_[link]),
                               &ObservedCommit::change_id);
      }
    }));
  }
};

TEST_F(OwnersWitnessTest, ALeaderThatLacksAChangeIdIsToldOfItAndNotFollowedWhateverItsTerm) {
  links_.on_leading(kTrue, Leading{kShard, Term{2}});
  links_.on_leading(kTrue, Leading{kShard, Term{2}, changed_});

  links_.on_leading(kFalse, Leading{kShard, Term{9}});
  links_.check_in();
  links_.flush();

  EXPECT_EQ(links_.last_leader(kShard), kTrue);
  EXPECT_THAT(told_[kFalse], testing::ElementsAre(ChangeId{}, kChangeId));
}

TEST_F(OwnersWitnessTest, ALeaderWithANewChangeIdTakesThePlaceOfOneInALaterTerm) {
  links_.on_leading(kFalse, Leading{kShard, Term{9}});
  links_.on_leading(kTrue, Leading{kShard, Term{2}, changed_});
  EXPECT_EQ(links_.last_leader(kShard), kTrue);
}

TEST_F(OwnersWitnessTest, AResetOutranksEveryEarlierChangeId) {
  links_.on_leading(kTrue, Leading{kShard, Term{2}, changed_});
  links_.on_leading(
      kFalse, Leading{kShard, Term{1 << 21}, MembershipHistory::after_reset(LogIndex{1 << 20})});
  EXPECT_EQ(links_.last_leader(kShard), kFalse);
}

TEST_F(OwnersWitnessTest, ARootThatLacksAChangeIdDoesNotSayWhoTheMastersAre) {
  links_.on_leading(kTrue, Leading{kRootGroup, Term{2}, changed_});
  protocol::CheckInReply news{
      .fleet = protocol::FleetId{1}, .version = LogIndex{99}, .masters = {{.name = "b"}}};

  links_.on_check_in_reply(kFalse, news);
  EXPECT_THAT(links_.fleet_selector().masters(), testing::IsEmpty());
  news.membership_history = changed_;
  links_.on_check_in_reply(kTrue, news);
  EXPECT_EQ(links_.fleet_selector().masters(), news.masters);
}

TEST_F(OwnersWitnessTest, AReplicaThatLacksTheAskersChangeIdHasNoVoteInAQuorumRead) {
  Rig rig;
  auto& shard = static_cast<master::Shard&>(rig.machine(kShard));
  const protocol::QuorumLookup lookup{.owner = shard.state().roster().entries.front().incarnation,
                                      .key = {1, 1},
                                      .change_id = kChangeId};
  shard.follow();

  shard.on_voter_view({.voters = {MasterId{1}}});
  EXPECT_THAT(shard.answer(lookup).voters, testing::IsEmpty());
  shard.on_voter_view({.voters = {MasterId{1}}, .membership_history = changed_});
  EXPECT_TRUE(std::holds_alternative<protocol::Absent>(shard.answer(lookup).vote));
}

TEST(FalseRootTest, ItsRosterReachesNoShard) {
  Rig rig;
  auto& shard = static_cast<master::Shard&>(rig.machine(kShard));
  const Incarnation holder = shard.state().roster().entries.front().incarnation;
  const master::RootCommand fence = protocol::Order{protocol::Action::kRemoveOwner, "0"};

  rig.set_in_doubt(true);
  rig.machine(kRootGroup).apply(LogIndex{1000}, encode(fence), rig.now());
  rig.pass(1s);
  EXPECT_FALSE(shard.state().roster().is_fenced(holder));

  rig.set_in_doubt(false);
  rig.pass(1s);
  EXPECT_TRUE(shard.state().roster().is_fenced(holder));
}

// The master follows in every group. It has believed a relayed roster by which all owners are
// fenced.
class FalseRelayedRosterTest : public testing::Test {
 protected:
  FalseRelayedRosterTest() {
    Bytes facts;
    rig_.machine(kRootGroup).snapshot()->next(facts);
    const master::RelayedRoster nobody{.version = LogIndex{1'000'000},
                                       .newest = Incarnation{100},
                                       .shard_map = master::ShardMap(3)};
    const protocol::ToMaster sealed = seal(
        nobody, decode_marked<master::FleetState::Facts>(facts).value().relayed_roster_key, {});
    for (const GroupId group : {kRootGroup, kShard, GroupId{2}}) {
      rig_.machine(group).follow();
    }
    EXPECT_TRUE(rig_.frontend().on_batch(LinkId{1}, encode(sealed), rig_.now()));
    rig_.pass(100ms);
  }

  bool fences_a_holder_once_it_leads() {
    auto& shard = static_cast<master::Shard&>(rig_.machine(kShard));
    const Incarnation holder = shard.state().roster().entries.front().incarnation;
    shard.lead(Term{3}, rig_.now());
    rig_.pass(1s);
    return shard.state().roster().is_fenced(holder);
  }

  Rig rig_;
};

TEST_F(FalseRelayedRosterTest, ItIsActedOnWhileNothingSpeaksAgainstIt) {
  rig_.set_in_doubt(true);
  EXPECT_TRUE(fences_a_holder_once_it_leads());
}

// Bug 145. Consensus changes no votes by such a map.
TEST_F(FalseRelayedRosterTest, AShardWithALaterRosterThanItsMastersMapSaysSo) {
  EXPECT_FALSE(Rig().machine(kShard).has_outrun_placement());
  ASSERT_TRUE(fences_a_holder_once_it_leads());
  EXPECT_TRUE(rig_.machine(kShard).has_outrun_placement());

  rig_.set_believing(false);  // The next leader has only the shard's log to go by.
  rig_.machine(kShard).follow();
  rig_.pass(100ms);
  rig_.machine(kShard).lead(Term{4}, rig_.now());
  EXPECT_TRUE(rig_.machine(kShard).has_outrun_placement());
}

TEST_F(FalseRelayedRosterTest, ItIsDroppedOnceAWitnessHas) {
  rig_.set_believing(false);
  EXPECT_FALSE(fences_a_holder_once_it_leads());
}

}  // namespace
}  // namespace poolkv
