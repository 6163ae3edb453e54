#include <poll.h>
#include <poolkv/queue.h>

#include "unit/client/fixture.h"

namespace poolkv::test {
namespace {

using testing::ElementsAre;

class QueueTest : public WithOwner {
 protected:
  auto get(Key key, Timeout timeout) {
    return queue_->submit(timeout, [this, key](Timeout left) { return client_.get(key, left); });
  }

  bool is_readable(Duration patience) {
    pollfd file{queue_->fd(), POLLIN, 0};
    return poll(&file, 1, static_cast<int>(patience / 1ms)) == 1;
  }

  std::optional<Queue> queue_ = *Queue::open(/*max_threads=*/1);
};

TEST_F(QueueTest, ACallCompletesOnTheDescriptor) {
  ASSERT_TRUE(owner_->store("key", value_));
  owner_->lose_serving_lease();
  owner_->stall();
  auto pending = get("key", kPatience);
  EXPECT_FALSE(is_readable(10ms));
  owner_->resume();
  ASSERT_TRUE(is_readable(kPatience));
  EXPECT_THAT(queue_->drain(), ElementsAre(pending.ticket));
  EXPECT_FALSE(is_readable(0ms));
  EXPECT_TRUE(holds(pending.result.get(), value_));
}

TEST_F(QueueTest, ACallKeepsItsTimeoutBehindOneThatIsStuck) {
  owner_->stall();
  auto stuck = get("key", 1000h);
  auto hurried = get("key", 20ms);
  ASSERT_TRUE(is_readable(kPatience));
  EXPECT_THAT(queue_->drain(), ElementsAre(hurried.ticket));
  queue_->interrupt(stuck.ticket);
  EXPECT_EQ(code_of(stuck.result.get()), ErrorCode::kRetry);
}

// A stream has a timeout of its own. The calls that cannot get a thread end one after another, so
// one that waited at all would hold up the rest.
TEST_F(QueueTest, AStreamDoesNotWaitOnceItsCallIsInterruptedOrOverdue) {
  owner_->stall();
  auto stuck = get("key", 1000h);
  const std::vector<Key> keys = {"key"};
  for (const bool is_overdue : {false, true}) {
    Stream stream = *client_.restore_stream(keys, 1000h);
    auto has_waited = queue_->submit(is_overdue ? Timeout() : 1000h, [&stream](Timeout) {
      bool was_asked = false;
      const Interruptible after_a_wait([&] { return was_asked = true; });
      std::ignore = stream.next();
      return was_asked;
    });
    if (!is_overdue) {
      queue_->interrupt(has_waited.ticket);
    }
    EXPECT_FALSE(has_waited.result.get());
  }
}

TEST_F(QueueTest, AStreamEndsAtItsCallsTimeout) {
  owner_->stall();
  const std::vector<Key> keys = {"key"};
  Stream stream = *client_.restore_stream(keys, 1000h);
  auto next = queue_->submit(20ms, [&stream](Timeout) { return stream.next(); });
  EXPECT_TRUE(is_readable(kPatience));
  queue_.reset();
  const auto block = next.result.get();
  EXPECT_FALSE(block && *block);
}

TEST_F(QueueTest, ClosingEndsEveryCall) {
  owner_->stall();
  auto running = get("key", 1000h);
  auto waiting = get("key", 1000h);
  queue_.reset();
  EXPECT_EQ(running.result.wait_for(0s), std::future_status::ready);
  EXPECT_EQ(waiting.result.wait_for(0s), std::future_status::ready);
}

TEST_F(QueueTest, AResultThatNobodyTakesIsReleased) {
  ASSERT_TRUE(owner_->store("key", value_));
  get("key", kPatience);
  ASSERT_TRUE(is_readable(kPatience));
  EXPECT_EQ(owner_->leased(), 0);
}

}  // namespace
}  // namespace poolkv::test
