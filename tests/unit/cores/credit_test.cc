// What a host admits of its workers' writes, and what becomes of those that it cannot deliver.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using protocol::WriteOutcome;

constexpr uint32_t kBlock = Rig::kPoolBytes / 64;
constexpr uint32_t kHalfCredit = Rig::kPoolBytes / 48;
constexpr Digest kWanted{9, 9};

void reserve_in_a_burst(Rig& rig, uint32_t workers, Duration patience) {
  for (uint32_t worker = 0; worker < workers; ++worker) {
    rig.owner(0).on_request(WorkerId{100 + worker},
                            protocol::Reserve{{}, rig.now() + patience, {kBlock}}, rig.now());
  }
  rig.pass(1ms);
}

TEST(SaveCredit, ABurstOfWritesWaitsOutsideThePool) {
  Rig rig;
  reserve_in_a_burst(rig, 100, 10ms);
  EXPECT_LT(rig.owner(0).report(rig.now()).passing_bytes, Rig::kPoolBytes / 16);
  rig.pass(10ms);
  EXPECT_GT(rig.owner(0).report(rig.now()).refused_puts, 90);
}

TEST(SaveCredit, NoWriteTakesRoomWhileAllShardsFailOver) {
  Rig rig;
  rig.set_latency(0, 1h);
  rig.owner(0).on_link_down(LinkId{1}, rig.now());
  const auto reply = rig.call(0, protocol::Reserve{{}, rig.now() + 100ms, {kBlock}});
  EXPECT_EQ(std::get<protocol::Reserved>(reply.value()).reservations.at(0).outcome,
            protocol::WriteOutcome::kNoQuorum);

  reserve_in_a_burst(rig, 1, 10s);
  EXPECT_EQ(rig.owner(0).report(rig.now()).passing_bytes, 0);
  rig.pass(1s);
  EXPECT_EQ(rig.owner(0).report(rig.now()).passing_bytes, kBlock) << "that is no mere failover";
}

TEST(SaveCredit, ASaveThatHadItLeavesTheHeadroomToReads) {
  Rig rig;
  for (uint64_t key = 1; key <= Rig::kPoolBytes / kBlock; ++key) {
    rig.commit(rig.reserve({key, key}, kBlock).value());
    rig.pass(50ms);
  }
  rig.set_latency(0, 1h);
  protocol::Reserve save{{}, rig.now() + 10s, std::vector<uint32_t>(64, 4 * kKiB)};
  save.unless_saved->keys.assign(64, {500, 500});
  save.unless_saved->search_until = rig.now() + 100ms;
  rig.request(save);
  rig.pass(500ms);
  const uint64_t taken = rig.owner(0).report(rig.now()).passing_bytes;
  rig.pass(2s);
  EXPECT_GT(rig.owner(0).report(rig.now()).passing_bytes, taken) << "there was room for more";
}

TEST(SaveCredit, TinyValuesCountForTheRoomThatTheyTake) {
  Rig rig;
  const size_t slots_before = rig.owner(0).copies().slot_count();
  for (uint32_t worker = 0; worker < 1000; ++worker) {
    rig.owner(0).on_request(WorkerId{100 + worker}, protocol::Reserve{{}, rig.now() + 10ms, {16}},
                            rig.now());
  }
  EXPECT_LT((rig.owner(0).copies().slot_count() - slots_before) * 4 * kKiB, Rig::kPoolBytes / 16);
}

TEST(SaveCredit, WorkersThatNeverFillTheirSlotsHoldNobodyBack) {
  Rig rig;
  reserve_in_a_burst(rig, 20, 10s);
  EXPECT_TRUE(rig.put_and_get());
  EXPECT_EQ(rig.owner(0).report(rig.now()).passing_bytes, 20 * kBlock);
}

