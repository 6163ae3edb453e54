// Two honest owners, under each kind of security.
#include <gmock/gmock.h>

#include <algorithm>
#include <thread>

#include "base/random.h"
#include "unit/transfer/fleet_credentials.h"
#include "unit/transfer/test_owner.h"

namespace poolkv::transfer {
namespace {

using State = TestOwner::State;

enum class Security { kNone, kAuthenticated, kSealed, kTls };

class PullTest : public testing::TestWithParam<Security> {
 protected:
  TcpOptions options() const {
    return {.threads = 4,
            .credentials = GetParam() == Security::kNone ? nullptr : &fleet_.owner,
            .encrypt = GetParam() >= Security::kSealed,
            .seal = GetParam() != Security::kTls};
  }

  void expect_arrival(const Pull& pull) {
    ASSERT_EQ(receiver_.result_of(pull), PullResult::kComplete);
    const ByteSpan original = source_.bytes(source_.state().values.at(pull.value.id));
    EXPECT_TRUE(as_text(receiver_.bytes(pull.into)) == as_text(original));
  }

  void TearDown() override {
    EXPECT_TRUE(source_.eventually([](const State& state) { return state.leases == 0; }));
    EXPECT_EQ(source_.counters().protocol_errors + receiver_.counters().protocol_errors, 0);
  }

