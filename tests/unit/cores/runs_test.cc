// Each block of a run has the fate that it would have had by itself.
#include "protocol/runs.h"

#include "unit/cores/lanes_fixture.h"

namespace poolkv::master {
namespace {

using protocol::WriteOutcome;
using testing::ElementsAre;
using testing::Pair;

class RunsTest : public LanesTest {
 protected:
  using Outcomes = std::map<uint64_t, WriteOutcome>;  // By sequence.

  static Digest key_of_block(uint64_t sequence) { return {sequence, sequence}; }
  static protocol::Put put_of(uint64_t sequence) {
    return {.value = {key_of_block(sequence), {kOwner, sequence}},
            .holders = {kOwner},
            .if_absent = true};
  }
  static protocol::PutRun puts(std::initializer_list<uint64_t> sequences) {
    protocol::PutRun run;
    for (const uint64_t sequence : sequences) {
      EXPECT_TRUE(join(run, put_of(sequence)));
    }
    return run;
  }
  static protocol::EvictRun evictions(std::initializer_list<uint64_t> sequences) {
    protocol::EvictRun run;
    for (const uint64_t sequence : sequences) {
      EXPECT_TRUE(join(run, {key_of_block(sequence), {kOwner, sequence}, {}, kOwner}));
    }
    return run;
  }

