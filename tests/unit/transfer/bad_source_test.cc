// What a receiver does about a source that is dead, stopped, slow or lying.
#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "base/checksum.h"
#include "unit/transfer/fleet_credentials.h"
#include "unit/transfer/raw_peer.h"
#include "unit/transfer/test_owner.h"

namespace poolkv::transfer {
namespace {

using State = TestOwner::State;

// Longer than any test waits, so a pull with it ends for another reason.
constexpr Duration kForever = 1h;

class BadSourceTest : public testing::Test {
 protected:
  Pull pull(Duration patience = kForever) {
    return receiver_.pull(source_.second, value_, Urgency::kSmallRead, patience);
  }

  RawPeer accept() const { return RawPeer::accept(source_.first); }

  static void begin_chunk(RawPeer& source, size_t size) {
    source.reply({source.next_ask().id, ReplyKind::kChunk, static_cast<uint32_t>(size)});
  }

  const Bytes content_ = Bytes(100'000, std::byte{7});
  const protocol::Value value_{.size = 100'000, .checksum = Checksum::of(content_)};
  std::pair<Fd, Peer> source_ = listen_as_new_peer();
  TestOwner receiver_{{.lease = kForever}};
};

TEST_F(BadSourceTest, NobodyListens) {
  source_.first = Fd();
  EXPECT_EQ(receiver_.result_of(pull()), PullResult::kUnreachable);
  receiver_.post(source_.second, as_bytes("lost"));
  EXPECT_TRUE(receiver_.eventually([](const State& state) { return !state.unreachable.empty(); }));
}

TEST_F(BadSourceTest, ItsAddressMeansNothing) {
  source_.second.address = "no port";
  EXPECT_EQ(receiver_.result_of(pull()), PullResult::kUnreachable);
}

TEST_F(BadSourceTest, DiesOneByteShortAndThenComesBack) {
  const Pull torn = pull();
  {
    RawPeer source = accept();
    begin_chunk(source, content_.size());
    source.write(ByteSpan(content_).subspan(1));
  }
  EXPECT_EQ(receiver_.result_of(torn), PullResult::kUnreachable);

  const Pull whole = pull();
  RawPeer source = accept();
  begin_chunk(source, content_.size());
  source.write(content_);
  EXPECT_EQ(receiver_.result_of(whole), PullResult::kComplete);
}

TEST_F(BadSourceTest, IsStoppedAndAPullThatItHasNotBegunIsWithdrawn) {
  const Pull begun = pull();
  RawPeer source = accept();
  begin_chunk(source, content_.size());
  source.write(ByteSpan(content_).subspan(1));
  while (receiver_.counters().bytes_received + 1 < content_.size()) {
    std::this_thread::yield();
  }
  const Pull unheard = pull();
  while (!receiver_.state().results.contains(unheard.id)) {
    receiver_.withdraw_if_unheard(begun);
    receiver_.withdraw_if_unheard(unheard);
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(receiver_.result_of(unheard), PullResult::kWithdrawn);
  source.write(ByteSpan(content_).first(1));
  EXPECT_EQ(receiver_.result_of(begun), PullResult::kComplete);
}

TEST_F(BadSourceTest, IsSlowAndAPullThatNobodyWantsEndsInItsMidst) {
  const Pull unwanted = pull();
  RawPeer source = accept();
  begin_chunk(source, content_.size());
  source.write(ByteSpan(content_).subspan(1));
  receiver_.withdraw(unwanted);
  EXPECT_EQ(receiver_.result_of(unwanted), PullResult::kWithdrawn);
}

TEST_F(BadSourceTest, IsStoppedAndOnlyImpatientPullsGiveUp) {
  const Pull patient = pull();
  EXPECT_EQ(receiver_.result_of(pull(25ms)), PullResult::kUnreachable);
  EXPECT_EQ(receiver_.result_of(pull(25ms)), PullResult::kUnreachable);

  RawPeer source = accept();
  begin_chunk(source, content_.size());
  source.write(content_);
  EXPECT_EQ(receiver_.result_of(patient), PullResult::kComplete);
}

TEST_F(BadSourceTest, IsSlowOverItsHandshakeAndMayOnlyBeBusy) {
  const Pull of_a_relay =
      receiver_.pull(source_.second, value_, Urgency::kSmallRead, 25ms, kForever);
  EXPECT_EQ(receiver_.result_of(pull(50ms)), PullResult::kUnreachable);

  RawPeer source = accept();
  begin_chunk(source, content_.size());
  source.write(content_);
  ASSERT_EQ(receiver_.result_of(of_a_relay), PullResult::kComplete);
}

TEST_F(BadSourceTest, NeverEndsItsHandshakeAndLosesTheLink) {
  receiver_.post(source_.second, as_bytes("queued behind the handshake"));
  EXPECT_TRUE(receiver_.eventually([](const State& state) { return !state.unreachable.empty(); }));
}

TEST_F(BadSourceTest, Trickles) {
  const Pull slow = pull(300ms);
  RawPeer source = accept();
  begin_chunk(source, content_.size());
  size_t sent = 0;
  for (; sent < content_.size() && receiver_.state().results.empty(); sent += 10) {
    source.write(ByteSpan(content_).first(10));
    std::this_thread::sleep_for(2ms);
  }
  EXPECT_EQ(receiver_.result_of(slow), PullResult::kUnreachable);
  EXPECT_LT(sent, content_.size());
}

TEST_F(BadSourceTest, LosesALinkThatStaysCloggedThoughNoPullIsLeft) {
  const Pull given_up = pull(25ms);
  RawPeer clogged = accept();
  begin_chunk(clogged, content_.size());
  ASSERT_EQ(receiver_.result_of(given_up), PullResult::kUnreachable);
  EXPECT_TRUE(clogged.is_closed_soon());
}

TEST_F(BadSourceTest, LosesALinkOnWhichPullAfterPullIsGivenUp) {
  Pull late = pull(25ms);
  RawPeer sluggish = accept();
  // No bytes ever wait in a socket, and no chunk is left half sent.
  for (int pulls = 0; pulls < 4; ++pulls) {
    ASSERT_EQ(receiver_.result_of(late), PullResult::kUnreachable);
    std::this_thread::sleep_for(600ms);
    late = pull(25ms);
  }
  EXPECT_TRUE(sluggish.is_closed_soon());
}

TEST_F(BadSourceTest, GoesOnSendingAfterThePullHasGivenUp) {
  const Pull given_up = pull(25ms);
  RawPeer source = accept();
  begin_chunk(source, content_.size());
  source.write(ByteSpan(content_).first(1000));
  ASSERT_EQ(receiver_.result_of(given_up), PullResult::kUnreachable);
  source.write(ByteSpan(content_).subspan(1000));

  const Pull next = pull();
  begin_chunk(source, content_.size());
  source.write(content_);
  EXPECT_EQ(receiver_.result_of(next), PullResult::kComplete);
  EXPECT_LE(std::ranges::count(receiver_.bytes(given_up.into), content_[0]), 1000);
}

TEST_F(BadSourceTest, SendsMoreThanWasAskedFor) {
  const Pull overrun = pull();
  RawPeer source = accept();
  begin_chunk(source, content_.size() + 1);
  EXPECT_EQ(receiver_.result_of(overrun), PullResult::kUnreachable);
  EXPECT_TRUE(source.is_closed_soon());
  EXPECT_EQ(receiver_.counters().protocol_errors, 1);
}

TEST_F(BadSourceTest, SendsGarbage) {
  const Pull garbled = pull();
  RawPeer source = accept();
  source.write(Bytes(1000));
  EXPECT_EQ(receiver_.result_of(garbled), PullResult::kUnreachable);
  EXPECT_EQ(receiver_.counters().protocol_errors, 1);
}

TEST_F(BadSourceTest, SendsTheRightBytesAfterTheLease) {
  TestOwner receiver({.lease = 50ms});
  const Pull late = receiver.pull(source_.second, value_, Urgency::kSmallRead, kForever);
  RawPeer source = accept();
  std::this_thread::sleep_for(transfer_lease(50ms, value_.size));
  source.reply({AskId{1}, ReplyKind::kChunk, value_.size});
  source.write(content_);
  EXPECT_EQ(receiver.result_of(late), PullResult::kUnreachable);
}

TEST(SecurityTest, OnlyOwnersOfOneFleetTalk) {
  const FleetCredentials ours;
  const FleetCredentials theirs;
  TestOwner member({.credentials = &ours.owner});
  for (const TcpOptions& options :
       {TcpOptions{}, TcpOptions{.credentials = &theirs.owner},
        TcpOptions{.credentials = &ours.master}, TcpOptions{.credentials = &ours.tool},
        TcpOptions{.credentials = &ours.monitor}}) {
    TestOwner stranger(options);
    EXPECT_EQ(stranger.result_of(stranger.pull(member.peer(), member.store(100))),
              PullResult::kUnreachable);
    EXPECT_EQ(member.result_of(member.pull(stranger.peer(), stranger.store(100))),
              PullResult::kUnreachable);
    EXPECT_EQ(member.state().asked + stranger.state().asked, 0);
  }
}

}  // namespace
}  // namespace poolkv::transfer
