// Cases that the simulator's checks would let pass, since no promise is broken.
#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "unit/cores/rig.h"

namespace poolkv {
namespace {

constexpr uint32_t kValueBytes = Rig::kPoolBytes / 64;

TEST(Allocations, OneWaitsThreeSecondsAtMostForEvictionsThatDoNotCome) {
  Rig rig;
  for (uint64_t number = 0; number < 128; ++number) {
    rig.commit(rig.reserve({2, number}, kValueBytes).value());
    rig.pass(10ms);
  }
  rig.set_full(true);

  const Time began = rig.now();
  const auto reply =
      rig.call(0, protocol::Reserve{.deadline = began + 1h, .sizes = {Rig::kPoolBytes / 4}});

  EXPECT_EQ(std::get<protocol::Reserved>(reply.value()).reservations.at(0).outcome,
            protocol::WriteOutcome::kPoolFull);
  EXPECT_GT(rig.now() - began, 2s);
  EXPECT_LT(rig.now() - began, 3200ms);
}

// The new generation cannot know that it was applied, and would apply it over later writes.
TEST(Resets, APutThatWasUndecidedIsNotSentAgain) {
  Rig rig;
  const Digest key{1, 1};
  const GroupId shard = shard_of(key, 2);
  rig.set_latency(0, 1h);
  rig.start_put(key);
  rig.pass(10ms);

  const Term term{protocol::first_number_of(protocol::Generation{1})};
  rig.machine(shard).follow();
  rig.machine(shard).lead(term, rig.now());
  const protocol::FromMaster news = protocol::Leading{shard, term};
  ASSERT_TRUE(rig.owner(0).on_master_batch(LinkId{1}, encode(news), rig.now()));
  rig.set_latency(0, 0s);
  rig.pass(500ms);

  EXPECT_EQ(std::get<protocol::WriteDone>(rig.reply().value()).outcomes.at(0),
            protocol::WriteOutcome::kShardReset);
}

TEST(Relays, TwoThatAreSentToEachOtherDoNotWait) {
  Rig rig;
  const Digest key{1, 1};
  ASSERT_TRUE(rig.put_and_get(key));
  // Of the same shard, but not saved. The answers that a leader would give come from here.
  const protocol::Value value{{1, 2}, {Incarnation{9}, 1}, 4, {5, 6U}};
  const protocol::Read read{
      .deadline = rig.now() + 100ms, .budget_bytes = kMiB, .keys = {value.key}};
  for (const size_t host : {0, 1}) {
    owner::Owner& owner = rig.owner(host);
    rig.set_latency(host, 1h);
    host == 0 ? rig.request(read) : owner.on_request(WorkerId{100}, read, rig.now());
    const auto known = std::ranges::find(owner.copies().by_slot(), key,
                                         [](const owner::Copy& copy) { return copy.value.key; });
    const protocol::Found found{.record = {value, {value.id.writer}},
                                .granted = true,
                                .sources = {rig.owner(1 - host).report(rig.now()).incarnation}};
    const protocol::FromMaster reply = protocol::ShardReply{shard_of(key, 2), known->grant, found};
    ASSERT_TRUE(owner.on_master_batch(LinkId{1}, encode(reply), rig.now()));
  }
  const uint64_t pulls_before = rig.pulls();
  rig.pass(101ms);
  EXPECT_EQ(rig.pulls(), pulls_before + 2);
  EXPECT_LT(std::get<protocol::ReadDone>(rig.reply().value()).times.transfer, 10ms);
}

// The test is the first owner's master. It adds owners 8 and 9, which decline every pull.
class Fetches : public testing::Test {
 protected:
  Fetches() {
    EXPECT_TRUE(rig.put_and_get({1, 0}));
    const auto key_of = [](const owner::Copy& copy) { return copy.value.key; };
    epoch = std::ranges::find(rig.owner(0).copies().by_slot(), Digest{1, 0}, key_of)->grant;
    rig.set_latency(0, 1h);
    tell(protocol::FleetUpdate{.version = LogIndex{1000},
                               .changed = {{{"x"}, holders[0]}, {{"y"}, holders[1]}},
                               .format = kNewestFormat});
  }

