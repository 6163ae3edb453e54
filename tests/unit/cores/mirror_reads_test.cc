#include "owner/core/metadata/mirror_reads.h"

#include <gmock/gmock.h>

#include "base/format_mark.h"
#include "newest_format.h"
#include "owner/core/metadata/chain_probes.h"
#include "protocol/timing.h"
#include "unit/cores/rig.h"

namespace poolkv::owner {
namespace {

// Owner 1, in a fleet whose two shards have one leader. Owners 2 and 3 mirror the first shard, and
// owners 2 and 4 the second.
class MirrorReadsTest : public testing::Test {
 protected:
  using Absent = protocol::Absent;
  using Abstains = protocol::Abstains;

  static constexpr Digest kKey{1, 1};
  static constexpr Digest kNextKey{2, 2};
  static constexpr Digest kKeyOfOtherShard{UINT64_MAX, 3};
  static constexpr GroupId kShard{1};
  static constexpr GroupId kOtherShard{2};
  static constexpr LinkId kLeader{1};
  static constexpr LogIndex kVersion{5};
  static constexpr Duration kLate = MirrorReads::kLeastPatience + 100us;

  // It spells what it is told: P, A or U, each with its positions.
  struct Listener final : MirrorReads::Asker {
    void on_verdict(size_t position, const protocol::Vote& verdict) override {
      heard += (std::holds_alternative<Absent>(verdict) ? "A" : "P") + std::to_string(position);
    }
    void on_undecided(std::vector<uint16_t> positions) override {
      heard += "U";
      for (const uint16_t position : positions) {
        heard += std::to_string(position);
      }
    }

    std::string heard;
  };

  MirrorReadsTest() {
    links_.on_link_up(kLeader, {"m", "address"}, kNewestFormat);
    check_in();
    EXPECT_TRUE(links_.fleet_selector().choose(state_.now));
    for (const GroupId shard : {kShard, kOtherShard}) {
      links_.on_leading(kLeader, {shard, Term{2}});
      links_.on_renewed(shard, {state_.now});
    }
    line_up(kShard, {2, 3});
    line_up(kOtherShard, {2, 4});
  }

  static protocol::Present present(const Digest& key = kKey) { return {.value = {key}}; }

  void check_in() {
    constexpr protocol::FleetId kFleet{7};
    links_.on_check_in_reply(kLeader,
                             {kFleet, true, kFleet, LogIndex{1}, {{.address = "address"}}});
  }

  void line_up(GroupId shard, std::initializer_list<uint32_t> owners) {
    protocol::Lineup lineup{kVersion};
    for (const uint32_t owner : owners) {
      lineup.mirrors.push_back(Incarnation{owner});
    }
    links_.on_lineup(shard, lineup);
  }

  void ask(std::vector<Digest> keys = {kKey}, bool takes_absent = true) {
    asked_.clear();
    reads_.ask(keys, {.takes_absent = takes_absent}, listener_);
  }

  void answer(uint32_t mirror, std::vector<protocol::Vote> votes, LogIndex version = kVersion) {
    reads_.on_answer({Incarnation{mirror},
                      asked_.at(mirror).id,
                      std::move(votes),
                      {{kShard, version}, {kOtherShard, version}}});
  }

  void pass(Duration span) {
    state_.now += span;
    reads_.poll();
  }

  std::string heard() { return std::exchange(listener_->heard, {}); }

