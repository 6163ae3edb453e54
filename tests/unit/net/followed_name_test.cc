#include "net/io/followed_name.h"

#include <gtest/gtest.h>

#include <atomic>
#include <mutex>
#include <thread>

namespace poolkv::net {
namespace {

// Shared with lookups, which may outlive a test.
struct NameServer {
  std::mutex mutex;  // Held while it hangs.
  Result<Address> answer = parse_address("127.0.0.1:7100");
  std::atomic<int> lookups = 0;
};

class FollowedNameTest : public testing::Test {
 protected:
  FollowedName follow(std::string name) {
    return FollowedName(std::move(name), [server = server_](std::string_view) {
      const std::lock_guard lock(server->mutex);
      ++server->lookups;
      const Result<Address>& answer = server->answer;
      return answer ? FollowedName::Answer(std::vector{*answer}) : answer.error();
    });
  }

  void answer_with(Result<Address> answer) {
    const std::lock_guard lock(server_->mutex);
    server_->answer = std::move(answer);
  }

  std::string address() {
    const auto found = name_.addresses(now_);
    return !found ? "" : *found ? (*found)->front().text() : found->error().message;
  }

  // Lookups go one at a time, so the answer to one is in once the next has been made.
  std::string address_after_a_new_lookup() {
    for (const int enough = server_->lookups + 2; server_->lookups < enough;) {
      now_ += FollowedName::kLookupInterval;
      address();
      std::this_thread::yield();
    }
    return address();
  }

  std::shared_ptr<NameServer> server_ = std::make_shared<NameServer>();
  FollowedName name_ = follow("master:7100");
  Time now_;
};

TEST_F(FollowedNameTest, FollowsANameThatMovesOrEnds) {
  EXPECT_EQ(address_after_a_new_lookup(), "127.0.0.1:7100");
  answer_with(parse_address("127.0.0.2:7100"));
  EXPECT_EQ(address_after_a_new_lookup(), "127.0.0.2:7100");
  answer_with(Error{ErrorCode::kSystem, "no such name"});
  EXPECT_EQ(address_after_a_new_lookup(), "no such name");
}

TEST_F(FollowedNameTest, KeepsTheLastAnswerWhileTheNameServerIsDown) {
  address_after_a_new_lookup();
  answer_with(Error{ErrorCode::kRetry, "no answer"});
  EXPECT_EQ(address_after_a_new_lookup(), "127.0.0.1:7100");
}

TEST_F(FollowedNameTest, ReportsAnOutageIfItHasNoAnswerToKeep) {
  answer_with(Error{ErrorCode::kRetry, "no answer"});
  EXPECT_EQ(address_after_a_new_lookup(), "no answer");
}

TEST_F(FollowedNameTest, AsksOnceInAnIntervalHoweverOftenItIsDialled) {
  while (address().empty()) {
    std::this_thread::yield();
  }
  for (int dial = 0; dial < 99; ++dial) {
    now_ += FollowedName::kLookupInterval / 100;
    address();
    std::this_thread::sleep_for(100us);
  }
  EXPECT_EQ(server_->lookups, 1);
}

TEST_F(FollowedNameTest, NeverWaitsForANameServerThatHangs) {
  const std::lock_guard lock(server_->mutex);
  EXPECT_FALSE(follow("dropped:7100").addresses(now_));
  EXPECT_TRUE(follow("127.0.0.3:7100").addresses(now_));
}

}  // namespace
}  // namespace poolkv::net