TEST(SaveCredit, WhileWritesQueueAValueThatIsThereIsNotSentAgain) {
  for (const bool is_there : {true, false}) {
    Rig rig;
    ASSERT_TRUE(rig.put_and_get({1, 1}));
    protocol::Commit request = *rig.reserve(is_there ? Digest{1, 1} : Digest{2, 2});
    request.if_absent = true;
    reserve_in_a_burst(rig, 10, 10s);
    const size_t slots_before = rig.owner(1).copies().slot_count();
    rig.commit(request);
    rig.pass(1ms);
    EXPECT_EQ(rig.owner(1).copies().slot_count(), slots_before + (is_there ? 0 : 1));
    EXPECT_EQ(rig.owner(0).report(rig.now()).refused_puts, 0);
  }
}

class Credit : public testing::Test {
 protected:
  protocol::Reserve save(Duration patience = {}) const {
    return {.deadline = rig.now() + 5s,
            .sizes = {4},
            .unless_saved = protocol::UnlessSaved{{kWanted}, rig.now() + 1s, patience}};
  }

  // Empty unless it is answered at once.
  std::optional<protocol::Reservation> ask(const protocol::Reserve& request) {
    rig.request(request);
    rig.pass(1us);
    return answer();
  }

  std::optional<protocol::Reservation> answer() const {
    const auto* reply = rig.reply() ? std::get_if<protocol::Reserved>(&*rig.reply()) : nullptr;
    return reply != nullptr ? std::optional(reply->reservations.at(0)) : std::nullopt;
  }

  // Its holder goes on pulling until `deliver`.
  void put_slowly(uint32_t size, Duration timeout = 1h) {
    protocol::Commit request = rig.reserve({8, ++last_key}, size).value();
    request.deadline = rig.now() + timeout;
    rig.hold_next_pull();
    rig.commit(request);
    rig.pass(1us);
  }

  void deliver() {
    const transfer::Pull pull = rig.pull_log().back();
    rig.owner(rig.host_of(pull.reader))
        .on_pulled(pull.id, transfer::PullResult::kComplete, rig.now());
    rig.pass(1us);
  }

  uint64_t passing(size_t host) { return rig.owner(host).report(rig.now()).passing_bytes; }

  Rig rig{4};
  uint64_t last_key = 0;
};

TEST_F(Credit, ASaveIsShedAtOnceBehindALineThatStandsAndAPutIsNot) {
  put_slowly(3 * kHalfCredit);
  reserve_in_a_burst(rig, 10, 1h);
  rig.pass(2s);
  EXPECT_GT(rig.save_wait(0), 400ms);
  EXPECT_EQ(ask(save(400ms)).value().outcome, WriteOutcome::kOverloaded);
  EXPECT_FALSE(ask(save(1s))) << "a line this young may be a passing backlog";
  EXPECT_FALSE(ask({.deadline = rig.now() + 5s, .sizes = {4}}));

  deliver();
  rig.pass(2s);
  EXPECT_EQ(rig.save_wait(0), 0s);
  EXPECT_EQ(ask(save(1ns)).value().outcome, WriteOutcome::kApplied);
}

TEST_F(Credit, ASaveIsNotShedBehindLargerBlocksThatWaitForRoom) {
  for (uint32_t worker = 0; worker < 12; ++worker) {
    rig.owner(0).on_request(WorkerId{100 + worker},
                            protocol::Reserve{{}, rig.now() + 1h, {Rig::kPoolBytes / 4}},
                            rig.now());
  }
  rig.pass(2s);
  ASSERT_GT(rig.save_wait(0), 100ms);
  EXPECT_EQ(ask(save(100ms)).value().outcome, WriteOutcome::kApplied);
}

TEST_F(Credit, TheFirstInLineIsNeverShed) {
  put_slowly(3 * kHalfCredit);
  rig.pass(2s);
  EXPECT_FALSE(ask(save(1ns)));
  deliver();
  EXPECT_EQ(passing(0), 4);
}