  FleetCredentials fleet_;
  TestOwner source_{options()};
  TestOwner receiver_{options()};
};

TEST_P(PullTest, ABusyLinkTakesUpTheFleetsFormat) {
  const protocol::Value late = source_.store(4097);
  source_.delay(late);
  const Pull before = receiver_.pull(source_.peer(), late);
  ASSERT_TRUE(source_.eventually([](const State& state) { return state.held.size() == 1; }));

  receiver_.set_format(kNewestFormat);  // The source has yet to hear of it.

  expect_arrival(receiver_.pull(source_.peer(), source_.store(4097)));
  source_.answer_late_asks(late);
  expect_arrival(before);
  EXPECT_EQ(receiver_.counters().connections_opened, 1);
}

TEST_P(PullTest, ASourceLearnsItsBacklogFromItsReadersAndTellsIt) {
  TestOwner other(options());
  const protocol::Value value = source_.store(256 * kKiB);
  for (TestOwner* reader : {&receiver_, &other}) {
    reader->set_format(kNewestFormat);
  }
  for (int round = 0; receiver_.state().last_backlog == 0s; ++round) {
    ASSERT_LT(round, 20);
    for (TestOwner* reader : {&other, &receiver_}) {
      ASSERT_EQ(reader->result_of(reader->pull(source_.peer(), value)), PullResult::kComplete);
    }
  }
}

TEST_P(PullTest, BringsEverySizeOnEveryLane) {
  for (const uint32_t size : {0U, 1U, 4097U, 262144U, 524289U, 1048576U, 3000001U}) {
    const protocol::Value value = source_.store(size);
    for (const Urgency lane :
         {Urgency::kSmallRead, Urgency::kLargeRead, Urgency::kSave, Urgency::kRepair}) {
      expect_arrival(receiver_.pull(source_.peer(), value, lane));
    }
  }
}

TEST(BurstTest, MorePullsThanASourceTakesAtOnceFailNoLink) {
  const TcpOptions patient{.threads = 1, .lease = 1h};
  TestOwner source(patient);
  TestOwner receiver(patient);
  const protocol::Value value = source.store(8);
  source.delay(value);
  std::vector<Pull> pulls(24'000);
  std::ranges::generate(
      pulls, [&] { return receiver.pull(source.peer(), value, Urgency::kSmallRead, 1h); });
  ASSERT_TRUE(source.eventually([](const State& state) { return state.asked > 0; }));
  source.answer_late_asks(value);
  for (const Pull& pull : pulls) {
    ASSERT_EQ(receiver.result_of(pull), PullResult::kComplete);
  }
  EXPECT_EQ(source.counters().protocol_errors, 0);
}

TEST_P(PullTest, OpensLinksOnlyWhenNeededAndKeepsThem) {
  EXPECT_EQ(receiver_.counters().connections, 0);
  for (int i = 0; i < 20; ++i) {
    expect_arrival(receiver_.pull(source_.peer(), source_.store(1000)));
  }
  EXPECT_EQ(receiver_.counters().connections_opened, 1);
}

TEST_P(PullTest, OnlyAPullThatOpensALinkWaitsForIt) {
  expect_arrival(receiver_.pull(source_.peer(), source_.store(1000)));
  EXPECT_GT(receiver_.state().last_connecting, 0s);
  expect_arrival(receiver_.pull(source_.peer(), source_.store(1000)));
  EXPECT_EQ(receiver_.state().last_connecting, 0s);
}

TEST_P(PullTest, APullTakesTheLinkThatWasWarmedForIt) {
  for (int i = 0; i < 3; ++i) {
    receiver_.warm(source_.peer(), Urgency::kLargeRead);
  }
  while (source_.counters().connections == 0) {
    std::this_thread::sleep_for(1ms);
  }
  expect_arrival(receiver_.pull(source_.peer(), source_.store(1000), Urgency::kLargeRead));
  EXPECT_EQ(receiver_.counters().connections_opened, 1);
}

TEST_P(PullTest, StripesALargeValueOverBoundedLinks) {
  const protocol::Value value = source_.store(4 * kMiB + 5);
  for (int i = 0; i < 10; ++i) {
    expect_arrival(receiver_.pull(source_.peer(), value, Urgency::kLargeRead));
  }
  EXPECT_THAT(receiver_.counters().connections_opened,
              testing::AllOf(testing::Gt(1), testing::Le(options().threads)));
  EXPECT_EQ(receiver_.counters().bytes_received, 10 * value.size);
}

TEST_P(PullTest, OpensNoStripeToASourceThatIsLittleUsed) {
  const protocol::Value value = source_.store(4 * kMiB);
  for (int i = 0; i < 4; ++i) {
    expect_arrival(receiver_.pull(source_.peer(), value, Urgency::kLargeRead));
  }
  EXPECT_EQ(receiver_.counters().connections_opened, 1);
}

TEST_P(PullTest, BringsNothingByAStaleRoute) {
  protocol::Value value = source_.store(2 * kMiB);
  Peer predecessor = source_.peer();
  predecessor.incarnation = Incarnation{999999};
  EXPECT_EQ(receiver_.result_of(receiver_.pull(predecessor, value)), PullResult::kUnreachable);
  EXPECT_EQ(source_.state().asked, 0);
  value.size -= 1;
  EXPECT_EQ(receiver_.result_of(receiver_.pull(source_.peer(), value)), PullResult::kDeclined);
}

TEST_P(PullTest, FindsOneWrongBitInAnyStripe) {
  const protocol::Value value = source_.store(2 * kMiB);
  for (int i = 0; i < 10; ++i) {  // Enough to open the stripes.
    expect_arrival(receiver_.pull(source_.peer(), value));
  }
  ASSERT_TRUE(source_.eventually([](const State& state) { return state.leases == 0; }));
  const MutableByteSpan bytes = source_.bytes(source_.state().values.at(value.id));
  for (const size_t at : {size_t{0}, kMiB, 2 * kMiB - 1}) {
    bytes[at] ^= std::byte{1};
    EXPECT_EQ(receiver_.result_of(receiver_.pull(source_.peer(), value)), PullResult::kCorrupt);
    ASSERT_TRUE(source_.eventually([](const State& state) { return state.leases == 0; }));
    bytes[at] ^= std::byte{1};
  }
}

TEST_P(PullTest, ALateAnswerHoldsNothingUp) {
  const protocol::Value late = source_.store(100'000);
  source_.delay(late);
  const Pull waiting = receiver_.pull(source_.peer(), late);
  expect_arrival(receiver_.pull(source_.peer(), source_.store(100'000)));
  source_.answer_late_asks(late);
  expect_arrival(waiting);
}

TEST_P(PullTest, ALateAnswerIsNotSilence) {
  const protocol::Value late = source_.store(1000);
  source_.delay(late);
  const Pull waiting = receiver_.pull(source_.peer(), late, Urgency::kSmallRead, 1s);
  std::this_thread::sleep_for(waiting.patience * 3 / 2);
  source_.answer_late_asks(late);
  expect_arrival(waiting);
}

TEST_P(PullTest, ASourceThatWaitsDoesNotHoldTheRation) {
  const protocol::Value large = source_.store(4 * kMiB + 5);
  const Time start = Clock::now();
  expect_arrival(receiver_.pull(source_.peer(), large, Urgency::kLargeRead));
  const Duration far_too_long = 50ms + (Clock::now() - start);

  const protocol::Value stuck = source_.store(60 * kMiB);
  source_.delay(stuck);
  const Pull waiting = receiver_.pull(source_.peer(), stuck, Urgency::kLargeRead);
  for (int i = 0; i < 4; ++i) {
    const protocol::Value small = source_.store(1000);
    source_.delay(small);
    const Pull late = receiver_.pull(source_.peer(), small);
    std::this_thread::sleep_for(far_too_long);
    source_.answer_late_asks(small);
    expect_arrival(late);
  }

  protocol::Value unknown = stuck;
  unknown.id.sequence += 1000;
  const Pull declined = receiver_.pull(source_.peer(), unknown, Urgency::kLargeRead);
  expect_arrival(receiver_.pull(source_.peer(), large, Urgency::kLargeRead));
  EXPECT_EQ(receiver_.result_of(declined), PullResult::kDeclined);
  EXPECT_GT(receiver_.counters().rationed_pieces, 0);
  source_.answer_late_asks(stuck);
  expect_arrival(waiting);
}

TEST_P(PullTest, SurvivesManyThreadsPullingAndGivingUp) {
  std::vector<protocol::Value> values;
  for (uint32_t size = 1; size < 3 * kMiB; size = size * 5 + 3) {
    values.push_back(source_.store(size));
  }
  const auto pull_many = [&](uint64_t seed) {
    Random random(seed);
    for (int i = 0; i < 60; ++i) {
      const auto lane = static_cast<Urgency>(random.below(4));
      const Duration patience = random.below(2) == 0 ? 60s : 0s;
      const Pull pull =
          receiver_.pull(source_.peer(), values[random.below(values.size())], lane, patience);
      if (patience > 0s || receiver_.result_of(pull) != PullResult::kUnreachable) {
        expect_arrival(pull);
      }
    }
  };
  std::vector<std::jthread> threads;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    threads.emplace_back(pull_many, seed);
  }
}

TEST_P(PullTest, CarriesNotes) {
  receiver_.post(source_.peer(), as_bytes("first"));
  receiver_.post(source_.peer(), Bytes(4096));
  ASSERT_TRUE(source_.eventually([](const State& state) { return state.notes.size() == 2; }));
  EXPECT_EQ(as_text(source_.state().notes[0]), "first");
  EXPECT_EQ(source_.state().notes[1], Bytes(4096));
}

INSTANTIATE_TEST_SUITE_P(, PullTest,
                         testing::Values(Security::kNone, Security::kAuthenticated,
                                         Security::kSealed, Security::kTls));

}  // namespace
}  // namespace poolkv::transfer
