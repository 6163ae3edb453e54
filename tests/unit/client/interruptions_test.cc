// What an Interruptible does to a call, above all one that throws or is nested.
#include <poolkv/queue.h>

#include <thread>

#include "client/attach/open_reservations.h"
#include "pool/mailboxes.h"
#include "unit/client/fixture.h"

namespace poolkv::test {
namespace {

using testing::Each;

struct Stop {};

class Interruptions : public WithOwner {
 protected:
  // The owner answers only when the Interruptible is asked, so each of a call's waits has a
  // question. False if the call had fewer than `last`.
  bool throws_at_question(size_t last, const std::function<void()>& call) {
    size_t asked = 0;
    bool has_thrown = false;
    owner_->stall();
    try {
      const Interruptible interruptible([&] {
        if (++asked == last) {
          throw Stop();
        }
        owner_->resume();
        owner_->stall();
        return false;
      });
      call();
    } catch (Stop) {
      has_thrown = true;
    }
    owner_->resume();
    EXPECT_EQ(has_thrown, asked >= last);
    return has_thrown;
  }

  void throw_at_every_question(const char* name, const std::function<void()>& call) {
    size_t last = 0;
    for (bool has_thrown = true; has_thrown;) {
      SCOPED_TRACE(testing::Message() << name << " at question " << ++last);
      ASSERT_THAT(client_.put_many(saved_.keys, saved_.blocks, {}, kPatience), Each(IsOk()));
      has_thrown = throws_at_question(last, call);
      ASSERT_TRUE(eventually([&] { return owner_->leased() + owner_->reserved() == 0; }));
      // Its answer comes after all that the call has sent.
      ASSERT_THAT(client_.delete_many(unsaved_.keys, kPatience), Each(IsOk()));
      ASSERT_EQ(owner_->stale_abandons(), 0);
    }
    EXPECT_GT(last, 1) << name << " was never asked";
  }

  void commit_slots(ReserveOptions options, bool are_kept) {
    const std::vector<size_t> sizes(unsaved_.keys.size(), kBlock);
    std::vector<Slot> slots;
    for (Result<Slot>& slot : client_.reserve_many(unsaved_.keys, sizes, options, kPatience)) {
      slots.push_back(*std::move(slot));
      if (are_kept) {
        slots.back().keep_after_commit();
      }
    }
    EXPECT_THAT(slots.front().commit({}, kPatience), IsOk());
    EXPECT_THAT(client_.commit_many(std::span(slots).subspan(1), {}, kPatience), Each(IsOk()));
  }

