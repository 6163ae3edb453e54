#include "owner/core/read/attempts.h"

#include <gtest/gtest.h>

namespace poolkv::owner {
namespace {

// Whom it asks, and for how many ms, if all are silent but `refuser`. Holders are 1 and 2.
std::string course_of(std::initializer_list<uint32_t> sources, uint32_t refuser = 0,
                      bool is_slowed = false) {
  Attempts attempts;
  for (const uint32_t source : sources) {
    attempts.add({Incarnation{source}}, /*is_relay=*/source > 2);
  }
  if (is_slowed) {
    attempts.slow_down();
  }
  std::string course;
  while (!attempts.are_over()) {
    const uint32_t source = raw(attempts.source().incarnation);
    const Duration wait = attempts.hedge().value_or(attempts.patience());
    course += std::to_string(source) + ":" + std::to_string(wait / 1ms) + " ";
    if (source == refuser) {
      attempts.on_refusal();
    } else {
      attempts.on_silence();
    }
  }
  return course;
}

// With three copies in two zones, a leader may name both of the zone that is lost.
TEST(RankSources, AnUnnamedHolderGoesBeforeSuspectsUnlessARelayIsToSpareIt) {
  constexpr Incarnation kWell{3};
  const protocol::Holders holders{Incarnation{1}, Incarnation{2}, kWell};
  const protocol::Sources two_holders{Incarnation{2}, Incarnation{1}};
  const protocol::Sources with_a_relay{Incarnation{9}, Incarnation{1}};
  const auto all_well = [](Incarnation) { return Duration{}; };
  const auto one_well = [&](Incarnation owner) -> Duration { return owner == kWell ? 0ms : 2ms; };

  EXPECT_EQ(rank_sources(two_holders, holders, all_well).front().owner, two_holders.front());
  EXPECT_EQ(rank_sources(two_holders, holders, one_well).front().owner, kWell);
  EXPECT_EQ(rank_sources(with_a_relay, holders, one_well).front().owner, with_a_relay.front());
}

TEST(AttemptsTest, ASourceThatWasPassedOverGetsALastChance) {
  EXPECT_EQ(course_of({2, 1, 1, 2}), "2:2 1:8 2:32 1:400 2:1000 ");
}

TEST(AttemptsTest, ASlowSourceIsTurnedToOnlyAfterAsLongAsItWouldTake) {
  Attempts attempts;
  attempts.add({Incarnation{1}}, /*is_relay=*/false);
  attempts.add({Incarnation{2}}, /*is_relay=*/false, 15ms);
  EXPECT_EQ(attempts.hedge(), 15ms);
}

TEST(AttemptsTest, TheSecondSourceIsInAnotherZoneThanTheFirst) {
  Attempts attempts;
  for (const uint32_t source : {1, 2, 3, 4, 5}) {
    attempts.add({Incarnation{source}}, /*is_relay=*/false, {}, protocol::ZoneId{1 + source / 4});
  }
  attempts.on_silence();
  EXPECT_EQ(attempts.source().incarnation, Incarnation{4});
}

TEST(AttemptsTest, TwoSilentRelaysAreAskedAgainBeforeTheHolders) {
  EXPECT_EQ(course_of({3, 4, 1, 2}), "3:25 4:25 3:32 4:400 3:400 1:400 2:1000 ");
}

TEST(AttemptsTest, AHolderTakesThePlaceOfARelayThatRefuses) {
  EXPECT_EQ(course_of({3, 4, 1, 2}, 4), "3:25 4:25 3:25 1:32 3:400 1:400 2:1000 ");
}

TEST(AttemptsTest, SlowedDownItLeavesEachSourceOnlyAfterALongWait) {
  EXPECT_EQ(course_of({3, 4, 1, 2}, 0, /*is_slowed=*/true), "3:400 4:400 1:400 2:1000 ");
}

}  // namespace
}  // namespace poolkv::owner