  std::vector<LaneReader::Answer> answers_to(const ShardCommand& command) {
    commit(command);
    run_writer();
    return heard();
  }
  static Outcomes outcomes_in(const std::vector<LaneReader::Answer>& answers) {
    Outcomes outcomes;
    const Overloaded note{
        [&](const protocol::Decided& decided) { outcomes[decided.id.sequence] = decided.outcome; },
        [](const auto& /*other*/) {},
    };
    for (const LaneReader::Answer& answer : answers) {
      protocol::visit_blocks(note, answer);
    }
    return outcomes;
  }
  bool has_block(uint64_t sequence) {
    return shard_.state().records().contains(key_of_block(sequence));
  }
};

TEST_F(RunsTest, ARunIsAnsweredAndRevokedInOneMessageOfEachKind) {
  EXPECT_THAT(answers_to(puts({10, 11, 73})),
              ElementsAre(is<protocol::SavedRun>(), is<protocol::DecidedRun>()));
  EXPECT_THAT(answers_to(evictions({10, 73})), ElementsAre(is<protocol::RevokeRun>()));
  EXPECT_TRUE(has_block(11) && !has_block(10) && !has_block(73));
  EXPECT_EQ(shard_.state().events(), 2);
}

TEST_F(RunsTest, ATakenKeyAndAnAbortedBlockLeaveTheRestAlone) {
  answers_to(protocol::Abort{{kOwner, 11}, key_of_block(11), kOwner});
  protocol::PutRun run = puts({10, 11, 12, 13});
  run.blocks[2].key = kKey;
  EXPECT_THAT(outcomes_in(answers_to(run)),
              ElementsAre(Pair(10, WriteOutcome::kApplied), Pair(11, WriteOutcome::kTimedOut),
                          Pair(12, WriteOutcome::kKeyTaken), Pair(13, WriteOutcome::kApplied)));
  EXPECT_FALSE(has_block(11));
}

TEST_F(RunsTest, ABlockThatIsSentAgainInAnotherRunDoesNotComeBack) {
  answers_to(puts({10, 11}));
  answers_to(protocol::Delete{{kOwner, 20}, key_of_block(11)});
  send(protocol::Confirm{1});
  EXPECT_THAT(outcomes_in(answers_to(puts({11, 12}))),
              ElementsAre(Pair(11, WriteOutcome::kApplied), Pair(12, WriteOutcome::kApplied),
                          Pair(20, WriteOutcome::kApplied)));
  EXPECT_TRUE(has_block(10) && !has_block(11) && has_block(12));
}

TEST_F(RunsTest, OnlyTheBlockThatOverwritesWaitsForTheRevocation) {
  protocol::PutRun run = puts({10, 11, 12});
  run.if_absent = false;
  run.blocks[1].key = kKey;
  EXPECT_THAT(outcomes_in(answers_to(run)),
              ElementsAre(Pair(10, WriteOutcome::kApplied), Pair(12, WriteOutcome::kApplied)));
  send(protocol::Confirm{1});
  run_writer();
  EXPECT_THAT(outcomes_in(heard()), ElementsAre(Pair(11, WriteOutcome::kApplied)));
}

TEST_F(RunsTest, AnEvictionSparesTheBlockThatWasPinnedMeanwhile) {
  answers_to(puts({10, 11, 12}));
  answers_to(protocol::Pin{{kOwner, 20}, key_of_block(11), {kOwner, 11}});
  answers_to(evictions({10, 11, 12}));
  EXPECT_TRUE(!has_block(10) && has_block(11) && !has_block(12));
}

TEST_F(RunsTest, EachBlockOfARevokeRunIsARevocation) {
  answers_to(puts({10, 11}));
  answers_to(evictions({10, 11}));
  send(protocol::Confirm{1});
  send(protocol::Lookup{key_of_block(10)});
  send(protocol::Lookup{key_of_block(11)});
  run_writer();
  EXPECT_THAT(heard(), ElementsAre(is<protocol::Missing>(), is<protocol::Hurry>(),
                                   is<protocol::Unsettled>()));
}

TEST_F(RunsTest, NoRenewalPassesARunOfRevocations) {
  protocol::PutRun saved;
  protocol::EvictRun evicted;
  for (uint64_t sequence = 10; join(saved, put_of(sequence)); ++sequence) {
    ASSERT_TRUE(join(evicted, {key_of_block(sequence), {kOwner, sequence}, {}, kOwner}));
  }
  answers_to(saved);
  commit(evicted, kDelete);
  name_the_stripe();
  apply_what_is_named();
  name_the_stripe();  // That of the delete.
  renew();
  EXPECT_THAT(heard(), ElementsAre(is<protocol::RevokeRun>(), is<protocol::Renewed>()));
}

TEST_F(RunsTest, NoOtherMessagePassesARunOfRevocations) {
  answers_to(puts({10, 11}));
  commit(evictions({10}), protocol::Delete{{kOwner, 20}, key_of_block(11)});
  run_writer();
  EXPECT_THAT(heard(), ElementsAre(is<protocol::RevokeRun>(), is<protocol::Hurry>()));
}

TEST(Runs, WhatDiffersInMoreThanItsBlockJoinsNoRun) {
  const protocol::Put first{.value = {{1, 1}, {Incarnation{1}, 100}}, .holders = {Incarnation{1}}};
  protocol::PutRun run;
  ASSERT_TRUE(join(run, first));
  const auto joins = [&](auto change) {
    protocol::Put put = first;
    put.value.id.sequence = 163;
    change(put);
    protocol::PutRun longer = run;
    return join(longer, put);
  };
  EXPECT_TRUE(joins([](protocol::Put& /*put*/) {}));
  EXPECT_FALSE(joins([](protocol::Put& put) { put.value.id.sequence = 164; }));
  EXPECT_FALSE(joins([](protocol::Put& put) { put.value.id.sequence = 100; }));
  EXPECT_FALSE(joins([](protocol::Put& put) { put.value.id.sequence = 99; }));
  EXPECT_FALSE(joins([](protocol::Put& put) { put.value.id.writer = Incarnation{2}; }));
  EXPECT_FALSE(joins([](protocol::Put& put) { put.holders[1] = Incarnation{2}; }));
  EXPECT_FALSE(joins([](protocol::Put& put) { put.pin = true; }));
  EXPECT_FALSE(joins([](protocol::Put& put) { put.if_absent = true; }));
  EXPECT_FALSE(joins([](protocol::Put& put) { put.space = protocol::NamespaceId{1}; }));
  EXPECT_FALSE(joins([](protocol::Put& put) { put.removals = 1; }));
}

}  // namespace
}  // namespace poolkv::master
