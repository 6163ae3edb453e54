// What a new epoch costs, and that it misses no change.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class Audits : public testing::Test {
 protected:
  static constexpr GroupId kShard{1};
  static constexpr uint64_t kValues = 320;

  // All of one shard. Keys that are kHoldingBuckets apart share a bucket.
  static Digest key(uint64_t number) { return {number, number}; }

  void SetUp() override {
    for (uint64_t number = 1; number <= kValues; ++number) {
      ASSERT_TRUE(rig_.put_and_get(key(number)));
    }
    rig_.pass(500ms);
  }

  void fail_over() {
    rig_.machine(kShard).follow();
    rig_.machine(kShard).lead(term_ = successor(term_), rig_.now());
  }

  // The second owner hears nothing of it, since it has no lease yet under the new leader.
  void miss(const std::function<void()>& change) {
    rig_.set_latency(1, 1h);
    fail_over();
    rig_.pass(50ms);
    change();
    rig_.pass(50ms);
    rig_.set_latency(1, 0s);
    rig_.pass(1s);
  }

  void erase(std::vector<Digest> keys) {
    rig_.request(protocol::Erase{.deadline = rig_.now() + 5s, .keys = std::move(keys)});
  }

  uint64_t lookups() {
    return rig_.owner(1).links().traffic().requests[owner::MasterTraffic::kAudit];
  }

  const owner::Copy* copy_of(const Digest& key) {
    const auto& copies = rig_.owner(1).copies().by_slot();
    const auto found = std::ranges::find_if(
        copies, [&](const owner::Copy& copy) { return copy.in_use && copy.value.key == key; });
    return found != copies.end() ? &*found : nullptr;
  }

  uint64_t count_served() {
    uint64_t count = 0;
    for (uint64_t number = 1; number <= kValues; ++number) {
      const owner::Copy* copy = copy_of(key(number));
      count +=
          copy != nullptr && copy->published && rig_.owner(1).copies().has_current_grant(*copy);
    }
    return count;
  }

  Rig rig_;
  Term term_{2};
};

TEST_F(Audits, NothingIsLookedUpIfNothingHasChanged) {
  miss([] {});
  EXPECT_EQ(count_served(), kValues);
  EXPECT_EQ(lookups(), 0);
}

TEST_F(Audits, OnlyEndedValuesAreLookedUp) {
  miss([&] { erase({key(1), key(2), key(2 + protocol::kHoldingBuckets)}); });
  EXPECT_EQ(count_served(), kValues - 3);
  EXPECT_EQ(copy_of(key(1)), nullptr);
  EXPECT_EQ(copy_of(key(2)), nullptr);
  EXPECT_EQ(lookups(), 3);
}

TEST_F(Audits, ABucketWithManyChangesIsLookedUpWhole) {
  constexpr uint64_t kApart = protocol::kHoldingBuckets;
  miss([&] { erase({key(1), key(1 + kApart), key(1 + 2 * kApart)}); });
  EXPECT_EQ(count_served(), kValues - 3);
  EXPECT_EQ(copy_of(key(1 + kApart)), nullptr);
  EXPECT_EQ(lookups(), kValues / kApart);
}

TEST_F(Audits, AMissedPinIsFound) {
  protocol::Commit commit = rig_.reserve(key(7)).value();
  commit.pin = true;
  commit.if_absent = true;
  miss([&] { rig_.commit(commit); });
  EXPECT_EQ(count_served(), kValues);
  EXPECT_TRUE(copy_of(key(7))->pinned);
}

TEST_F(Audits, AMissedPutCostsOneLookup) {
  miss([&] { rig_.start_put(key(kValues + 1)); });
  EXPECT_EQ(count_served(), kValues);
  EXPECT_EQ(copy_of(key(kValues + 1))->role, owner::Role::kSaved);
  EXPECT_EQ(lookups(), 1);
}

TEST(AuditsInDoubt, AValueThatWasGrantedAgainIsRevokedBeforeItsEndIsTold) {
  constexpr GroupId kShard{1};
  const Digest key{5, 5};
  Rig rig(3);
  ASSERT_TRUE(rig.put_and_get(key));
  ASSERT_TRUE(rig.put_and_get(key));  // It leaves a tombstone.
  const auto holds = [&](size_t host) {
    return std::ranges::any_of(rig.owner(host).copies().by_slot(), [&](const owner::Copy& copy) {
      return copy.value.key == key && copy.role == owner::Role::kSaved && copy.published &&
             rig.owner(host).copies().has_current_grant(copy);
    });
  };
  rig.machine(kShard).follow();
  // A snapshot does not say that the key has settled, so a leader that starts from one doubts it.
  std::vector<Bytes> chunks(1);
  auto snapshot = rig.machine(kShard).snapshot();
  rig.pass(1ms);  // The writer freezes its table.
  while (snapshot->next(chunks.back())) {
    chunks.emplace_back();
  }
  snapshot.reset();
  chunks.pop_back();
  const auto restoration = rig.machine(kShard).restore();
  for (const Bytes& chunk : chunks) {
    ASSERT_TRUE(restoration->add(chunk));
  }
  ASSERT_TRUE(restoration->finish());
  rig.machine(kShard).lead(Term{3}, rig.now());
  const size_t holder = holds(1) ? 1 : 2;
  const size_t other = 3 - holder;
  rig.set_latency(other, 1h);  // The doubt lasts until this one has renewed.
  rig.pass(200ms);
  ASSERT_TRUE(holds(holder));

  rig.set_latency(holder, 1h);
  rig.request(protocol::Erase{.deadline = rig.now() + 5s, .keys = {key}});
  rig.pass(50ms);
  rig.set_latency(other, 0s);
  rig.pass(200ms);
  EXPECT_TRUE(holds(holder));
  EXPECT_FALSE(rig.reply());
  rig.set_latency(holder, 0s);
  rig.pass(200ms);
  EXPECT_FALSE(holds(holder));
  EXPECT_TRUE(rig.reply());
}

}  // namespace
}  // namespace poolkv
