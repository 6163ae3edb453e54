// Blocks that are handed over, or copied, ahead of the owner's answer.
#include <thread>

#include "unit/client/fixture.h"

namespace poolkv::test {
namespace {

using enum ErrorCode;
using testing::Each;
using Streams = WithOwner;

bool has_ended(Stream& stream) {
  const auto block = stream.next();
  return block && !*block;
}

TEST_F(Streams, GiveEachBlockInOrderBeforeTheRestHaveCome) {
  const Chain chain("block", 3, 1000);
  owner_->stall();
  Stream stream = *client_.restore_stream(chain.keys, kPatience);
  ASSERT_TRUE(eventually([&] { return owner_->requests() == 1; }));
  ASSERT_TRUE(owner_->arrive(chain.keys[1], chain.blocks[1]));
  ASSERT_TRUE(owner_->arrive(chain.keys[0], chain.blocks[0]));
  EXPECT_FALSE((*stream.next())->was_local());
  EXPECT_TRUE(holds(stream.next(), chain.blocks[1]));

  ASSERT_TRUE(owner_->store(chain.keys[2], chain.blocks[2]));
  owner_->resume();
  const auto last = stream.next();
  EXPECT_TRUE(holds(last, chain.blocks[2]));
  EXPECT_EQ(owner_->leased(), 1);
  EXPECT_TRUE(has_ended(stream));
}

TEST_F(Streams, GoBeyondTheBudgetAndEndAtTheFirstGap) {
  Chain chain("block", 2 * kBlocksInBudget + 8, kBlock);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks, kPatience), Each(IsOk()));
  const size_t length = chain.keys.size() - 2;
  ASSERT_THAT(client_.delete_(chain.keys[length]), IsOk());
  for (const bool are_local : {true, false}) {
    if (!are_local) {
      owner_->lose_serving_lease();
    }
    Stream stream = *client_.restore_stream(chain.keys, kPatience);
    for (size_t i = 0; i < length; ++i) {
      ASSERT_TRUE(holds(stream.next(), chain.blocks[i]));
    }
    EXPECT_TRUE(has_ended(stream));
    EXPECT_TRUE(has_ended(stream));
    EXPECT_EQ(owner_->leased(), 0);
  }
}

TEST_F(Streams, GoBeyondOneRequest) {
  ASSERT_TRUE(owner_->store("key", value_));
  owner_->lose_serving_lease();
  Stream stream = *client_.restore_stream(std::vector<Key>(2500, "key"), kPatience);
  for (int i = 0; i < 2500; ++i) {
    ASSERT_TRUE(holds(stream.next(), value_));
  }
  EXPECT_TRUE(has_ended(stream));
}

TEST_F(Streams, WaitForViewsToBeReleased) {
  const Chain chain("block", kBlocksInBudget + 1, kBlock);
  ASSERT_THAT(client_.save(chain.keys, chain.blocks, kPatience), Each(IsOk()));
  Stream stream = *client_.restore_stream(chain.keys, kPatience);
  std::vector<View> views;
  while (views.size() < kBlocksInBudget) {
    views.push_back(**stream.next());
  }
  const Interruptible release_during_the_wait([&] {
    views.clear();
    return false;
  });
  EXPECT_TRUE(holds(stream.next(), chain.blocks.back()));
  EXPECT_TRUE(views.empty());
}

TEST_F(Streams, BelieveNoArrivalThatTheIndexDoesNotShow) {
  const std::vector<Key> keys = {"key", "other"};
  owner_->stall();
  Stream stream = *client_.restore_stream(keys, kPatience);
  ASSERT_TRUE(eventually([&] { return owner_->requests() == 1; }));
  ASSERT_TRUE(owner_->arrive("key", value_));
  owner_->lose_serving_lease();
  const Interruptible once_it_waits([] { return true; });
  EXPECT_THAT(stream.next(), FailsWith(kRetry, "timeout"));
}

