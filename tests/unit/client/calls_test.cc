// What each call does, and what it costs the owner.
#include <thread>

#include "pool/mailboxes.h"
#include "unit/client/fixture.h"

namespace poolkv::test {
namespace {

using enum ErrorCode;
using testing::Each;
using testing::ElementsAre;
using Calls = WithOwner;

TEST_F(Calls, PutGetAndDelete) {
  EXPECT_FALSE(*client_.get("key"));
  ASSERT_THAT(client_.put("key", value_), IsOk());
  EXPECT_TRUE(holds(client_.get("key"), value_));
  ASSERT_THAT(client_.put("key", {}), IsOk());
  EXPECT_TRUE(holds(client_.get("key"), {}));
  ASSERT_THAT(client_.delete_("key"), IsOk());
  EXPECT_FALSE(*client_.get("key"));
  EXPECT_EQ(owner_->leased() + owner_->reserved(), 0);
}

TEST_F(Calls, LocalHitsDoNotReachTheOwnerWhileItsServingLeaseHolds) {
  const Chain chain("block", 4, 100);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks), Each(IsOk()));
  const size_t before = owner_->requests();
  EXPECT_TRUE((*client_.get(chain.keys[0]))->was_local());
  EXPECT_EQ(client_.restore(chain.keys)->size(), 4);
  EXPECT_EQ(*client_.match(chain.keys), 4);
  EXPECT_EQ(owner_->requests(), before);

  owner_->lose_serving_lease();
  EXPECT_FALSE(client_.get_if_local(chain.keys[0]));
  EXPECT_EQ(client_.restore(chain.keys)->size(), 4);
  EXPECT_EQ(owner_->requests(), before + 1);
}

TEST_F(Calls, APrefixEndsAtItsFirstGap) {
  const Chain chain("block", 5, 100);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks), Each(IsOk()));
  ASSERT_THAT(client_.delete_(chain.keys[2]), IsOk());
  EXPECT_EQ(*client_.match(chain.keys), 2);
  EXPECT_EQ(client_.restore(chain.keys)->size(), 2);
  const auto present = client_.contains_many(chain.keys);
  EXPECT_FALSE(*present[2]);
  EXPECT_TRUE(*present[3]);
}

TEST_F(Calls, SaveMovesNoBytesForBlocksThatAreThere) {
  const Chain chain("block", 5, 100);
  ASSERT_THAT(client_.put(chain.keys[1], value_), IsOk());
  ASSERT_THAT(client_.save(chain.keys, chain.blocks), Each(IsOk()));
  EXPECT_EQ(owner_->reservations_made(), 5);
  EXPECT_TRUE(holds(client_.get(chain.keys[1]), value_));
}

TEST_F(Calls, ASlotIsCommittedOnceOrAborted) {
  Slot slot = *client_.reserve("key", value_.size());
  std::ranges::copy(value_, slot.buffer().begin());
  ASSERT_THAT(slot.commit(), IsOk());
  EXPECT_TRUE(slot.buffer().empty());
  EXPECT_THAT(slot.commit(), FailsWith(kInvalidArgument, "already"));
  EXPECT_THAT(client_.reserve("key", 10), IsOk());
  EXPECT_TRUE(eventually([&] { return owner_->reserved() == 0; }));
  EXPECT_TRUE(holds(client_.get("key"), value_));
}

TEST_F(Calls, ScatterAndGatherCutAValueAnywhere) {
  const Key key = "key";
  const ByteSpan value = value_;
  const Gather pieces = {value.first(1), {}, value.subspan(1)};
  ASSERT_THAT(client_.put_many_from({&key, 1}, {&pieces, 1}), ElementsAre(IsOk()));

  Bytes out(value.size());
  Scatter buffers = {std::span(out).first(600), std::span(out).subspan(600)};
  EXPECT_EQ(*client_.get_many_into({&key, 1}, {&buffers, 1})[0], value.size());
  EXPECT_EQ(out, value_);
  buffers.pop_back();
  EXPECT_THAT(client_.restore_into({&key, 1}, {&buffers, 1}), FailsWith(kInvalidArgument, "600"));
}

TEST_F(Calls, ViewsStopAtTheBudgetButCopiesGoOn) {
  const Chain chain("block", 2 * kBlocksInBudget + 5, kBlock);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks, kPatience), Each(IsOk()));
  {
    const auto views = client_.restore(chain.keys);
    EXPECT_EQ(views->size(), kBlocksInBudget);
    EXPECT_THAT(client_.get(chain.keys.back()), FailsWith(kRetry, "over budget"));
    EXPECT_TRUE(holds(client_.get(chain.keys[0]), chain.blocks[0])) << "a second view is free";
  }
  for (const bool as_prefix : {true, false}) {
    std::vector<Bytes> copies(chain.keys.size(), Bytes(kBlock));
    std::vector<Scatter> buffers;
    for (Bytes& copy : copies) {
      buffers.push_back({copy});
    }
    if (as_prefix) {
      EXPECT_EQ(client_.restore_into(chain.keys, buffers, kPatience)->size(), copies.size());
    } else {
      EXPECT_THAT(client_.get_many_into(chain.keys, buffers, kPatience), Each(IsOk()));
    }
    EXPECT_TRUE(std::ranges::equal(copies, chain.values, {}, as_text, as_text));
  }
  EXPECT_EQ(owner_->leased(), 0);
}