  const Chain saved_{"saved", 3, kBlock};
  const Chain unsaved_{"unsaved", 3, kBlock};
};

TEST_F(Interruptions, AThrowAtAnyQuestionOfAWriteEndsEachReservationOnce) {
  const Keys keys = unsaved_.keys;
  throw_at_every_question("in place", [&] { commit_slots({.in_place = true}, false); });
  throw_at_every_question("in place and kept", [&] { commit_slots({.in_place = true}, true); });
  throw_at_every_question("in own pages", [&] { commit_slots({}, false); });
  throw_at_every_question("put", [&] { client_.put_many(keys, unsaved_.blocks, {}, kPatience); });
  throw_at_every_question("save", [&] { client_.save(keys, unsaved_.blocks, kPatience); });
  throw_at_every_question("delete", [&] { client_.delete_many(saved_.keys, kPatience); });
}

TEST_F(Interruptions, AThrowAtAnyQuestionOfAReadLeavesNoLease) {
  owner_->lose_serving_lease();
  const Keys keys = saved_.keys;
  std::vector<Bytes> buffers(keys.size(), Bytes(kBlock));
  const std::vector<Scatter> places{{buffers[0]}, {buffers[1]}, {buffers[2]}};
  throw_at_every_question("get", [&] { std::ignore = client_.get(keys[0], kPatience); });
  throw_at_every_question("restore", [&] { std::ignore = client_.restore(keys, kPatience); });
  throw_at_every_question("match", [&] { std::ignore = client_.match(keys, kPatience); });
  throw_at_every_question("where", [&] { std::ignore = client_.where(keys[0], kPatience); });
  throw_at_every_question("locate", [&] { std::ignore = client_.locate(keys, kPatience); });
  throw_at_every_question("contains", [&] { client_.contains_many(keys, kPatience); });
  throw_at_every_question("get into", [&] { client_.get_many_into(keys, places, kPatience); });
  throw_at_every_question("restore into",
                          [&] { std::ignore = client_.restore_into(keys, places, kPatience); });
  throw_at_every_question("stream", [&] {
    Stream stream = *client_.restore_stream(keys, kPatience);
    while (*stream.next()) {
    }
  });
}

TEST_F(Interruptions, AThrowAsANamespaceIsOpenedLeavesNoWorkerBehind) {
  ASSERT_TRUE(eventually([&] { return owner_->facts().workers == 1; }));
  // The lone owner answers neither.
  EXPECT_TRUE(throws_at_question(
      3, [&] { std::ignore = Client::connect(socket_, {.namespace_name = "tenant"}, kPatience); }));
  EXPECT_TRUE(throws_at_question(1, [&] { std::ignore = client_.clear(kPatience); }));
  EXPECT_TRUE(eventually([&] { return owner_->facts().workers == 1; }));
}

TEST_F(Interruptions, AStreamGivesNoMoreAfterAThrow) {
  ASSERT_THAT(client_.put_many(saved_.keys, saved_.blocks, {}, kPatience), Each(IsOk()));
  owner_->lose_serving_lease();
  owner_->stall();
  Stream stream = *client_.restore_stream(saved_.keys, kPatience);
  EXPECT_TRUE(throws_at_question(1, [&] { std::ignore = stream.next(); }));
  EXPECT_FALSE(*stream.next());
}

TEST_F(Interruptions, ThrowsAtAFullSocketCostNoMailbox) {
  {
    const std::unique_lock frozen = owner_->freeze();
    while (client_.prefetch(saved_.keys, 200ms)) {
    }
    std::vector<std::jthread> threads;
    for (size_t i = 0; i < 2 * pool::kFirstMailboxes; ++i) {
      threads.emplace_back([&] {
        const Interruptible interruptible([]() -> bool { throw Stop(); });
        EXPECT_THROW(std::ignore = client_.delete_("key", kPatience), Stop);
      });
    }
  }
  EXPECT_THAT(client_.put("key", value_, {}, kPatience), IsOk());
}

TEST_F(Interruptions, AQueuesInterruptEndsACallThatHasAnInterruptibleOfItsOwn) {
  owner_->stall();
  Queue queue = *Queue::open();
  std::atomic<bool> was_asked = false;
  std::atomic<bool> test_has_ended = false;
  Pending<Result<>> pending = queue.submit(1000h, [&](Timeout left) {
    const Interruptible own([&] {
      was_asked = true;
      return test_has_ended.load();
    });
    return client_.delete_("key", left);
  });
  EXPECT_TRUE(eventually([&] { return was_asked.load(); }));
  queue.interrupt(pending.ticket);
  EXPECT_EQ(pending.result.wait_for(kPatience), std::future_status::ready);
  test_has_ended = true;
  pending.result.wait();
}

TEST(OpenReservations, AStaleEndLeavesTheSlotsNextReservationOpen) {
  client::OpenReservations reservations;
  const client::ReservationId first = reservations.open(SlotId{7});
  EXPECT_TRUE(reservations.close(first));
  EXPECT_FALSE(reservations.close(first));
  const client::ReservationId second = reservations.open(SlotId{7});
  EXPECT_FALSE(reservations.close(first));
  EXPECT_TRUE(reservations.close(second));
}

}  // namespace
}  // namespace poolkv::test