  LocalState state_{.now = Time{1s}, .self = Incarnation{1}, .settings = {.shards = 2}};
  MasterLinks links_{state_,
                     FleetSelector({"address"}),
                     {.transmit = [](auto...) {},
                      .show_lease = [](auto...) {},
                      .cut_off = [](GroupId) {},
                      .serving = [](GroupId) {}}};
  std::map<uint32_t, protocol::AskMirror> asked_;
  std::vector<protocol::Vote> own_votes_;
  MirrorReads reads_{
      state_,
      links_,
      {.post = [this](Incarnation mirror, const auto& ask) { asked_[raw(mirror)] = ask; },
       .ask_own_tables =
           [this](const protocol::AskMirror& ask) {
             return protocol::MirrorAnswer{state_.self, ask.id, own_votes_, {{kShard, kVersion}}};
           }}};
  std::shared_ptr<Listener> listener_ = std::make_shared<Listener>();
};

TEST_F(MirrorReadsTest, EachMirrorGetsItsKeysInOneQuestionAndOneTellsTheHolders) {
  ask({kKey, kKeyOfOtherShard, kNextKey});
  EXPECT_THAT(asked_.at(2).keys, testing::ElementsAre(kKey, kKeyOfOtherShard, kNextKey));
  EXPECT_THAT(asked_.at(3).keys, testing::ElementsAre(kKey, kNextKey));
  EXPECT_THAT(asked_.at(4).keys, testing::ElementsAre(kKeyOfOtherShard));
  EXPECT_EQ(reads_.counts().questions, 3);
  EXPECT_TRUE(asked_.at(2).tells_holders);
  EXPECT_FALSE(asked_.at(3).tells_holders || asked_.at(4).tells_holders);
}

TEST_F(MirrorReadsTest, TheFirstPresentCountsAndOnlyOnce) {
  ask();
  answer(3, {present()});
  EXPECT_EQ(heard(), "P0");
  answer(2, {present()});
  EXPECT_EQ(heard(), "");
  EXPECT_EQ(reads_.keys_awaited(), 0);
}

TEST_F(MirrorReadsTest, AMissNeedsTheWholeLineup) {
  ask({kKey, kNextKey});
  answer(2, {Absent{}, Absent{}});
  answer(2, {Absent{}, Absent{}});
  EXPECT_EQ(heard(), "");
  answer(3, {present(), Absent{}});
  EXPECT_EQ(heard(), "P0A1");
}

TEST_F(MirrorReadsTest, AMissNeedsTheLineupThatWasAsked) {
  ask();
  answer(2, {Absent{}});
  answer(3, {Absent{}}, LogIndex{4});
  EXPECT_EQ(heard(), "U0");
}

TEST_F(MirrorReadsTest, AMissIsNoAnswerToAnExactRead) {
  ask({kKey}, /*takes_absent=*/false);
  answer(2, {Absent{}});
  answer(3, {Absent{}});
  EXPECT_EQ(heard(), "U0");
}

TEST_F(MirrorReadsTest, WhatIsUndecidedGoesToTheLeadersTogether) {
  ask({kKey, kKeyOfOtherShard, kNextKey});
  answer(2, {Absent{}, Abstains{}});
  answer(3, {Abstains{}, present(kKey)});  // That is another key's value.
  EXPECT_EQ(heard(), "");
  answer(4, {Absent{}});
  EXPECT_EQ(heard(), "U021");
}

TEST_F(MirrorReadsTest, NoOtherOwnerCanAnswerForAMirror) {
  ask();
  reads_.on_answer({Incarnation{4}, asked_.at(2).id, {present()}});
  EXPECT_EQ(heard(), "");
}

TEST_F(MirrorReadsTest, AnOwnerWithoutALeaseAsksNoMirror) {
  pass(protocol::kServingLease);
  ask();
  EXPECT_EQ(heard(), "U0");
  EXPECT_TRUE(asked_.empty());
}

TEST_F(MirrorReadsTest, AFailoverEndsNoLeaseForThatButResigningDoes) {
  links_.on_link_down(kLeader);
  links_.on_link_up(LinkId{2}, {"n", "address"}, kNewestFormat);
  links_.on_leading(LinkId{2}, {kShard, Term{3}});
  EXPECT_TRUE(reads_.can_ask(kShard));
  links_.resign();
  EXPECT_FALSE(reads_.can_ask(kShard));
}

TEST_F(MirrorReadsTest, AMirrorAsksItsPartnerOnlyForWhatItLacks) {
  line_up(kShard, {3, 1});
  own_votes_ = {present(), Absent{}};
  ask({kKey, kNextKey});
  EXPECT_EQ(heard(), "P0");
  EXPECT_THAT(asked_.at(3).keys, testing::ElementsAre(kNextKey));
  answer(3, {Absent{}});
  EXPECT_EQ(heard(), "A1");
}

TEST_F(MirrorReadsTest, ALoneMirrorAsksNobody) {
  line_up(kShard, {1});
  own_votes_ = {Absent{}, Abstains{}};
  ask({kKey, kNextKey});
  EXPECT_EQ(heard(), "A0U1");
  EXPECT_TRUE(asked_.empty());
}

TEST_F(MirrorReadsTest, ALateAnswerStillCounts) {
  ask();
  answer(3, {Absent{}});
  pass(kLate);
  EXPECT_EQ(heard(), "U0");
  answer(2, {Absent{}});
  EXPECT_EQ(heard(), "A0");
}

TEST_F(MirrorReadsTest, ASilentMirrorIsNotAwaitedAndSoonAskedSeldom) {
  ask();
  answer(3, {present()});
  pass(kLate);
  ask();
  EXPECT_TRUE(asked_.at(3).tells_holders && !asked_.at(2).tells_holders);
  answer(3, {Absent{}});
  EXPECT_EQ(heard(), "P0U0");

  pass(200ms);
  ask();
  const protocol::AskMirror ping = asked_.at(2);
  EXPECT_FALSE(ping.keys.empty() || ping.tells_holders);
  ask();
  EXPECT_FALSE(asked_.contains(2));
  reads_.on_answer({Incarnation{2}, ping.id});
  ask();
  EXPECT_TRUE(asked_.at(2).tells_holders);
}

TEST_F(MirrorReadsTest, AnOldSilenceCountsForNothing) {
  ask();
  pass(kLate);
  pass(2s);
  links_.on_renewed(kShard, {state_.now});
  EXPECT_EQ(heard(), "U0");
  ask();
  ask();
  EXPECT_EQ(asked_.size(), 2);
  EXPECT_EQ(heard(), "");
}

TEST_F(MirrorReadsTest, ALongNetworkMakesNeitherMirrorsNorLeadersLate) {
  links_.hedge_policy().on_answer(kLeader, state_.now - 10ms, state_.now);
  for (int turn = 0; turn < 8; ++turn) {
    ask();
    pass(10ms);
    answer(2, {Absent{}});
    answer(3, {Absent{}});
    EXPECT_EQ(heard(), "A0");
  }
  EXPECT_GT(reads_.patience_with_leader(), 10ms);
}

TEST_F(MirrorReadsTest, ALeaderThatStopsIsFoundOutWithoutALookup) {
  ChainProbes chains(state_, links_);
  const auto wait_for_a_put = [&](bool is_leader_heard) {
    links_.send(kShard, protocol::Put{});
    for (int step = 0; step < 60; ++step) {
      links_.flush();
      state_.now += 1ms;
      if (is_leader_heard) {
        links_.hedge_policy().on_heard(kLeader);
      }
      chains.probe_quiet_masters();
      chains.poll();
    }
  };
  wait_for_a_put(/*is_leader_heard=*/true);
  EXPECT_TRUE(links_.is_prompt(kShard));
  wait_for_a_put(/*is_leader_heard=*/false);
  EXPECT_FALSE(links_.is_prompt(kShard));
}

TEST_F(MirrorReadsTest, AnOwnerGivesUpOnlyOnceItHasAskedTheMastersInVain) {
  state_.now += 1min;
  links_.renew(/*all=*/true);
  EXPECT_FALSE(links_.lacks_quorum(kShard));
  for (int renewal = 0; renewal < 10; ++renewal) {
    state_.now += protocol::kRenewalInterval;
    links_.renew(/*all=*/true);
  }
  EXPECT_TRUE(links_.lacks_quorum(kShard));
  check_in();
  EXPECT_FALSE(links_.lacks_quorum(kShard));
}

// Fetches into the pool, on hosts that hear nothing more from the master.
class LateLeaders : public testing::Test {
 protected:
  static constexpr Digest kKey{1, 1};
  static constexpr Digest kMissing{2, 2};
  static constexpr GroupId kShard{1};
  static constexpr size_t kHosts = 16;

