// Calls that copy to and from the caller's buffers, beyond each of their limits.
#include <poolkv/queue.h>

#include <latch>
#include <thread>

#include "client/attach/connection.h"
#include "unit/client/fixture.h"

namespace poolkv::test {
namespace {

using enum ErrorCode;
using testing::Each;
using testing::ElementsAre;
using Copies = WithOwner;

// A buffer of zeros for each key.
struct Buffers {
  Buffers(size_t count, size_t size) : bytes(count, Bytes(size)) {
    for (Bytes& each : bytes) {
      scatters.push_back({each});
    }
  }

  bool begins_with(size_t index, ByteSpan value) const {
    return as_text(bytes[index]).starts_with(as_text(value));
  }
  bool is_untouched(size_t index) const { return begins_with(index, Bytes(bytes[index].size())); }

  std::vector<Bytes> bytes;
  std::vector<Scatter> scatters;
};

TEST_F(Copies, AValueIsCopiedOnceThoughItChangesBetweenRequests) {
  const Chain chain("block", protocol::kMaxBatchKeys + 1, 0);
  const Bytes first = pattern(4000, 1);
  Buffers buffers(chain.keys.size(), first.size());
  ASSERT_TRUE(owner_->store(chain.keys[1], first));
  owner_->stall();
  bool has_changed = false;
  // Key 0 is missing in the first request. During the second it is put, and key 1 shrinks.
  const Interruptible writer([&] {
    if (owner_->requests() == 1) {
      owner_->resume();
      owner_->stall();
    } else if (owner_->requests() == 2 && !std::exchange(has_changed, true)) {
      EXPECT_TRUE(owner_->store(chain.keys[0], value_) && owner_->store(chain.keys[1], value_));
    } else if (has_changed) {
      owner_->resume();
    }
    return false;
  });
  const auto sizes = client_.get_many_into(chain.keys, buffers.scatters, kPatience);
  ASSERT_TRUE(has_changed);
  EXPECT_EQ(*sizes[1], first.size());
  EXPECT_TRUE(buffers.begins_with(1, first));
  EXPECT_EQ(*sizes[0], std::nullopt);
  EXPECT_TRUE(buffers.is_untouched(0));
}

TEST_F(Copies, RepeatedKeysBeyondTheBudgetEachGetOneWholePut) {
  const Chain chain("block", kBlocksInBudget + 8, kBlock);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks, kPatience), Each(IsOk()));
  const std::jthread writer([&](const std::stop_token& stop) {
    for (size_t put = 0; !stop.stop_requested(); ++put) {
      const size_t size = kBlock >> (put % 3);
      owner_->store(chain.keys[put % chain.keys.size()], pattern(size, size));
    }
  });
  std::vector<Key> keys = chain.keys;
  keys.insert(keys.end(), chain.keys.rbegin(), chain.keys.rend());
  Buffers buffers(keys.size(), kBlock);
  const auto is_one_put = [&](size_t index, size_t size) {
    const size_t key = std::min(index, keys.size() - 1 - index);
    return buffers.begins_with(index, pattern(size, size)) ||
           (size == kBlock && buffers.begins_with(index, chain.blocks[key]));
  };
  for (int round = 0; round < 10; ++round) {
    const auto each = client_.get_many_into(keys, buffers.scatters, kPatience);
    for (size_t i = 0; i < keys.size(); ++i) {
      ASSERT_TRUE(is_one_put(i, each[i]->value()));
    }
    const std::vector<size_t> prefix = *client_.restore_into(keys, buffers.scatters, kPatience);
    for (size_t i = 0; i < keys.size(); ++i) {
      ASSERT_TRUE(is_one_put(i, prefix.at(i)));
    }
  }
}

TEST_F(Copies, NoValueOverwritesAnotherOfTheSameCall) {
  const Chain chain("block", 4, 100);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks), Each(IsOk()));
  Bytes memory(400);
  const std::span all(memory);
  const std::vector<Scatter> buffers = {{all},  // Only its first 100 bytes are needed.
                                        {all.subspan(100, 50), all.subspan(99, 50)},
                                        {all.subspan(100, 100)},
                                        {all.subspan(300, 50), all.subspan(300, 50)}};
  EXPECT_THAT(client_.get_many_into(chain.keys, buffers),
              ElementsAre(IsOk(), FailsWith(kInvalidArgument, "overlap"), IsOk(),
                          FailsWith(kInvalidArgument, "overlap")));
  EXPECT_EQ(as_text(all.first(100)), as_text(chain.blocks[0]));
  EXPECT_EQ(as_text(all.subspan(100, 100)), as_text(chain.blocks[2]));
  EXPECT_THAT(client_.restore_into(chain.keys, buffers), FailsWith(kInvalidArgument, "overlap"));
}