TEST_F(Calls, CopiesBeginBeforeTheOwnerHasAnsweredForEveryKey) {
  const Chain chain("block", 12, kBlock);
  std::vector<Bytes> copies(chain.keys.size(), Bytes(kBlock));
  std::vector<Scatter> buffers;
  for (Bytes& copy : copies) {
    buffers.push_back({copy});
  }
  owner_->stall();
  size_t stored = 0;
  // The call itself lets three blocks arrive, one at a time, and then gives up on the owner.
  const Interruptible arrivals([&] {
    if (stored < 3) {
      EXPECT_TRUE(owner_->arrive(chain.keys[stored], chain.blocks[stored]));
      ++stored;
      return false;
    }
    return true;
  });
  EXPECT_EQ(client_.restore_into(chain.keys, buffers, kPatience)->size(), 3);
  EXPECT_TRUE(std::ranges::equal(std::span(copies).first(3), std::span(chain.values).first(3)));
}

TEST_F(Calls, ViewsBeyondAGapAreVerifiedWhileItIsFetched) {
  const Chain chain("block", 4, kBlock);
  for (size_t block = 1; block < chain.keys.size(); ++block) {
    ASSERT_TRUE(owner_->store(chain.keys[block], chain.blocks[block]));
  }
  owner_->damage(chain.keys[2]);
  owner_->stall();
  const std::jthread fetch([&] {
    // The second is the report of the damage.
    EXPECT_TRUE(eventually([&] { return owner_->requests() == 2 && owner_->leased() == 0; }));
    EXPECT_TRUE(owner_->store(chain.keys[0], chain.blocks[0]));
    owner_->resume();
  });
  EXPECT_EQ(client_.restore(chain.keys, 2 * kPatience)->size(), 2);
}

TEST_F(Calls, OnlyAnInexactMatchGivesWhatItHasFoundInTime) {
  const Chain chain("block", 4, 10);
  ASSERT_THAT(
      client_.save(std::span(chain.keys).first(3), std::span(chain.blocks).first(3), kPatience),
      Each(IsOk()));
  owner_->stall();
  EXPECT_EQ(*client_.match(chain.keys, 10ms, {.exact = false}), 3);
  EXPECT_FALSE(client_.match(chain.keys, 10ms));
  EXPECT_FALSE(client_.match(std::span(chain.keys).last(1), 10ms, {.exact = false}));
}

TEST_F(Calls, ALongMatchEndsAtItsFirstGap) {
  owner_.emplace(socket_, LoneOwner::Options{.pool_bytes = 96 * kMiB, .slot_bytes = 8 * kKiB});
  const Chain chain("block", 8000, 10);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks, kPatience), Each(IsOk()));
  ASSERT_THAT(client_.delete_(chain.keys[3000], kPatience), IsOk());
  owner_->lose_serving_lease();
  // Each leaves some batches unread.
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(*client_.match(chain.keys, kPatience), 3000);
  }
  const auto present = client_.contains_many(chain.keys, kPatience);
  for (size_t i = 0; i < chain.keys.size(); ++i) {
    ASSERT_EQ(*present.at(i), i != 3000);
  }
}

TEST_F(Calls, BatchesMayBeLongerThanARequest) {
  owner_.emplace(socket_, LoneOwner::Options{.pool_bytes = 32 * kMiB, .slot_bytes = 8 * kKiB});
  const Chain chain("block", 2500, 10);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks, kPatience), Each(IsOk()));
  owner_->lose_serving_lease();
  EXPECT_EQ(*client_.match(chain.keys, kPatience), 2500);
  const auto got = client_.get_many(chain.keys, kPatience);
  for (size_t i = 0; i < chain.keys.size(); ++i) {
    ASSERT_TRUE(holds(got.at(i), chain.blocks[i]));
  }
  EXPECT_EQ(client_.restore(chain.keys, kPatience)->size(), 2500);
  ASSERT_THAT(client_.delete_many(chain.keys, kPatience), Each(IsOk()));
  EXPECT_FALSE(*client_.get(chain.keys.back()));
}

TEST_F(Calls, BlocksThatAnotherThreadHoldsAreNotChargedAgain) {
  const Chain chain("block", kBlocksInBudget * 3 / 4, kBlock);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks, kPatience), Each(IsOk()));
  owner_->lose_serving_lease();
  const auto held = client_.restore(chain.keys, kPatience);
  ASSERT_EQ(held->size(), chain.keys.size());
  EXPECT_EQ(client_.restore(chain.keys, kPatience)->size(), chain.keys.size());
  EXPECT_THAT(client_.get_many(chain.keys, kPatience), Each(IsOk()));
}