  void tell(const protocol::FromMaster& message) {
    EXPECT_TRUE(rig.owner(0).on_master_batch(LinkId{1}, encode(message), rig.now()));
  }

  const protocol::Holders holders{Incarnation{8}, Incarnation{9}};
  Rig rig;
  Epoch epoch{};
};

TEST_F(Fetches, OneThatAQuorumBeganGoesOnWithTheLeadersSources) {
  const protocol::Value value{{1, 1}, {holders[0], 1}, 4, {5, 6U}};
  rig.request(
      protocol::Read{.deadline = rig.now() + 1s, .budget_bytes = kMiB, .keys = {value.key}});
  for (int step = 0; step < 40; ++step) {
    rig.pass(1ms);
  }
  tell(protocol::QuorumAnswer{.master = MasterId{1},
                              .term = Term{2},
                              .voters = {MasterId{1}},
                              .vote = protocol::Present{value, {holders[0]}}});
  rig.owner(0).poll(rig.now());
  ASSERT_TRUE(rig.pull_log().back().is_from_quorum);
  const uint64_t pulls_before = rig.pulls();
  tell(protocol::ShardReply{
      shard_of(value.key, 2), epoch,
      protocol::Found{.record = {value, {holders[0]}}, .granted = true, .sources = {holders[1]}}});
  rig.pass(1ms);
  ASSERT_GT(rig.pulls(), pulls_before);
  EXPECT_EQ(rig.pull_log()[pulls_before].source.incarnation, holders[1]);
}

TEST_F(Fetches, SlowDownWhileAllOfThemFail) {
  protocol::Read read{.deadline = rig.now() + 1s, .budget_bytes = kMiB};
  while (read.keys.size() < 50) {
    read.keys.push_back({1, 1 + read.keys.size()});
  }
  const uint64_t pulls_before = rig.pulls();
  rig.request(read);
  for (int turn = 0; turn < 30; ++turn) {
    for (const Digest& key : read.keys) {
      const protocol::Value value{key, {holders[0], key.low}, 4, {5, 6U}};
      tell(protocol::ShardReply{shard_of(key, 2), epoch,
                                protocol::Found{.record = {value, holders}, .granted = true}});
    }
    rig.pass(20ms);
  }
  // Each key is tried every 20 ms without the budget, which makes 1,600.
  EXPECT_LE(rig.pulls() - pulls_before, 600);
  EXPECT_GT(std::ranges::count(rig.pull_log(), 400ms, &transfer::Pull::patience), 0);
}

TEST(Scrub, OnlyAMismatchUnderAHoldEndsACopy) {
  for (const size_t mismatches : {1, 2}) {
    Rig rig;
    rig.fail_checks(1, mismatches);
    rig.pass(3s);
    EXPECT_EQ(rig.owner(1).report(rig.now()).damaged_copies, mismatches - 1);
    EXPECT_EQ(rig.owner(1).report(rig.now()).saved_bytes, 4);
  }
}

TEST(Scrub, KeepsToItsRate) {
  constexpr uint64_t kRate = 64 * kKiB;
  Rig rig;
  rig.owner(1).set_scrub_rate(kRate);
  for (uint64_t key = 1; key <= 16; ++key) {
    const auto reserved = rig.reserve({key, key}, kValueBytes);
    ASSERT_TRUE(reserved) << key;
    rig.commit(*reserved);
    rig.pass(1ms);  // Or its reply would be taken for that of the next reservation.
  }
  rig.pass(100s);
  const uint64_t scrubbed = rig.owner(1).report(rig.now()).scrubbed_bytes;
  EXPECT_GT(scrubbed, 80 * kRate);
  EXPECT_LT(scrubbed, 120 * kRate);
}

TEST(Hits, AreCollectedBeforeAnyRoomIsTaken) {
  Rig rig;
  rig.hits(0).push_back(SlotId{0});
  const Time before_any_periodic_task = rig.now() + 1us;
  rig.owner(0).on_request(WorkerId{100}, protocol::Reserve{{}, rig.now() + 1s, {kValueBytes}},
                          before_any_periodic_task);
  EXPECT_EQ(rig.owner(0).report(rig.now()).local_hits, 1);
}

TEST(Eviction, SparesAColdValueThatWasReadMeanwhile) {
  for (const bool is_cold : {true, false}) {
    Rig rig;
    const owner::Copy copy = rig.owner(0).copies().by_slot().front();
    const Incarnation self = copy.value.id.writer;
    const auto send = [&](const owner::MasterLinks::Request& body) {
      const protocol::ShardRequest request{shard_of(copy.value.key, 2), self, copy.grant, body};
      EXPECT_TRUE(
          rig.frontend().on_batch(LinkId{1}, encode(protocol::ToMaster{request}), rig.now()));
      rig.pass(50ms);
    };
    send(protocol::Touch{copy.value.key});
    send(protocol::Evict{copy.value.key, copy.value.id, {}, self, is_cold});
    rig.pass(200ms);
    EXPECT_EQ(rig.owner(0).copies().peek(copy.value.id) != nullptr, is_cold);
  }
}

TEST(Reads, OnlyAnExactOneWaitsForAHolderThatIsSlowToLetGo) {
  using protocol::ReadMode;
  using protocol::ReadStatus;
  Rig rig;
  const Digest key{5, 5};
  ASSERT_TRUE(rig.put_and_get(key));
  rig.set_latency(1, 600ms);
  rig.request(protocol::Erase{.deadline = rig.now() + 100ms, .keys = {key}});
  rig.pass(200ms);
  const auto status_after = [&](ReadMode mode, bool is_exact, Duration wait) {
    rig.request(protocol::Read{{}, rig.now() + 5s, mode, kMiB, {key}, is_exact});
    rig.pass(wait);
    return rig.reply() ? std::get<protocol::ReadDone>(*rig.reply()).results[0].status
                       : ReadStatus::kNoQuorum;
  };
  for (const ReadMode mode : {ReadMode::kPrefix, ReadMode::kProbePrefix, ReadMode::kProbe}) {
    EXPECT_EQ(status_after(mode, /*is_exact=*/false, 30ms), ReadStatus::kUnsettled);
  }
  EXPECT_EQ(status_after(ReadMode::kEach, /*is_exact=*/true, 100ms), ReadStatus::kNoQuorum);
  EXPECT_EQ(status_after(ReadMode::kEach, /*is_exact=*/true, 1s), ReadStatus::kMissing);
}

TEST(Revalidator, AShardThatKeepsFailingDoesNotStarveTheOthers) {
  Rig rig;
  Random random(1);
  for (int count = 0; count < 600; ++count) {
    ASSERT_TRUE(rig.put_and_get({random.next(), random.next()}));
  }
  Term term{2};
  const auto fail_over = [&](GroupId shard) {
    rig.machine(shard).follow();
    rig.machine(shard).lead(term = successor(term), rig.now());
    rig.pass(100ms);
  };
  fail_over(GroupId{2});
  for (int count = 0; count < 50; ++count) {
    fail_over(GroupId{1});
  }
  const owner::Copies& copies = rig.owner(0).copies();
  const auto is_unaudited = [&](const owner::Copy& copy) {
    return copy.in_use && shard_of(copy.value.key, 2) == GroupId{2} &&
           !copies.has_current_grant(copy);
  };
  EXPECT_EQ(std::ranges::count_if(copies.by_slot(), is_unaudited), 0);
}

TEST(ServingLeases, OutliveALeadersPause) {
  Rig rig;
  rig.set_sure(false);
  for (int step = 0; step < 30; ++step) {
    rig.pass(50ms);
  }
  EXPECT_FALSE(rig.owner(0).is_ready(rig.now()));
  const auto has_grant = [&](const owner::Copy& copy) {
    return copy.in_use && rig.owner(0).copies().has_current_grant(copy);
  };
  EXPECT_TRUE(std::ranges::any_of(rig.owner(0).copies().by_slot(), has_grant));
  rig.set_sure(true);
  rig.pass(50ms);
  EXPECT_TRUE(rig.owner(0).is_ready(rig.now()));
}

TEST(ServingLeases, OutliveSlowConfirmations) {
  Rig rig;
  rig.set_latency(1, 700ms);
  for (int step = 0; step < 100; ++step) {
    rig.start_put({1, static_cast<uint64_t>(step % 20)});
    rig.pass(50ms);
    ASSERT_TRUE(rig.owner(1).is_ready(rig.now())) << step;
  }
}

TEST(ServingLeases, AnOwnerThatRenewsButHearsNothingHoldsAKeyUpForOneLease) {
  Rig rig;
  const Time deafened = rig.now();
  rig.set_latency(1, 1h);
  const protocol::OwnerReport before = rig.owner(0).report(rig.now());
  rig.start_put({});
  rig.pass(1ms);
  rig.owner(0).on_request(
      WorkerId{100}, protocol::Read{.deadline = rig.now() + 9s, .budget_bytes = kMiB, .keys = {{}}},
      rig.now());
  while (rig.owner(0).report(rig.now()).local_hits == before.local_hits) {
    ASSERT_LT(rig.now() - deafened, 1200ms);
    rig.pass(10ms);
  }
  EXPECT_FALSE(rig.owner(1).is_ready(rig.now()));
}

TEST(ServingLeases, AnOwnerReportsThoseThatItLacks) {
  Rig rig;
  rig.machine(GroupId{2}).follow();
  rig.pass(1500ms);
  EXPECT_EQ(rig.master().status(rig.now()).owners.at(0).report.unleased_shards,
            std::vector{GroupId{2}});
}

TEST(Reach, CountsNoOwnerThatIsHeardButHearsNothing) {
  Rig rig;
  EXPECT_EQ(rig.master().status(rig.now()).reach, 2);
  rig.set_latency(1, 1h);
  rig.pass(1500ms);
  EXPECT_EQ(rig.master().status(rig.now()).reach, 1);
}

TEST(Overload, ALeaderWhoseLeaseIsShortHasFewerEntriesUnderWay) {
  using Command = std::variant<Digest, master::Salt>;
  const auto entries_under_way = [](bool has_lease, size_t spare_bytes = 0) {
    Rig rig;
    rig.set_sure(has_lease);
    master::Proposals<Command> proposals(rig.groups(), GroupId{1}, kNewestFormat, {});
    for (int count = 0; count < 20'000; ++count) {
      proposals.add({});
    }
    size_t commands = 0;
    for (Duration passed{}; passed < 1s; passed += 10ms) {
      commands += proposals.flush(rig.now() + passed, spare_bytes);
    }
    // To the nearest, since the marks and the salt take room too.
    return (commands * encode(Command(), kNewestFormat).size() + 8 * kKiB) / (16 * kKiB);
  };
  EXPECT_EQ(entries_under_way(true), 8);
  EXPECT_EQ(entries_under_way(false), 2);
  EXPECT_EQ(entries_under_way(true, 64 * kKiB), 12);
  EXPECT_EQ(entries_under_way(false, 64 * kKiB), 2);
}

TEST(Overload, NewWritesAreRefusedAtTheOwnerWhileTheLogIsBehind) {
  Rig rig;
  rig.set_full(true);
  rig.start_put({1, 3});
  for (const uint64_t refused : {0, 1}) {
    rig.pass(700ms);
    rig.start_put({1, refused});
    rig.pass(1ms);
    EXPECT_EQ(rig.owner(0).report(rig.now()).refused_puts, refused);
  }
  rig.set_full(false);
  rig.pass(50ms + protocol::kRenewalInterval);
  EXPECT_TRUE(rig.put_and_get({1, 2}));
}

}  // namespace
}  // namespace poolkv