TEST_F(Streams, GiveBackWhatTheyFetchedAheadWhenDestroyed) {
  const Chain chain("block", 4, 1000);
  owner_->stall();
  std::optional<Stream> stream = *client_.restore_stream(chain.keys, kPatience);
  ASSERT_TRUE(eventually([&] { return owner_->requests() == 1; }));
  for (size_t i = 0; i < chain.keys.size(); ++i) {
    ASSERT_TRUE(owner_->arrive(chain.keys[i], chain.blocks[i]));
  }
  EXPECT_TRUE(holds(stream->next(), chain.blocks[0]));
  stream.reset();
  owner_->resume();
  EXPECT_TRUE(eventually([&] { return owner_->leased() == 0; }));
}

TEST_F(Streams, ThatNobodyReadsStayWithinTheBudget) {
  const Chain first("first", kBlocksInBudget, kBlock);
  const Chain second("second", kBlocksInBudget, kBlock);
  for (const Chain* chain : {&first, &second}) {
    ASSERT_THAT(client_.save(chain->keys, chain->blocks, kPatience), Each(IsOk()));
  }
  owner_->lose_serving_lease();
  owner_->stall();
  const size_t requests = owner_->requests();
  std::optional<Stream> one = *client_.restore_stream(first.keys, kPatience);
  Stream other = *client_.restore_stream(second.keys, kPatience);
  ASSERT_TRUE(eventually([&] { return owner_->requests() == requests + 2; }));
  owner_->resume();
  EXPECT_TRUE(eventually([&] { return owner_->leased() == kBlocksInBudget; }));
  one.reset();
  for (const ByteSpan block : second.blocks) {
    ASSERT_TRUE(holds(other.next(), block));
  }
}

TEST_F(Streams, GoOnWithTheNextOwner) {
  const Chain chain("block", 2, 1000);
  ASSERT_TRUE(owner_->store(chain.keys[0], chain.blocks[0]));
  owner_->stall();
  Stream stream = *client_.restore_stream(chain.keys, kPatience);
  EXPECT_TRUE(holds(stream.next(), chain.blocks[0]));
  owner_.emplace(socket_);
  ASSERT_TRUE(owner_->store(chain.keys[1], chain.blocks[1]));
  EXPECT_TRUE(holds(stream.next(), chain.blocks[1]));
}

TEST_F(Streams, RefuseABadKey) {
  EXPECT_THAT(client_.restore_stream(std::vector<Key>{"key", ""}),
              FailsWith(kInvalidArgument, "key"));
  EXPECT_TRUE(has_ended(*std::make_unique<Stream>(*client_.restore_stream({}))));
}

TEST_F(Streams, ARestoreIntoBuffersCopiesEachBlockOnceAsItArrives) {
  const Chain chain("block", 16, kBlock);
  std::vector<Bytes> bytes(chain.keys.size(), Bytes(kBlock));
  std::vector<Scatter> buffers;
  for (Bytes& each : bytes) {
    buffers.push_back({each});
  }
  owner_->stall();
  size_t missing = chain.keys.size();
  // Last to first, each only once the one before it is copied. Then they all change.
  const Interruptible fetcher([&] {
    if (owner_->requests() == 0 ||
        (missing < bytes.size() && as_text(bytes[missing]) != as_text(chain.blocks[missing]))) {
      return false;
    }
    if (missing > 0) {
      --missing;
      return !owner_->arrive(chain.keys[missing], chain.blocks[missing]);
    }
    for (const Key key : chain.keys) {
      EXPECT_TRUE(owner_->arrive(key, value_));
    }
    owner_->resume();
    return false;
  });
  EXPECT_EQ(*client_.restore_into(chain.keys, buffers, kPatience),
            std::vector(bytes.size(), kBlock));
  for (size_t i = 0; i < bytes.size(); ++i) {
    EXPECT_TRUE(as_text(bytes[i]) == as_text(chain.blocks[i]));
  }
}

}  // namespace
}  // namespace poolkv::test
