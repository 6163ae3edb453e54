// What an owner makes of its peers' backlogs.
#include <gmock/gmock.h>

#include "owner/core/read/loan_plan.h"
#include "owner/core/read/source_delay.h"
#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class PeersBacklogs : public testing::Test {
 protected:
  static constexpr size_t kSelf = 0;
  static constexpr size_t kSlow = 1;
  static constexpr size_t kQuick = 2;

  PeersBacklogs() {
    for (size_t host = 0; host < 4; ++host) {
      rig_.set_backlog(host, host == kSlow ? 50ms : 1ms);
    }
    save(20);  // A writer probes the others.
    rig_.pass(protocol::kRenewalInterval);
  }

  Incarnation id(size_t host) { return rig_.owner(host).report(rig_.now()).incarnation; }
  const owner::Fleet& fleet() { return rig_.owner(kSelf).fleet(); }

  void save(size_t values) {
    for (size_t value = 0; value < values; ++value) {
      rig_.commit(rig_.reserve({++last_key_, 7}, 16 * kKiB).value());
      rig_.pass(1ms);
    }
  }

  // For a chain whose blocks are each on the slow owner and on `other`.
  std::map<Incarnation, uint64_t> bytes_by_holder(size_t blocks, size_t other) {
    std::vector<owner::DirectItem> items;
    while (items.size() < blocks) {
      items.push_back(
          {static_cast<uint16_t>(items.size()), {{.size = kMiB}, {id(kSlow), id(other)}}});
    }
    links_ = owner::plan_loan(rig_.transport(kSelf), fleet(), id(kSelf), 0, 64, items);
    std::map<Incarnation, uint64_t> bytes;
    for (const owner::PlannedLink& link : links_) {
      bytes[link.holder] += link.bytes;
    }
    return bytes;
  }

  Rig rig_{4};
  uint64_t last_key_ = 0;
  std::vector<owner::PlannedLink> links_;
};

TEST_F(PeersBacklogs, AChainAvoidsASlowHolderAndIsInNoHurryToTurnToIt) {
  EXPECT_THAT(bytes_by_holder(32, kQuick), testing::ElementsAre(std::pair(id(kQuick), 32 * kMiB)));
  EXPECT_GE(links_.at(0).others_delay, 50ms);
}

TEST_F(PeersBacklogs, AHolderThatWasWaitedForInVainGivesWayToASlowOne) {
  const Digest key{5, 5};
  rig_.commit(rig_.reserve(key, 128 * kKiB).value());
  rig_.pass(100ms);
  owner::Owner& reader = rig_.owner(kSlow);  // So it is no holder.
  for (size_t host = 0; host < 4; ++host) {
    const Duration backlog = host == kSelf ? 50ms : 1ms;
    const_cast<owner::Fleet&>(reader.fleet()).hear_backlog(id(host), backlog);
  }
  rig_.hold_next_pull();
  reader.on_request(
      WorkerId{1}, protocol::Read{.deadline = rig_.now() + 1s, .budget_bytes = kMiB, .keys = {key}},
      rig_.now());
  rig_.pass(1ms);
  const transfer::Pull held = rig_.pull_log().back();
  ASSERT_EQ(held.reader, id(kSlow));
  ASSERT_NE(held.source.incarnation, id(kSelf));

  reader.on_pulled(held.id, transfer::PullResult::kWithdrawn, rig_.now());
  const auto delay_of = [&](Incarnation source) {
    return owner::delay_at(reader.fleet(), source, held.value.size, held.value.size);
  };
  EXPECT_GT(delay_of(id(kSelf)), 10ms);
  EXPECT_GE(delay_of(held.source.incarnation), delay_of(id(kSelf)));
}

TEST_F(PeersBacklogs, ASlowHolderServesWhatNoOtherHas) {
  EXPECT_THAT(bytes_by_holder(4, kSelf), testing::ElementsAre(std::pair(id(kSlow), 4 * kMiB)));
}

TEST_F(PeersBacklogs, AChainIsSplitSoThatItsHoldersFinishTogether) {
  rig_.set_backlog(kSlow, 1ms);
  rig_.pass(2s);
  rig_.set_backlog(kSlow, 3ms);
  save(20);
  rig_.pass(protocol::kRenewalInterval);
  const auto bytes = bytes_by_holder(400, kQuick);
  EXPECT_NEAR(static_cast<double>(bytes.at(id(kQuick))) / bytes.at(id(kSlow)), 3, 0.2);
}

TEST_F(PeersBacklogs, ASlowOwnerGetsNoCopiesForAllItsRoom) {
  const auto copies = [&] { return rig_.owner(kSlow).report(rig_.now()).saved_bytes; };
  const uint64_t before = copies();
  save(60);
  EXPECT_EQ(copies(), before);
}

TEST_F(PeersBacklogs, AnOwnerThatIsAvoidedIsAskedUntilItHasRecovered) {
  rig_.set_backlog(kSlow, 3ms);  // Its queue has gone.
  for (int round = 0; round < 10; ++round) {
    rig_.pass(1s);
    EXPECT_TRUE(fleet().is_doubtful(id(kSlow))) << round;
  }
  rig_.set_backlog(kSlow, 1ms);
  rig_.pass(2s);
  EXPECT_FALSE(fleet().is_doubtful(id(kSlow)));
}

TEST_F(PeersBacklogs, AnEvenOverloadMakesNoOwnerSlow) {
  for (size_t host = 0; host < 4; ++host) {
    rig_.set_backlog(host, 50ms);
  }
  save(20);
  rig_.pass(protocol::kRenewalInterval);
  for (size_t host = 0; host < 4; ++host) {
    EXPECT_FALSE(fleet().is_doubtful(id(host)));
  }
}

// The target pulls for ever, and has told of no backlog. Returns how many have been asked in all.
uint64_t pulls_of_a_trickling_put(Duration writers_backlog) {
  Rig rig(4);
  rig.set_backlog(0, writers_backlog);
  const uint64_t before = rig.pulls();
  rig.hold_next_pull();
  rig.commit(rig.reserve({1, 7}, 256 * kKiB).value());
  rig.pass(700ms);
  return rig.pulls() - before;
}

TEST(Tricklers, AreReplacedUnlessTheWritersOwnLinkIsFull) {
  EXPECT_EQ(pulls_of_a_trickling_put(1ms), 2);
  EXPECT_EQ(pulls_of_a_trickling_put(500ms), 1);
}

}  // namespace
}  // namespace poolkv