TEST_F(Copies, ALargeCopyFillsExactlyItsBuffersWhateverTheirAlignment) {
  constexpr size_t kSize = kBlock - 7;
  const Chain chain("block", kBlocksInBudget, kSize);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks, kPatience), Each(IsOk()));
  Bytes memory(kBlocksInBudget * kBlock);
  Bytes expected = memory;
  std::vector<Scatter> buffers;
  for (size_t i = 0; i < kBlocksInBudget; ++i) {
    const size_t start = i * (kSize + 2);
    const std::span place = std::span(memory).subspan(start, kSize);
    buffers.push_back({place.first(i * 1001), place.subspan(i * 1001)});
    copy_bytes(chain.blocks[i], expected.data() + start);
  }
  ASSERT_EQ(client_.restore_into(chain.keys, buffers, kPatience)->size(), kBlocksInBudget);
  EXPECT_TRUE(as_text(memory) == as_text(expected));
}

TEST_F(Copies, NoThreadCopiesOnceTheCallIsInterrupted) {
  const Chain chain("block", kBlocksInBudget, kBlock);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks, kPatience), Each(IsOk()));
  Queue queue = *Queue::open();
  Buffers buffers(chain.keys.size(), kBlock);
  for (Duration delay = 0us; delay < 2ms; delay += 20us) {
    auto read = queue.submit(kPatience, [&](Timeout left) {
      return client_.restore_into(chain.keys, buffers.scatters, left);
    });
    std::this_thread::sleep_for(delay);
    queue.interrupt(read.ticket);
    for (size_t i = 0; i < chain.keys.size(); ++i) {
      buffers.bytes[i].back() = ~chain.blocks[i].back();
    }
    read.result.wait();
    for (size_t i = 0; i < chain.keys.size(); ++i) {
      ASSERT_NE(buffers.bytes[i].back(), chain.blocks[i].back());
    }
  }
}

TEST_F(Copies, CopyingStopsAtTheTimeout) {
  const Chain chain("block", kBlocksInBudget, kBlock);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks, kPatience), Each(IsOk()));
  Buffers buffers(chain.keys.size(), kBlock);
  EXPECT_EQ(client_.restore_into(chain.keys, buffers.scatters, 0s)->size(), 4 * kMiB / kBlock);
  const auto sizes = client_.get_many_into(chain.keys, buffers.scatters, 0s);
  EXPECT_THAT(sizes.front(), IsOk());
  EXPECT_THAT(sizes.back(), FailsWith(kRetry, "timeout"));
  EXPECT_TRUE(buffers.is_untouched(chain.keys.size() - 1));
}

TEST_F(Copies, AKeyThatNeverComesLeavesTimeForThoseThatAreHere) {
  const Chain chain("block", kBlocksInBudget, kBlock);
  for (size_t i = 1; i < chain.keys.size(); ++i) {
    ASSERT_TRUE(owner_->store(chain.keys[i], chain.blocks[i]));
  }
  Buffers buffers(chain.keys.size(), kBlock);
  owner_->stall();
  const Interruptible once_all_are_copied(
      [&] { return buffers.begins_with(chain.keys.size() - 1, chain.blocks.back()); });
  const auto sizes = client_.get_many_into(chain.keys, buffers.scatters, kPatience);
  EXPECT_THAT(sizes[0], FailsWith(kRetry, "timeout"));
  EXPECT_THAT(std::vector(sizes.begin() + 1, sizes.end()), Each(IsOk()));
}

TEST_F(Copies, GoOnThoughViewsFillTheBudget) {
  const Chain viewed("viewed", kBlocksInBudget, kBlock);
  const Chain chain("block", kBlocksInBudget + 3, kBlock);
  ASSERT_THAT(client_.save(viewed.keys, viewed.blocks, kPatience), Each(IsOk()));
  ASSERT_THAT(client_.save(chain.keys, chain.blocks, kPatience), Each(IsOk()));
  const auto views = client_.restore(viewed.keys, kPatience);
  ASSERT_EQ(views->size(), kBlocksInBudget);

  Buffers buffers(chain.keys.size(), kBlock);
  EXPECT_THAT(client_.get_many_into(chain.keys, buffers.scatters, kPatience), Each(IsOk()));
  EXPECT_TRUE(buffers.begins_with(chain.keys.size() - 1, chain.blocks.back()));
  const auto sizes = client_.restore_into(chain.keys, buffers.scatters, kPatience);
  ASSERT_THAT(sizes, IsOk());
  EXPECT_EQ(sizes->size(), chain.keys.size());
  EXPECT_THAT(client_.get(chain.keys.back()), FailsWith(kRetry, "over budget"));
}

TEST_F(Copies, WithoutALeaseCountOnlyIfTheValueHasStayed) {
  const auto connection = client::Connection::open(socket_, {}, kPatience);
  ASSERT_TRUE(owner_->store("key", value_));
  const client::AttachmentGuard owner = (*connection)->try_acquire();
  const auto value = owner->find_unleased(owner->digest("key"));
  ASSERT_TRUE(value && owner->has_stayed(*value));
  EXPECT_EQ(owner_->leased(), 0);

  const Bytes other = pattern(value_.size(), 2);
  ASSERT_TRUE(owner_->store("key", value_) && owner_->store("other", other));
  ASSERT_TRUE(std::ranges::equal(value->bytes, other));
  EXPECT_FALSE(owner->has_stayed(*value));

  const auto again = owner->find_unleased(owner->digest("key"));
  owner_->lose_serving_lease();  // An heir may reuse any room from then on.
  EXPECT_FALSE(owner->has_stayed(again.value()));
}

