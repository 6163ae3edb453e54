// What a source does about a receiver that is dead, stopped or hostile.
#include <gtest/gtest.h>

#include "unit/transfer/raw_peer.h"
#include "unit/transfer/test_owner.h"

namespace poolkv::transfer {
namespace {

using State = TestOwner::State;

constexpr Duration kLease = 1s;

class BadReceiverTest : public testing::Test {
 protected:
  RawPeer greet() {
    RawPeer receiver = RawPeer::dial(source_.peer());
    receiver.send(Hello{.lease = kLease});
    return receiver;
  }

  Ask ask_for(const protocol::Value& value) const {
    return {AskId{1}, {source_.peer().incarnation, value.key, value.id, value.size}, 0, value.size};
  }

  bool has_released_after_an_ask() {
    return source_.eventually(
        [](const State& state) { return state.asked > 0 && state.leases == 0; });
  }

  // Whatever a test did, the source serves the next receiver.
  void TearDown() override {
    TestOwner honest({.lease = kLease});
    const Pull pull = honest.pull(source_.peer(), source_.store(8 * kMiB));
    EXPECT_EQ(honest.result_of(pull), PullResult::kComplete);
  }

  TestOwner source_{{.lease = kLease}};
};

TEST_F(BadReceiverTest, StopsReadingAndLosesTheLeaseOnlyWhenItRunsOut) {
  const protocol::Value value = source_.store(kMiB);
  RawPeer receiver = greet();
  const Time asked = Clock::now();
  receiver.send(ask_for(value));
  ASSERT_TRUE(has_released_after_an_ask());
  EXPECT_GT(Clock::now() - asked, transfer_lease(kLease, value.size));
  EXPECT_TRUE(receiver.is_closed_soon());
}

// The receiver's socket may still hold the pool's own pages.
TEST_F(BadReceiverTest, IsThrownOutAndTheLeaseStillRuns) {
  RawPeer receiver = greet();
  const Time asked = Clock::now();
  receiver.send(ask_for(source_.store(1000)));
  ASSERT_TRUE(source_.eventually([&](const State&) { return source_.counters().bytes_sent > 0; }));
  receiver.write(Bytes(100));
  ASSERT_TRUE(has_released_after_an_ask());
  EXPECT_GT(Clock::now() - asked, kLease);
}

TEST_F(BadReceiverTest, DiesBeforeTheCoreAnswers) {
  const protocol::Value value = source_.store(1000);
  source_.delay(value);
  greet().send(ask_for(value));
  ASSERT_TRUE(source_.eventually([&](const State&) {
    return source_.counters().connections_opened == 1 && source_.counters().connections == 0;
  }));
  source_.answer_late_asks(value);
  EXPECT_TRUE(source_.eventually([](const State& state) { return state.leases == 0; }));
}

TEST_F(BadReceiverTest, BreaksEachRuleOfTheWire) {
  Ask beyond_the_end = ask_for(source_.store(1000));
  beyond_the_end.offset = 0xffffffff;
  const Ask ask = ask_for(source_.store(1000));
  const Hello hello{.lease = kLease};
  const std::vector<std::vector<Request>> conversations{
      {Ping{}},
      {hello, hello},
      {Hello{.lane = Urgency{4}}},
      {Hello{.lease = kLease * 2}},
      {hello, beyond_the_end},
      {hello, ask, ask},
      {hello, Note{Bytes(2 * kMaxNoteBytes)}},
  };
  for (const auto& conversation : conversations) {
    RawPeer receiver = RawPeer::dial(source_.peer());
    for (const Request& request : conversation) {
      receiver.send(request);
    }
    EXPECT_TRUE(receiver.is_closed_soon());
  }
  EXPECT_EQ(source_.counters().protocol_errors, conversations.size());
}

TEST_F(BadReceiverTest, SpeaksAnotherVersion) {
  RawPeer receiver = RawPeer::dial(source_.peer(), kWireVersion + 1);
  receiver.send(Hello{.lease = kLease});
  receiver.send(Note{Bytes(50)});
  EXPECT_TRUE(receiver.is_closed_soon());
  EXPECT_TRUE(source_.state().notes.empty());
}

TEST_F(BadReceiverTest, FlipsOneBitOfANote) {
  RawPeer receiver = greet();
  Bytes frame = receiver.frame(Note{Bytes(50)});
  frame.back() ^= std::byte{1};
  receiver.write(frame);
  EXPECT_TRUE(receiver.is_closed_soon());
  EXPECT_TRUE(source_.state().notes.empty());
}

TEST_F(BadReceiverTest, RepeatsANote) {
  RawPeer receiver = greet();
  const Bytes frame = receiver.frame(Note{Bytes(50)});
  receiver.write(frame);
  receiver.write(frame);
  ASSERT_TRUE(source_.eventually([&](const State& state) {
    // The first is told only at the end of its run, after the second has been counted.
    return state.notes.size() + source_.counters().protocol_errors > 1;
  }));
  EXPECT_EQ(source_.state().notes.size(), 1);
}

TEST_F(BadReceiverTest, EndsARunWithGarbageAndTheRestIsStillToldTogether) {
  RawPeer receiver = greet();
  const std::vector<Request> run{ask_for(source_.store(1000)), Note{Bytes(1)}, Note{Bytes(2)}};
  Bytes frames;
  for (const Request& request : run) {
    std::ranges::copy(receiver.frame(request), std::back_inserter(frames));
  }
  frames.resize(frames.size() + 100);
  receiver.write(frames);
  ASSERT_TRUE(has_released_after_an_ask());
  EXPECT_EQ(source_.state().longest_run, run.size());
  EXPECT_EQ(source_.state().notes, (std::vector{Bytes(1), Bytes(2)}));
}

TEST_F(BadReceiverTest, PingsForEverAndReadsNothing) {
  RawPeer receiver = greet();
  const auto pings = [&] {
    Bytes frames;
    for (int i = 0; i < 10'000; ++i) {
      std::ranges::copy(receiver.frame(Ping{}), std::back_inserter(frames));
    }
    return frames;
  };
  int rounds = 0;
  while (rounds < 10'000 && receiver.write(pings())) {
    ++rounds;
  }
  EXPECT_EQ(source_.counters().protocol_errors, 1);
}

TEST_F(BadReceiverTest, NeverSaysHello) {
  RawPeer receiver = RawPeer::dial(source_.peer());
  receiver.write(Bytes(1));
  EXPECT_TRUE(receiver.is_closed_soon());
}

}  // namespace
}  // namespace poolkv::transfer
