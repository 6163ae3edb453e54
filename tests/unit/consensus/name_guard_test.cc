#include "consensus/recovery/name_guard.h"

#include <gtest/gtest.h>

namespace poolkv::consensus {
namespace {

constexpr MasterId kSelf{1};
constexpr MasterId kOther{2};
constexpr MasterId kClaimed{3};

class NameGuardTest : public testing::Test, private Network {
 protected:
  bool admits_new_disk_after(Duration span) {
    now_ += span;
    guard_.observe({kOther, kClaimed}, {kSelf, kOther, kClaimed}, now_);
    return guard_.admits(kClaimed, false);
  }

  std::map<MasterId, size_t> connected_{{kOther, 1}, {kClaimed, 1}};
  NameGuard guard_{kSelf, *this};

 private:
  void send(MasterId /*to*/, ByteSpan /*frame*/) override {}
  size_t processes(MasterId master) const override { return connected_.at(master); }

  Time now_{1h};
};

TEST_F(NameGuardTest, AMasterKeepsItsNameThroughABrokenLink) {
  EXPECT_TRUE(admits_new_disk_after(1s));
  connected_[kClaimed] = 2;
  EXPECT_FALSE(admits_new_disk_after(1s));
  connected_[kClaimed] = 1;
  EXPECT_FALSE(admits_new_disk_after(1s));
  EXPECT_TRUE(admits_new_disk_after(2s));
}

TEST_F(NameGuardTest, AMasterThatRestartsWhileATwinWaitsGetsItsNameBack) {
  admits_new_disk_after(1s);
  guard_.on_heard(kClaimed);
  connected_[kClaimed] = 2;
  EXPECT_FALSE(guard_.admits(kClaimed, true));

  EXPECT_FALSE(admits_new_disk_after(3s));
  EXPECT_FALSE(guard_.is_defended(kClaimed));
  EXPECT_TRUE(guard_.admits(kClaimed, true));
}

TEST_F(NameGuardTest, OneOfTwoNewcomersGetsANameThatNobodyDefends) {
  connected_[kClaimed] = 2;
  const auto admits_after_calls_in_turn = [&] {
    for (const uint64_t run : {1U, 2U, 1U}) {
      guard_.on_stranger(kClaimed, RunId{run});
    }
    return admits_new_disk_after(1s);
  };
  EXPECT_FALSE(admits_new_disk_after(1s));
  EXPECT_FALSE(admits_after_calls_in_turn());
  admits_after_calls_in_turn();
  EXPECT_TRUE(admits_after_calls_in_turn());
}

TEST_F(NameGuardTest, ASilentMasterKeepsItsNameAgainstOneNewcomerThatRestarts) {
  connected_[kClaimed] = 2;
  for (uint64_t run = 1; run < 10; ++run) {
    guard_.on_stranger(kClaimed, RunId{run});
    guard_.on_stranger(kClaimed, RunId{run});
    EXPECT_FALSE(admits_new_disk_after(1s));
  }
}

TEST_F(NameGuardTest, AMasterThatIsCutOffAdmitsOnlyRestartsUntilAnOperatorSaysOtherwise) {
  connected_[kOther] = 0;
  EXPECT_FALSE(admits_new_disk_after(1min));
  EXPECT_TRUE(guard_.admits(kClaimed, true));
  guard_.trust_own_view();
  EXPECT_TRUE(admits_new_disk_after(1s));
  EXPECT_FALSE(admits_new_disk_after(1min));
}

}  // namespace
}  // namespace poolkv::consensus