TEST_F(Copies, GiveNoChangedBytesThoughTheirCrc32cIsTheSame) {
  constexpr uint64_t kPolynomial = 0x105ec76f1;
  const std::vector<Key> keys = {"key"};
  ASSERT_TRUE(owner_->store("key", value_));
  owner_->damage("key", kPolynomial);
  Buffers buffers(1, value_.size());
  EXPECT_THAT(client_.get_many_into(keys, buffers.scatters, kPatience),
              ElementsAre(FailsWith(kRetry, "")));
}

TEST_F(Copies, AValueLargerThanTheBudgetIsNotWaitedFor) {
  owner_.emplace(socket_, LoneOwner::Options{.slot_bytes = 12 * kMiB});
  Client client = *Client::connect(socket_, kPatience);
  const std::vector<Key> keys = {"small", "huge"};
  ASSERT_TRUE(owner_->store("small", value_) && owner_->store("huge", Bytes(9 * kMiB)));
  Buffers buffers(2, 9 * kMiB);
  EXPECT_EQ(client.restore_into(keys, buffers.scatters, kPatience)->size(), 1);
  EXPECT_THAT(client.get_many_into(keys, buffers.scatters, kPatience),
              ElementsAre(IsOk(), FailsWith(kRetry, "over budget")));
  EXPECT_LE(owner_->requests(), 4);
}

TEST_F(Copies, AnInterruptedCallTouchesNoBuffer) {
  const Chain chain("block", 2, 100);
  ASSERT_TRUE(owner_->store(chain.keys[0], chain.blocks[0]));
  Buffers buffers(2, 100);
  Queue queue = *Queue::open();
  std::latch interrupted(1);
  auto read = queue.submit(kPatience, [&](Timeout) {
    interrupted.wait();
    return client_.get_many_into(chain.keys, buffers.scatters, kPatience);
  });
  auto write = queue.submit(kPatience, [&](Timeout) {
    interrupted.wait();
    return client_.put("key", value_, {}, kPatience);
  });
  queue.interrupt(read.ticket);
  queue.interrupt(write.ticket);
  interrupted.count_down();
  EXPECT_EQ(code_of(read.result.get()[0]), kRetry);
  EXPECT_TRUE(buffers.is_untouched(0));
  EXPECT_EQ(code_of(write.result.get()), kRefused);
  EXPECT_FALSE(*client_.get("key"));
}

TEST_F(Copies, AWholeBudgetOfKeptSlotsIsCommitted) {
  const Chain chain("block", kBlocksInBudget, kBlock);
  std::vector<Slot> slots;
  for (size_t i = 0; i < chain.keys.size(); ++i) {
    Slot& slot = slots.emplace_back(*client_.reserve(chain.keys[i], kBlock));
    copy_bytes(chain.blocks[i], slot.buffer().data());
    slot.keep_after_commit();
  }
  ASSERT_THAT(client_.commit_many(slots, {}, kPatience), Each(IsOk()));
  for (size_t i = 0; i < chain.keys.size(); ++i) {
    slots[i].buffer()[0] = ~slots[i].buffer()[0];
    EXPECT_TRUE(holds(client_.get(chain.keys[i]), chain.blocks[i]));
  }
  EXPECT_EQ(owner_->reserved(), 0);
  EXPECT_EQ(owner_->reservations_made(), kBlocksInBudget);
  EXPECT_THAT(slots[0].commit(), FailsWith(kInvalidArgument, "already"));
  EXPECT_EQ(slots[0].buffer()[0], ~chain.blocks[0][0]);
}

TEST_F(Copies, SlotsThatACommitHasNoTimeForAreUsedUpAndKeepOnlyWhatWasToBeKept) {
  const Chain chain("block", kBlocksInBudget, kBlock);
  std::vector<Slot> slots;
  for (const Key key : chain.keys) {
    slots.push_back(*client_.reserve(key, kBlock));
  }
  slots.back().keep_after_commit();
  const std::vector<Result<>> results = client_.commit_many(slots, {}, 0s);
  for (size_t i = 1; i < slots.size(); ++i) {
    EXPECT_EQ(code_of(results[i]), kRefused);
    EXPECT_EQ(slots[i].buffer().empty(), i + 1 < slots.size());
    EXPECT_THAT(slots[i].commit(), FailsWith(kInvalidArgument, "already"));
    EXPECT_FALSE(*client_.get(chain.keys[i]));
  }
  EXPECT_TRUE(eventually([&] { return owner_->reserved() == 0; }));
  slots.back().buffer()[0] = std::byte{1};
}

}  // namespace
}  // namespace poolkv::test
