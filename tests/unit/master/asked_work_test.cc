// A small message may ask for much work. No link gets more of that than its share.
#include <gtest/gtest.h>

#include "master/core/event_feed.h"
#include "master/core/frontend/inbox.h"

namespace poolkv::master {
namespace {

class EventFeedTest : public testing::Test {
 protected:
  static constexpr uint64_t kEvents = 1000;

  EventFeedTest() {
    for (uint64_t sequence = 1; sequence <= kEvents; ++sequence) {
      const protocol::Event event{.group = GroupId{1}, .sequence = sequence};
      feed_.publish({&event, 1});
    }
  }

  void subscribe(LinkId link, uint64_t seen) {
    feed_.subscribe({&doorbell_, link, kNewestFormat}, {{{GroupId{1}, seen}}});
  }

  size_t take_mail() {
    Notices mail;
    doorbell_.take_mail(mail);
    size_t messages = 0;
    mail.drain([&](auto&&...) { ++messages; }, [](auto&&...) {});
    return messages;
  }

  Doorbell doorbell_;
  EventFeed feed_;
  const Time now_{1s};
};

TEST_F(EventFeedTest, ALinkThatAsksAgainAndAgainIsAnsweredOnceByItsLatestRequest) {
  for (uint64_t seen = 0; seen <= 100; ++seen) {
    subscribe(LinkId{1}, seen);
  }
  EXPECT_EQ(feed_.admit_next(now_), LinkId{1});
  EXPECT_EQ(feed_.admit_next(now_ + 1s), std::nullopt);
  EXPECT_EQ(take_mail(), kEvents - 100);
}

TEST_F(EventFeedTest, LinksTakeTurnsWithRestsBetweenAndOneThatHasGoneTakesNone) {
  for (const LinkId link : {LinkId{1}, LinkId{2}, LinkId{3}}) {
    subscribe(link, 0);
  }
  feed_.unsubscribe(LinkId{2});
  EXPECT_EQ(feed_.admit_next(now_), LinkId{1});
  subscribe(LinkId{1}, 0);
  EXPECT_EQ(feed_.admit_next(now_), std::nullopt);
  EXPECT_EQ(feed_.admit_next(now_ + 1s), LinkId{3});
  EXPECT_EQ(take_mail(), 2 * kEvents);
}

TEST(InboxTest, AFloodOnOneLinkIsCutShortAndCrowdsOutNeitherAnotherNorItsOwnEnd) {
  Inbox inbox;
  for (int message = 0; message < 100'000; ++message) {
    inbox.add({LinkId{1}, protocol::AskRelayedRoster{}});
  }
  inbox.add({LinkId{2}, protocol::AskStatus{}});
  inbox.add({LinkId{1}, Inbox::LinkDown{}});
  const std::vector<Inbox::Item> items = inbox.take();
  ASSERT_LT(items.size(), 1000);
  EXPECT_EQ(items[items.size() - 2].link, LinkId{2});
  EXPECT_TRUE(std::holds_alternative<Inbox::LinkDown>(items.back().body));
}

}  // namespace
}  // namespace poolkv::master