  void SetUp() override {
    ASSERT_TRUE(rig_.put_and_get(kKey));
    rig_.pass(2s);
    for (size_t host = 0; host < kHosts; ++host) {
      rig_.set_latency(host, 1h);
    }
  }

  protocol::Read read_of(const Digest& key, bool is_exact, uint64_t id = 1) const {
    return {.id = protocol::RequestId{id},
            .deadline = rig_.now() + 60ms,
            .mode = is_exact ? protocol::ReadMode::kEach : protocol::ReadMode::kPrefix,
            .budget_bytes = kMiB,
            .keys = {key},
            .is_exact = is_exact};
  }

  protocol::ReadStatus status_of(size_t host, const protocol::Read& read) {
    return std::get<protocol::ReadDone>(rig_.call(host, read).value()).results.at(0).status;
  }

  Rig rig_{kHosts};
};

TEST_F(LateLeaders, MirrorsEndARestoreButNoGet) {
  EXPECT_EQ(status_of(0, read_of(kMissing, /*is_exact=*/false)), protocol::ReadStatus::kMissing);
  EXPECT_EQ(status_of(0, read_of(kMissing, /*is_exact=*/true)), protocol::ReadStatus::kNoQuorum);
}

TEST_F(LateLeaders, ACrowdWaitsForItsTreeAndMakesNoPullInVain) {
  const uint64_t pulls_before = rig_.pulls();
  const uint64_t serves_before = rig_.serves();
  for (size_t host = 0; host < kHosts; ++host) {
    rig_.owner(host).on_request(WorkerId{100}, read_of(kKey, /*is_exact=*/true), rig_.now());
  }
  rig_.pass(100ms);
  EXPECT_GE(rig_.serves() - serves_before, ReaderCap::kMostReaders);
  EXPECT_EQ(rig_.pulls() - pulls_before, rig_.serves() - serves_before);
}

TEST_F(LateLeaders, AMirrorsAnswerServesNoReadThatBeganAfterItsQuestion) {
  constexpr Incarnation kMirror{99};  // The test answers for it.
  constexpr LogIndex kVersion{1000};
  Owner& owner = rig_.owner(0);
  const protocol::FromMaster lineup = protocol::ShardReply{kShard, owner.links().epoch(kShard),
                                                           protocol::Lineup{kVersion, {kMirror}}};
  ASSERT_TRUE(owner.on_master_batch(rig_.link_of(0), encode(lineup, kNewestFormat), rig_.now()));
  rig_.request(read_of(kMissing, /*is_exact=*/false, 1));
  rig_.pass(3ms);
  rig_.request(read_of(kMissing, /*is_exact=*/false, 2));
  rig_.pass(1ms);

  const protocol::PeerNote miss = protocol::MirrorAnswer{
      kMirror, protocol::QuestionId{1}, {protocol::Absent{}}, {{kShard, kVersion}}};
  owner.on_note(kMirror, encode_marked(miss, kNewestFormat), rig_.now());
  rig_.pass(1ms);
  EXPECT_EQ(raw(std::get<protocol::ReadDone>(rig_.reply().value()).id), 1U);
}

}  // namespace
}  // namespace poolkv::owner