TEST_F(Credit, ASaveThatHasStoodInLineStillAsksWhatIsThere) {
  ASSERT_TRUE(rig.put_and_get(kWanted));
  put_slowly(3 * kHalfCredit);
  EXPECT_FALSE(ask(save()));
  rig.pass(3s);
  deliver();
  EXPECT_EQ(answer().value().outcome, WriteOutcome::kAlreadyThere);
}

TEST_F(Credit, ItShrinksToWhatTheHostDelivers) {
  put_slowly(kHalfCredit + kHalfCredit / 2);
  const SlotId second = ask({.deadline = rig.now() + 5s, .sizes = {4}}).value().slot;
  rig.request(protocol::Abandon{{second}});
  deliver();

  put_slowly(3 * kHalfCredit);
  reserve_in_a_burst(rig, 1, 5s);
  rig.pass(6s);
  deliver();
  put_slowly(kHalfCredit + kHalfCredit / 2);
  EXPECT_FALSE(ask({.deadline = rig.now() + 5s, .sizes = {4}}));
}

TEST_F(Credit, SlotsThatAreBeingFilledGoOnCounting) {
  reserve_in_a_burst(rig, 20, 10s);
  const uint64_t admitted = passing(0);
  rig.pass(90ms);
  EXPECT_EQ(passing(0), admitted);
}

TEST_F(Credit, APutCountsUntilItIsDecidedUnlessThatIsOverdue) {
  const protocol::Commit request = rig.reserve({8, 8}, 3 * kHalfCredit).value();
  rig.set_full(true);
  rig.commit(request);
  rig.pass(1us);
  EXPECT_FALSE(ask({.deadline = rig.now() + 5s, .sizes = {4}}));
  rig.pass(300ms);
  EXPECT_EQ(answer().value().outcome, WriteOutcome::kApplied);
}

TEST_F(Credit, ASaveThatItsMasterWouldShedTakesNoRoom) {
  rig.set_full(true);
  rig.start_put(kWanted);
  rig.pass(2s);
  const uint64_t before = passing(0);
  protocol::Reserve request = save();
  request.unless_saved->search_until = rig.now();
  EXPECT_EQ(ask(request).value().outcome, WriteOutcome::kOverloaded);
  EXPECT_EQ(passing(0), before);
}

TEST_F(Credit, OnePausedWorkersSlotsHoldBackOnlyItself) {
  for (int request = 0; request < 2; ++request) {
    rig.owner(0).on_request(WorkerId{100}, protocol::Reserve{{}, rig.now() + 5s, {4 * kHalfCredit}},
                            rig.now());
  }
  EXPECT_EQ(ask(save()).value().outcome, WriteOutcome::kApplied);
  EXPECT_LT(passing(0), 5 * kHalfCredit);
}

TEST_F(Credit, APutThatHasTimedOutKeepsNoPullAndNoRoom) {
  put_slowly(kHalfCredit, 100ms);
  const size_t holder = rig.host_of(rig.pull_log().back().reader);
  EXPECT_EQ(passing(holder), kHalfCredit);
  rig.pass(100ms);
  EXPECT_EQ(passing(holder), 0);
  EXPECT_EQ(passing(0), 0);
}

TEST_F(Credit, AHolderThatIsStillPullingGetsNoRival) {
  put_slowly(kHalfCredit);
  const uint64_t pulls = rig.pulls();
  rig.pass(5s);
  EXPECT_EQ(rig.pulls(), pulls);
}

TEST_F(Credit, AHolderThatIsSlowToPullGetsNoNewPuts) {
  put_slowly(4);
  const Incarnation slow = rig.pull_log().back().reader;
  rig.pass(300ms);
  for (uint64_t key = 1; key <= 20; ++key) {
    rig.commit(rig.reserve({7, key}, kBlock).value());
    rig.pass(1us);
    EXPECT_NE(rig.pull_log().back().reader, slow);
  }
}

