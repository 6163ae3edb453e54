// Both owners of the rig hold its one value, and the first is the older.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class Departures : public testing::Test {
 protected:
  void stop(size_t host) {
    rig_.owner(host).leave();
    rig_.pass(2 * protocol::kRenewalInterval);
  }

  bool goes(size_t host, Duration later = {}) {
    return rig_.owner(host).try_to_go(true, rig_.now() + later);
  }

  Rig rig_;
};

TEST_F(Departures, AnOwnerGoesOnlyOnceAnotherHolderHasAnswered) {
  rig_.owner(1).leave();
  EXPECT_FALSE(goes(1));
  rig_.pass(2 * protocol::kRenewalInterval);
  EXPECT_TRUE(goes(1));
}

TEST_F(Departures, AnOldAnswerCountsForNothing) {
  stop(1);
  EXPECT_FALSE(goes(1, protocol::kSilentAfter));
}

TEST_F(Departures, AnOwnerThatAnswersForgetsTheAnswerThatItHad) {
  stop(1);
  stop(0);
  EXPECT_TRUE(goes(0));
  EXPECT_FALSE(goes(1));
}

TEST_F(Departures, AnOwnerThatHasDecidedToGoAnswersNobody) {
  stop(1);
  ASSERT_TRUE(goes(1));
  stop(0);
  EXPECT_FALSE(goes(0));
}

}  // namespace
}  // namespace poolkv
