#include "admin/order.h"

#include <gtest/gtest.h>

namespace poolkv::admin {
namespace {

TEST(Order, OneThatAnotherLeaderMayHaveAcceptedIsNeverRefused) {
  EXPECT_EQ(outcome_of({.error = "no"}, 1).error().code, ErrorCode::kRefused);
  EXPECT_EQ(outcome_of({.error = "no"}, 2).error().code, ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(outcome_of({.error = "no", .version = LogIndex{7}}, 2).error().code,
            ErrorCode::kRefused);
  EXPECT_EQ(*outcome_of({.version = LogIndex{7}}, 2), LogIndex{7});
}

}  // namespace
}  // namespace poolkv::admin
