#include "owner/core/read/attempts.h"

#include <gtest/gtest.h>

namespace poolkv::owner {
namespace {

// Whom it asks, and for how many ms, if all are silent but `refuser`. Holders are 1 and 2.
std::string course_of(std::initializer_list<uint32_t> sources, uint32_t refuser = 0) {
  Attempts attempts;
  for (const uint32_t source : sources) {
    attempts.add({Incarnation{source}}, /*is_relay=*/source > 2);
  }
  std::string course;
  while (!attempts.are_over()) {
    const uint32_t source = raw(attempts.source().incarnation);
    course += std::to_string(source) + ":" + std::to_string(attempts.patience() / 1ms) + " ";
    if (source == refuser) {
      attempts.on_refusal();
    } else {
      attempts.on_silence();
    }
  }
  return course;
}

TEST(AttemptsTest, ASourceThatWasPassedOverGetsALastChance) {
  EXPECT_EQ(course_of({2, 1, 1, 2}), "2:25 1:1000 2:1000 ");
}

TEST(AttemptsTest, TwoSilentRelaysAreAskedAgainBeforeTheHolders) {
  EXPECT_EQ(course_of({3, 4, 1, 2}), "3:25 4:25 3:400 4:400 1:25 2:1000 3:1000 4:1000 1:1000 ");
}

TEST(AttemptsTest, ARefusalLeadsToTheHoldersAtOnce) {
  EXPECT_EQ(course_of({3, 4, 1, 2}, 4), "3:25 4:25 1:25 2:1000 3:1000 1:1000 ");
}

}  // namespace
}  // namespace poolkv::owner