TEST_F(Credit, ASlotThatHasCeasedToCountWaitsAgainAtItsCommit) {
  const protocol::Commit overdue = rig.reserve(kWanted).value();
  rig.pass(200ms);
  put_slowly(3 * kHalfCredit);
  const uint64_t pulls = rig.pulls();
  rig.request(overdue);
  rig.pass(500ms);
  ASSERT_EQ(rig.pulls(), pulls);
  deliver();
  EXPECT_GT(rig.pulls(), pulls);
  EXPECT_EQ(rig.owner(0).report(rig.now()).refused_puts, 0);
}

TEST(Rivals, FurtherOnesAreRationed) {
  constexpr uint64_t kPuts = 200;
  Rig rig(12);
  const auto pulls_after_a_silence = [&] {
    const auto reply =
        rig.call(0, protocol::Reserve{{}, rig.now() + 5s, std::vector<uint32_t>(kPuts, 4)});
    protocol::Commit batch{.deadline = rig.now() + 1min};
    for (const auto& reservation : std::get<protocol::Reserved>(reply.value()).reservations) {
      batch.slots.push_back({reservation.slot, {9, batch.slots.size()}});
    }
    rig.set_notes_lost(true);
    const uint64_t before = rig.pulls();
    rig.request(batch);
    rig.pass(22s);
    rig.set_notes_lost(false);
    rig.pass(22s);
    const auto outcomes = std::get<protocol::WriteDone>(rig.reply().value()).outcomes;
    EXPECT_EQ(std::ranges::count(outcomes, WriteOutcome::kApplied), kPuts);
    return rig.pulls() - before;
  };
  const uint64_t with_a_full_budget = pulls_after_a_silence();
  pulls_after_a_silence();
  const uint64_t with_none = pulls_after_a_silence();
  EXPECT_LT(with_none, with_a_full_budget * 3 / 4);
  EXPECT_GE(with_none, kPuts);
}

class EqualKeys : public Credit {
 protected:
  EqualKeys() {
    rig.owner(0).set_scrub_rate(0);
    twin = ask(save()).value().slot;
  }

  void commit_twin() {
    rig.hold_next_pull();
    rig.commit({.deadline = rig.now() + 5s, .if_absent = true, .slots = {{twin, kWanted}}});
    rig.pass(1us);
  }

  SlotId twin{};
};

TEST_F(EqualKeys, AreSavedOnce) {
  commit_twin();
  const uint64_t pulls = rig.pulls();
  EXPECT_FALSE(ask(save()));
  rig.pass(500ms);
  EXPECT_FALSE(answer());
  deliver();
  EXPECT_EQ(answer().value().outcome, WriteOutcome::kAlreadyThere);
  EXPECT_EQ(rig.pulls(), pulls);
}

TEST_F(EqualKeys, ATwinThatAbortsLeavesTheSaveToTheNext) {
  EXPECT_FALSE(ask(save()));
  rig.request(protocol::Abandon{{twin}});
  rig.pass(1us);
  EXPECT_EQ(answer().value().outcome, WriteOutcome::kApplied);
}

TEST_F(EqualKeys, ATwinsBadCopyIsNotCountedOn) {
  commit_twin();
  EXPECT_FALSE(ask(save()));
  rig.fail_checks(0, 1);
  deliver();
  EXPECT_EQ(answer().value().outcome, WriteOutcome::kApplied);
}

TEST_F(EqualKeys, ATwinWhoseWorkerIsPausedIsNotWaitedFor) {
  EXPECT_FALSE(ask(save()));
  rig.pass(600ms);
  EXPECT_EQ(answer().value().outcome, WriteOutcome::kApplied);
}

TEST_F(EqualKeys, ASaveThatIsCancelledWaitsNoMore) {
  EXPECT_FALSE(ask(save()));
  rig.request(protocol::Cancel{{protocol::RequestId{}}});
  EXPECT_TRUE(answer());
}

TEST_F(EqualKeys, APlainPutWaitsForNone) {
  const Time began = rig.now();
  EXPECT_TRUE(rig.put_and_get(kWanted));
  EXPECT_EQ(rig.now(), began);
}

}  // namespace
}  // namespace poolkv
