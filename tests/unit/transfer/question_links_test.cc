// A reader and a mirror, under each kind of security.
#include <gmock/gmock.h>

#include "base/random.h"
#include "unit/transfer/fleet_credentials.h"
#include "unit/transfer/raw_peer.h"
#include "unit/transfer/test_owner.h"

namespace poolkv::transfer {
namespace {

enum class QuestionSecurity { kNone, kAuthenticated, kSealed, kTls };

class QuestionLinksTest : public testing::TestWithParam<QuestionSecurity> {
 protected:
  using State = TestOwner::State;

  QuestionLinksTest() { reader_.set_format(kNewestFormat); }

  TcpOptions options() const {
    using enum QuestionSecurity;
    return {.credentials = GetParam() == kNone ? nullptr : &fleet_.owner,
            .encrypt = GetParam() >= kSealed,
            .seal = GetParam() != kTls};
  }

  void ask(const Peer& mirror, size_t size) {
    Bytes question(size);
    std::ranges::generate(question, [&] { return static_cast<std::byte>(random_.next()); });
    reader_.ask(mirror, question);
    Bytes& answer = expected_.emplace_back(encode(reader_.peer().incarnation));
    answer.insert(answer.end(), question.begin(), question.end());
  }

  bool are_all_answered() {
    return reader_.eventually([&](const State& state) {
      return state.notes.size() == expected_.size();
    }) && reader_.state().notes == expected_;
  }

  bool is_found_unreachable(const Peer& mirror) {
    return reader_.eventually([&](const State& state) {
      return std::ranges::count(state.unreachable, mirror.incarnation) > 0;
    });
  }

  Random random_{1};
  std::vector<Bytes> expected_;
  FleetCredentials fleet_;
  TestOwner mirror_{options()};
  TestOwner reader_{options()};
};

TEST_P(QuestionLinksTest, AnswersComeBackInOrderOnOneLink) {
  reader_.ask(mirror_.peer(), {});
  for (int burst = 0; burst < 3; ++burst) {
    ask(mirror_.peer(), kMaxQuestionBytes - sizeof(Incarnation));
    for (int question = 0; question < 100; ++question) {
      ask(mirror_.peer(), 1 + random_.below(question % 2 == 0 ? 100 : 40'000));
    }
    ASSERT_TRUE(are_all_answered());
  }
  EXPECT_EQ(reader_.state().last_note_from, mirror_.peer().incarnation);
  for (const TestOwner* owner : {&reader_, &mirror_}) {
    EXPECT_EQ(owner->counters().connections_opened, 1);
    EXPECT_EQ(owner->counters().connections, 1);
    EXPECT_EQ(owner->counters().protocol_errors, 0);
  }
}

TEST_P(QuestionLinksTest, AQuestionWaitsForNeitherTheCoreNorItsTransfers) {
  const protocol::Value value = mirror_.store(kMiB);
  ask(mirror_.peer(), 10);
  ASSERT_TRUE(are_all_answered());

  std::unique_lock core = mirror_.hold_lock();
  const Pull small = reader_.pull(mirror_.peer(), value, Urgency::kSmallRead);
  const Pull save = reader_.pull(mirror_.peer(), value, Urgency::kSave);
  for (int question = 0; question < 200; ++question) {
    ask(mirror_.peer(), 10);
    ASSERT_TRUE(are_all_answered());
  }
  core.unlock();
  EXPECT_EQ(reader_.result_of(small), PullResult::kComplete);
  EXPECT_EQ(reader_.result_of(save), PullResult::kComplete);
}

TEST_P(QuestionLinksTest, GarbageEndsTheLinkAndTheNextQuestionOpensAnother) {
  reader_.ask(mirror_.peer(), as_bytes(TestOwner::kGarbageQuestion));
  ASSERT_TRUE(is_found_unreachable(mirror_.peer()));
  EXPECT_EQ(mirror_.counters().protocol_errors, 1);
  ask(mirror_.peer(), 10);
  EXPECT_TRUE(are_all_answered());
}

TEST_P(QuestionLinksTest, NoQuestionReachesAnotherIncarnation) {
  const Peer former{Incarnation{1'000'000}, mirror_.peer().address};
  ask(former, 10);
  EXPECT_TRUE(is_found_unreachable(former));
  EXPECT_THAT(reader_.state().notes, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, QuestionLinksTest,
                         testing::Values(QuestionSecurity::kNone, QuestionSecurity::kAuthenticated,
                                         QuestionSecurity::kSealed, QuestionSecurity::kTls));

TEST(QuestionLinks, APeerThatLeavesItsAnswersUnreadLosesItsLink) {
  TestOwner mirror;
  RawPeer reader = RawPeer::dial(mirror.peer());
  reader.send(Hello{.is_for_questions = true});
  reader.await_input();
  // More than the sockets hold, and less than would close the link at once.
  for (size_t asked = 0; asked < 7 * kMiB; asked += 16 * kKiB) {
    ASSERT_TRUE(reader.ask(Bytes(16 * kKiB)));
  }
  for (const Time deadline = Clock::now() + 60s; mirror.counters().connections > 0;
       std::this_thread::sleep_for(10ms)) {
    ASSERT_LT(Clock::now(), deadline);
  }
  EXPECT_EQ(mirror.counters().protocol_errors, 0);
}

TEST(QuestionLinks, AFrameThatIsTooLongOrHasAWrongTagEndsTheLink) {
  TestOwner mirror;
  for (const size_t size : {size_t{10}, kMaxQuestionBytes + 1}) {
    RawPeer reader = RawPeer::dial(mirror.peer());
    reader.send(Hello{.is_for_questions = true});
    reader.await_input();
    Bytes frame;
    append_raw_frame(Bytes(size), frame);
    reader.write(ByteSpan(frame).first(kFrameHeaderBytes + 10));
    EXPECT_TRUE(reader.is_closed_soon());
  }
  EXPECT_EQ(mirror.counters().protocol_errors, 2);
}

}  // namespace
}  // namespace poolkv::transfer
