#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

constexpr size_t kHosts = 4;

std::optional<size_t> host_without(Rig& rig, const Digest& key) {
  for (size_t host = 0; host < kHosts; ++host) {
    if (std::ranges::none_of(rig.owner(host).copies().by_slot(),
                             [&](const owner::Copy& copy) { return copy.value.key == key; })) {
      return host;
    }
  }
  return std::nullopt;
}

TEST(FencedSources, AGetTakesNoBytesFromASourceThatWasFencedDuringThePull) {
  constexpr Digest kKey{5, 5};
  Rig rig(kHosts);
  rig.start_put(kKey);
  rig.pass(100ms);
  owner::Owner& reader = rig.owner(host_without(rig, kKey).value());
  const size_t before = rig.pulls();
  rig.hold_next_pull();
  reader.on_request(
      WorkerId{1},
      protocol::Read{.deadline = rig.now() + 60s, .budget_bytes = kMiB, .keys = {kKey}}, rig.now());
  rig.pass(100ms);
  ASSERT_EQ(rig.pulls(), before + 1);
  const transfer::Pull held = rig.pull_log().back();

  rig.restart(rig.host_of(held.source.incarnation));
  rig.pass(2 * protocol::kRenewalInterval);
  const size_t after_the_fence = rig.pulls();
  reader.on_pulled(held.id, transfer::PullResult::kComplete, rig.now());

  ASSERT_EQ(rig.pulls(), after_the_fence + 1) << "it took the bytes";
  EXPECT_EQ(rig.pull_log().back().value.id, held.value.id);
  EXPECT_NE(rig.pull_log().back().source.incarnation, held.source.incarnation);
}

TEST(SilentSources, AGetIsInNoHurryToTurnToOne) {
  constexpr Digest kKey{5, 5};
  Rig rig(kHosts, 2s, /*has_keepers=*/true);
  rig.start_put(kKey);
  rig.pass(1s);
  ASSERT_TRUE(rig.owner(0).announce_restart(rig.now()));
  rig.pass(1s);
  const size_t before = rig.pulls();
  rig.call(host_without(rig, kKey).value(),
           protocol::Read{.deadline = rig.now() + 5s, .budget_bytes = kMiB, .keys = {kKey}});
  ASSERT_EQ(rig.pulls(), before + 1);
  EXPECT_EQ(rig.pull_log().back().patience, owner::kWaitsForASource[2]);
}

// The reader's pull is under way, and from then on the test is its only master.
class MissedFence : public testing::Test {
 protected:
  static constexpr Digest kKey{5, 5};

  void SetUp() override {
    rig.start_put(kKey);
    rig.pass(100ms);
    host = host_without(rig, kKey).value();
    rig.hold_next_pull();
    get(WorkerId{1});
    rig.pass(100ms);
    held = rig.pull_log().back();
    ASSERT_EQ(held.reader, rig.owner(host).report(rig.now()).incarnation);
    const owner::Copy& copy = *rig.owner(host).copies().peek(held.value.id);
    holders = copy.holders;
    epoch = copy.grant;
    rig.set_latency(host, 1h);
  }

  void get(WorkerId worker) {
    const protocol::Read read{.deadline = rig.now() + 60s, .budget_bytes = kMiB, .keys = {kKey}};
    rig.owner(host).on_request(worker, read, rig.now());
    rig.owner(host).poll(rig.now());
  }

  void tell(const protocol::FromMaster& message) {
    EXPECT_TRUE(rig.owner(host).on_master_batch(LinkId{1}, encode(message), rig.now()));
    rig.owner(host).poll(rig.now());
  }

  void get_under_a_roster_that_the_root_has_not_told() {
    const GroupId shard = shard_of(kKey, 2);
    const protocol::Renewed renewed{.sent = rig.now(), .roster = LogIndex{1000}};
    tell(protocol::ShardReply{shard, epoch, renewed});
    get(WorkerId{2});
    const protocol::Found found{.record = {held.value, holders}, .granted = true};
    tell(protocol::ShardReply{shard, epoch, found});
  }

  void hide_the_source() {
    std::ranges::replace(holders, held.source.incarnation, protocol::kVacancy);
  }

  bool takes_the_bytes() {
    rig.owner(host).on_pulled(held.id, transfer::PullResult::kComplete, rig.now());
    return rig.owner(host).copies().peek(held.value.id)->whole;
  }

  Rig rig{kHosts};
  size_t host = 0;
  transfer::Pull held;
  protocol::Holders holders{};
  Epoch epoch{};
};

TEST_F(MissedFence, AGetTakesNoBytesFromASourceThatItsOwnAnswerDoesNotName) {
  hide_the_source();
  get_under_a_roster_that_the_root_has_not_told();
  EXPECT_FALSE(takes_the_bytes());
  EXPECT_TRUE(protocol::names(holders, rig.pull_log().back().source.incarnation));
}

TEST_F(MissedFence, NorDoesOneThatAQuorumAnswersOnceTheLeaseHasEnded) {
  hide_the_source();
  rig.pass(2 * protocol::kServingLease);
  get(WorkerId{2});
  rig.pass(500ms);
  tell(protocol::QuorumAnswer{.master = MasterId{1},
                              .term = Term{2},
                              .voters = {MasterId{1}},
                              .vote = protocol::Present{held.value, holders}});
  EXPECT_FALSE(takes_the_bytes());
}

TEST_F(MissedFence, APullGoesOnIfItsSourceIsStillNamed) {
  get_under_a_roster_that_the_root_has_not_told();
  EXPECT_TRUE(takes_the_bytes());
}

}  // namespace
}  // namespace poolkv