TEST_F(Calls, BadArgumentsFailAloneAndNameTheirLimit) {
  const std::string long_key(kMaxKeyBytes + 1, 'k');
  const Bytes large(kBlock + 1);
  const std::vector<Key> keys = {"", long_key, "large", "fine"};
  const std::vector<ByteSpan> values = {value_, value_, large, value_};
  EXPECT_THAT(client_.put_many(keys, values),
              ElementsAre(FailsWith(kInvalidArgument, "1024"), FailsWith(kInvalidArgument, "1025"),
                          FailsWith(kInvalidArgument, "262144"), IsOk()));
  EXPECT_THAT(client_.save(keys, {}), Each(FailsWith(kInvalidArgument, "4 keys and 0")));
  EXPECT_THAT(client_.restore(keys), FailsWith(kInvalidArgument, "key"));
  EXPECT_THAT(Client::connect(folder_ / "none"), FailsWith(kSystem, "poolkv-owner"));
}

TEST_F(Calls, ASilentOwnerMeansSomethingElseToEachCall) {
  Slot slot = *client_.reserve("slot", 1);
  const Key key = "key";
  owner_->stall();
  EXPECT_THAT(client_.get(key, 20ms), FailsWith(kRetry, "timeout"));
  EXPECT_THAT(client_.put(key, value_, {}, 20ms), FailsWith(kRefused, "timeout"));
  EXPECT_THAT(client_.delete_(key, 500ms), FailsWith(kOutcomeUnknown, "may yet"));
  EXPECT_THAT(slot.commit({}, 500ms), FailsWith(kOutcomeUnknown, "may yet"));
  EXPECT_TRUE(client_.restore({&key, 1}, 20ms)->empty()) << "nothing came in time";
  owner_->lose_serving_lease();
  EXPECT_THAT(client_.restore({&key, 1}, 20ms), FailsWith(kRetry, "timeout"));
}

TEST_F(Calls, LateRepliesGiveBackTheirLeasesAndReservations) {
  ASSERT_TRUE(owner_->store("key", value_));
  owner_->lose_serving_lease();
  owner_->stall();
  EXPECT_FALSE(client_.get("key", 500ms));
  EXPECT_FALSE(client_.reserve("other", 1, 500ms));
  ASSERT_TRUE(eventually([&] { return owner_->requests() == 2; }));
  owner_->resume();
  EXPECT_EQ(owner_->reservations_made(), 1);
  EXPECT_TRUE(eventually([&] { return owner_->leased() + owner_->reserved() == 0; }));
}

TEST_F(Calls, AWaitCanBeInterrupted) {
  owner_->stall();
  const Interruptible interruptible([&] { return owner_->requests() > 0; });
  const Chain chain("block", 2, 100);
  EXPECT_THAT(client_.save(chain.keys, chain.blocks, 1000h), Each(FailsWith(kRefused, "")));
}

TEST_F(Calls, AnInterruptibleMayThrowOutOfACommit) {
  Slot slot = *client_.reserve("key", 100, kPatience);
  owner_->stall();
  const size_t before = owner_->requests();
  {
    const Interruptible interruptible(
        [&] { return owner_->requests() > before ? throw std::runtime_error("stop") : false; });
    EXPECT_THROW(client_.commit_many({&slot, 1}, {}, kPatience), std::runtime_error);
  }
  owner_->resume();
  EXPECT_THAT(client_.put("key", value_, {}, kPatience), IsOk());
}

TEST_F(Calls, MoreThreadsThanMailboxesEachGetTheirOwnAnswer) {
#ifdef __SANITIZE_THREAD__
  constexpr size_t kThreads = 200;  // It needs megabytes for each.
#else
  constexpr size_t kThreads = 5000;
#endif
  const Chain chain("block", 50, 100);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks), Each(IsOk()));
  owner_->lose_serving_lease();
  owner_->stall();
  const size_t before = owner_->requests();
  std::atomic<size_t> right = 0;
  std::vector<std::jthread> threads;
  for (size_t i = 0; i < kThreads; ++i) {
    threads.emplace_back([&, block = i % 50] {
      right += holds(client_.get(chain.keys[block], 4 * kPatience), chain.blocks[block]) ? 1 : 0;
    });
  }
  const size_t in_flight = std::min<size_t>(kThreads, pool::kMailboxes);
  EXPECT_TRUE(eventually([&] { return owner_->requests() == before + in_flight; }));
  owner_->resume();
  threads.clear();
  EXPECT_EQ(right, kThreads);
  EXPECT_EQ(owner_->leased(), 0);
}

TEST_F(Calls, ThreadsTakeTurnsAtTheBudget) {
  const Chain chain("block", 20, kBlock);
  std::vector<std::jthread> threads;
  for (int i = 0; i < 16; ++i) {
    threads.emplace_back([&] {
      EXPECT_THAT(client_.put_many(chain.keys, chain.blocks, {}, kPatience), Each(IsOk()));
    });
  }
}

}  // namespace
}  // namespace poolkv::test
