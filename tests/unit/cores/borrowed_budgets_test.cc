// What an owner does for a client that has no budget left.
#include <gmock/gmock.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class BorrowedBudgets : public testing::Test {
 protected:
  using Status = protocol::ReadStatus;
  using Outcome = protocol::WriteOutcome;

  static constexpr Digest kKey{77, 7};

  Outcome put() {
    protocol::Commit commit = rig_.reserve(kKey).value();
    commit.slots.at(0).checksum = {5, 6U};
    return std::get<protocol::WriteDone>(rig_.call(0, commit).value()).outcomes.at(0);
  }

  Status get(bool copies_from_index) {
    const protocol::Read read{.deadline = rig_.now() + 1s,
                              .budget_bytes = kMiB,
                              .keys = {kKey},
                              .copies_from_index = copies_from_index};
    return std::get<protocol::ReadDone>(rig_.call(0, read).value()).results.at(0).status;
  }

  void SetUp() override {
    rig_.owner(0).set_scrub_rate(0);
    rig_.pass(10ms);
  }

  Rig rig_;
};

TEST_F(BorrowedBudgets, LeaseNothingThatTheIndexShows) {
  ASSERT_EQ(put(), Outcome::kApplied);
  EXPECT_EQ(get(/*copies_from_index=*/true), Status::kOverBudget);
}

}  // namespace
}  // namespace poolkv
