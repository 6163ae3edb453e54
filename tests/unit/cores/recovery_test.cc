// What the leaders do while an owner takes its copies back. The test plays that owner and one more.
#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "unit/cores/rig.h"

namespace poolkv::protocol {
namespace {

constexpr Digest kKey{5, 5};
constexpr Duration kLongEnoughToRepair = kSilentAfter + kRepairAfter + 1s;

class RecoveryTest : public testing::Test {
 protected:
  struct Played {
    LinkId link{};
    Incarnation self{};
    bool is_running = true;
    bool is_recovering = true;
  };

  RecoveryTest() {
    start(old_, "a");
    start(other_, "b");
    value_ = {kKey, {old_.self, 1}, 100, 7};
    request(old_, Put{value_, {old_.self, other_.self}});
    pass(kRenewalInterval);
  }

  void send(const Played& owner, const ToMaster& message) {
    EXPECT_TRUE(rig_.frontend().on_batch(owner.link, encode(message), rig_.now()));
    rig_.pass(1ms);
  }
  void request(const Played& owner, auto body) {
    send(owner, ShardRequest{shard_, owner.self, Epoch{1}, body});
  }

  void start(Played& owner, const std::string& name, Incarnation replaces = {}) {
    owner.link = last_link_ = successor(last_link_);
    const RunSecret secret{raw(owner.link), 1};
    rig_.frontend().on_link_up(owner.link, Party::kOwner, name);
    send(owner, Hello{secret});
    send(owner, CheckIn{status().fleet});
    send(owner, Register{{name, name, name, kMiB, nonce_of(name, secret), kGiB}, replaces});
    owner.self = std::ranges::max(status().owners, {}, [](const OwnerStatus& one) {
                   return one.member.incarnation;
                 }).member.incarnation;
    pass(2 * kRenewalInterval);
  }

  void restart() {
    old_.is_running = false;
    start(heir_, "a", old_.self);
  }

  void pass(Duration span) {
    for (const Time end = rig_.now() + span; rig_.now() < end; rig_.pass(kRenewalInterval / 2)) {
      for (const Played* owner : {&old_, &other_, &heir_}) {
        if (owner->is_running && owner->self != Incarnation{}) {
          const DiskReport disk{.is_recovering = owner->is_recovering};
          send(*owner, Heartbeat{.report = {.incarnation = owner->self, .disk = disk}});
          request(*owner, Renew{Term{2}});
        }
      }
    }
  }

  template <class Body>
  size_t count_sent(const Played& owner) {
    return std::ranges::count_if(rig_.sent_to(owner.link), [](const FromMaster& message) {
      const auto* reply = std::get_if<ShardReply>(&message);
      return reply != nullptr && std::holds_alternative<Body>(reply->body);
    });
  }

  // The rig's own owners show it by pulling.
  bool was_repair_ordered() {
    return rig_.pulls() > pulls_before_ || count_sent<Repair>(heir_) > 0;
  }
  MasterStatus status() { return rig_.master().status(rig_.now()); }

  Rig rig_;
  const uint64_t pulls_before_ = rig_.pulls();
  const GroupId shard_ = shard_of(kKey, status().settings.shards);
  LinkId last_link_{100};
  Played old_;
  Played other_;
  Played heir_;
  Value value_;
};

TEST_F(RecoveryTest, RepairWaitsUntilTheHeirSaysThatItIsThrough) {
  restart();
  pass(kLongEnoughToRepair);
  EXPECT_FALSE(was_repair_ordered());
  EXPECT_EQ(status().owners.at(Rig::kOwners).copies, 1);
  heir_.is_recovering = false;
  pass(1s);
  EXPECT_TRUE(was_repair_ordered());
}

TEST_F(RecoveryTest, RepairDoesNotWaitForASilentHeir) {
  restart();
  heir_.is_running = false;
  pass(kLongEnoughToRepair);
  EXPECT_TRUE(was_repair_ordered());
}

TEST_F(RecoveryTest, RepairDoesNotWaitForAnHeirThatKeepsCrashing) {
  restart();
  for (int starts = 1; starts < 5; ++starts) {
    EXPECT_FALSE(was_repair_ordered());
    start(heir_, "a", heir_.self);
  }
  pass(1s);
  EXPECT_TRUE(was_repair_ordered());
}

TEST_F(RecoveryTest, ANewRootLeaderWaitsForTheHeirsOwnWord) {
  restart();
  rig_.machine(kRootGroup).lead(Term{3}, rig_.now());
  rig_.pass(kRenewalInterval);
  EXPECT_EQ(status().owners.at(Rig::kOwners).member.awaited, std::vector{old_.self});
}

TEST_F(RecoveryTest, TheHeirHearsOfReadsAndOfTheValuesEnd) {
  restart();
  request(other_, Lookup{kKey, true, true});
  pass(kRenewalInterval);
  EXPECT_EQ(count_sent<Touch>(heir_), 1);
  request(other_, Evict{.key = kKey, .value = value_.id, .asker = other_.self});
  pass(2 * kRenewalInterval);
  EXPECT_EQ(count_sent<Revoke>(heir_), 1);
}

TEST_F(RecoveryTest, AFencedOwnerThatStillRunsHearsOfTheEndOfAReclaimedValue) {
  restart();
  request(heir_, Reclaim{{heir_.self, 1}, value_});
  request(heir_, Delete{{heir_.self, 2}, kKey});
  pass(kRenewalInterval);
  EXPECT_EQ(count_sent<Revoke>(old_), 1);
}

}  // namespace
}  // namespace poolkv::protocol
