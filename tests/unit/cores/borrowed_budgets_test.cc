// What an owner does for a client that cannot verify a whole checksum, or has no budget left.
#include <gmock/gmock.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class OlderClients : public testing::Test {
 protected:
  using Status = protocol::ReadStatus;
  using Outcome = protocol::WriteOutcome;

  static constexpr Digest kKey{77, 7};

  void speak(Format format) { rig_.owner(0).set_worker_format(WorkerId{1}, format); }

  Outcome put(Checksum checksum = {5, 6U}) {
    protocol::Commit commit = rig_.reserve(kKey).value();
    commit.slots.at(0).checksum = checksum;
    return std::get<protocol::WriteDone>(rig_.call(0, commit).value()).outcomes.at(0);
  }

  Status get(bool copies_from_index = false) {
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

TEST_F(OlderClients, TheirValuesReachOtherHoldersWithBothCrcs) {
  speak(Format::k11);
  ASSERT_EQ(put({5}), Outcome::kApplied);
  EXPECT_TRUE(std::ranges::any_of(rig_.owner(1).copies().by_slot(), [](const owner::Copy& copy) {
    return copy.value.key == kKey && *copy.value.checksum.ieee != 0;
  }));
}

TEST_F(OlderClients, APutWhoseBytesHaveChangedIsRefused) {
  speak(Format::k11);
  rig_.fail_checks(0, 1);
  EXPECT_EQ(put({5}), Outcome::kBytesChanged);
  EXPECT_EQ(get(), Status::kMissing);
}

TEST_F(OlderClients, AreLeasedNoChangedCopy) {
  ASSERT_EQ(put(), Outcome::kApplied);
  speak(Format::k10);
  EXPECT_EQ(get(), Status::kLocal);
  rig_.fail_checks(0, 1);
  EXPECT_EQ(get(), Status::kNextRound);
}

TEST_F(OlderClients, CallsKeepTheirDeadlinesWhileChecksAreHeldUp) {
  ASSERT_EQ(put(), Outcome::kApplied);
  speak(Format::k10);
  rig_.hold_checks(true);
  EXPECT_EQ(get(), Status::kOverloaded);
  EXPECT_EQ(put({8}), Outcome::kTimedOut);
  rig_.hold_checks(false);
  EXPECT_EQ(get(), Status::kLocal);
}

using BorrowedBudgets = OlderClients;

TEST_F(BorrowedBudgets, LeaseNothingThatTheIndexShows) {
  ASSERT_EQ(put(), Outcome::kApplied);
  EXPECT_EQ(get(/*copies_from_index=*/true), Status::kOverBudget);
}

}  // namespace
}  // namespace poolkv
