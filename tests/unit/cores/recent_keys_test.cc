#include "owner/core/read/recent_keys.h"

#include <gtest/gtest.h>

namespace poolkv::owner {
namespace {

class RecentKeysTest : public testing::Test {
 protected:
  static constexpr Digest kKey{1, 2};

  RecentKeys recent_;
  const Time start_{100s};
};

TEST_F(RecentKeysTest, OneReadMakesAKeyHotForAMoment) {
  EXPECT_FALSE(recent_.is_hot(kKey, start_));
  recent_.note_direct_read(kKey, start_);
  EXPECT_TRUE(recent_.is_hot(kKey, start_ + 90ms));
  EXPECT_FALSE(recent_.is_hot({3, 4}, start_ + 90ms));
  EXPECT_FALSE(recent_.is_hot(kKey, start_ + 120ms));
}

TEST_F(RecentKeysTest, TwoReadsASecondMakeItHotAndOneDoesNot) {
  const auto gets_hot = [&](const Digest& key, Time now, Duration pause) {
    for (int read = 0; read < 20; ++read, now += pause) {
      recent_.note_direct_read(key, now);
    }
    return recent_.is_hot(key, now);
  };
  EXPECT_TRUE(gets_hot(kKey, start_, 500ms));
  EXPECT_FALSE(gets_hot({3, 4}, start_ + 1min, 1s));
}

TEST_F(RecentKeysTest, AHintServesOnceAndForFiveSeconds) {
  recent_.keep_hint({.value = {.key = kKey, .size = 9}}, start_);
  const Whereabouts hint = recent_.take_hint(kKey, start_ + 4s).value();
  EXPECT_TRUE(hint.is_hint);
  EXPECT_EQ(hint.value.size, 9);
  EXPECT_FALSE(recent_.take_hint(kKey, start_ + 4s));

  recent_.keep_hint({.value = {.key = kKey}}, start_ + 4s);
  EXPECT_FALSE(recent_.take_hint(kKey, start_ + 9s));
}

TEST_F(RecentKeysTest, TheOldestKeysAreForgotten) {
  constexpr uint64_t kKeys = 100'000;
  for (uint64_t index = 0; index < kKeys; ++index) {
    recent_.keep_hint({.value = {.key = {index, index}}}, start_);
  }
  EXPECT_FALSE(recent_.take_hint({0, 0}, start_));
  EXPECT_TRUE(recent_.take_hint({kKeys - 20'000, kKeys - 20'000}, start_));
}

}  // namespace
}  // namespace poolkv::owner
