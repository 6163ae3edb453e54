// Sealed links are replaced as they grow old, and nobody who uses them notices.
#include <gmock/gmock.h>

#include <thread>

#include "transfer/seal/records.h"
#include "unit/transfer/fleet_credentials.h"
#include "unit/transfer/test_owner.h"

namespace poolkv::transfer {
namespace {

class OldLinksTest : public testing::Test {
 protected:
  using State = TestOwner::State;

  OldLinksTest() { dialer_.set_format(kNewestFormat); }

  TcpOptions options(Duration lease = TcpOptions().lease) const {
    return {.credentials = &fleet_.owner, .encrypt = true, .lease = lease, .link_lifetime = 2s};
  }

  bool has_an_ended_link() const {
    const TcpCounters counters = listener_.counters();
    return counters.connections < counters.connections_opened;
  }

  void repeat_until_a_link_has_ended(const std::function<void()>& use) {
    const Time deadline = Clock::now() + 60s;
    while (!has_an_ended_link() && !HasFailure()) {
      ASSERT_LT(Clock::now(), deadline);
      use();
      std::this_thread::sleep_for(5ms);
    }
    use();
  }

  void TearDown() override {
    EXPECT_THAT(dialer_.state().unreachable, testing::IsEmpty());
    EXPECT_EQ(dialer_.counters().silent_sources, 0);
    EXPECT_EQ(dialer_.counters().protocol_errors + listener_.counters().protocol_errors, 0);
  }

  FleetCredentials fleet_;
  TestOwner listener_{options()};
  TestOwner dialer_{options()};
};

TEST_F(OldLinksTest, NoPullFailsAndNoNoteIsLost) {
  const protocol::Value value = listener_.store(100);
  size_t posted = 0;
  repeat_until_a_link_has_ended([&] {
    const Pull pull = dialer_.pull(listener_.peer(), value, Urgency::kSave);
    dialer_.post(listener_.peer(), encode(++posted));
    EXPECT_EQ(dialer_.result_of(pull), PullResult::kComplete);
  });
  EXPECT_TRUE(listener_.eventually([&](const State& now) { return now.notes.size() == posted; }));
}

TEST_F(OldLinksTest, EveryQuestionIsAnswered) {
  size_t asked = 0;
  repeat_until_a_link_has_ended([&] { dialer_.ask(listener_.peer(), encode(++asked)); });
  EXPECT_TRUE(dialer_.eventually([&](const State& now) { return now.notes.size() == asked; }));
}

TEST_F(OldLinksTest, APullOutlastsTheArrivalOfItsLinksSuccessor) {
  TestOwner source(options(2min));
  TestOwner reader(options(2min));
  const protocol::Value value = source.store(100);
  source.delay(value);
  const Pull pull = reader.pull(source.peer(), value);
  for (const Time deadline = Clock::now() + 60s; reader.counters().connections_opened < 3;) {
    ASSERT_LT(Clock::now(), deadline);
    std::this_thread::sleep_for(5ms);
  }
  source.answer_late_asks(value);
  EXPECT_EQ(reader.result_of(pull), PullResult::kComplete);
}

TEST(HeldKeys, AreErasedWithTheirHolder) {
  SealKey key;
  key.fill(std::byte{0xa5});
  alignas(RecordWriter) static std::array<std::byte, sizeof(RecordWriter)> memory;
  auto* writer = new (memory.data()) RecordWriter(key);
  EXPECT_FALSE(std::ranges::search(memory, key).empty());
  std::destroy_at(writer);
  EXPECT_TRUE(std::ranges::search(memory, key).empty());
}

}  // namespace
}  // namespace poolkv::transfer
