#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class CrowdedMaster : public testing::Test {
 protected:
  static constexpr size_t kFleet = 60;

  void look_up(size_t host) {
    const protocol::Read read{{}, rig_.now() + 1s, protocol::ReadMode::kProbe, 0, {Digest{7, 7}}};
    rig_.owner(host).on_request(WorkerId{100}, read, rig_.now());
  }

  // All but the first owner speak.
  void crowd_for(Duration span) {
    for (const Time end = rig_.now() + span; rig_.now() < end; rig_.pass(5ms)) {
      for (size_t host = 1; host < kFleet; ++host) {
        look_up(host);
      }
    }
  }

  // The first owner's lookups use up what its pace allows.
  void crowd_beyond_pace() {
    for (int lookups = 0; lookups < 100; ++lookups) {
      crowd_for(5ms);
      look_up(0);
    }
    rig_.pass(1ms);
  }

  uint64_t call_frames() { return rig_.owner(0).links().traffic().call_frames; }

  Rig rig_{kFleet};
};

TEST_F(CrowdedMaster, GetsAWriteAtOnceFromAnOwnerThatSeldomSpeaks) {
  crowd_for(500ms);
  const uint64_t before = call_frames();
  rig_.start_put({1, 1});
  rig_.pass(1ms);
  EXPECT_EQ(call_frames(), before + 1);
}

TEST_F(CrowdedMaster, GetsAWriteWithTheNextLookup) {
  crowd_beyond_pace();
  const uint64_t before = call_frames();
  rig_.start_put({1, 1});
  rig_.start_put({2, 2});
  crowd_for(5ms);
  EXPECT_EQ(call_frames(), before);
  look_up(0);
  rig_.pass(1ms);
  EXPECT_EQ(call_frames(), before + 1);
  crowd_for(100ms);
  EXPECT_EQ(call_frames(), before + 1);
}

TEST_F(CrowdedMaster, GetsAWriteThoughNoLookupComesAndAtOnceAfterTheCrowd) {
  crowd_beyond_pace();
  const uint64_t before = call_frames();
  rig_.start_put({1, 1});
  crowd_for(5ms);
  EXPECT_EQ(call_frames(), before);
  crowd_for(20ms);
  EXPECT_EQ(call_frames(), before + 1);

  rig_.pass(500ms);
  rig_.start_put({2, 2});
  rig_.pass(1ms);
  EXPECT_EQ(call_frames(), before + 2);
}

// Or owners would hedge every lookup of an overload, and never gather their frames.
TEST(CrowdedLeaders, AreNotJudgedByIdleMasters) {
  owner::HedgePolicy policy;
  const Time now{1s};
  for (uint64_t link = 1; link <= 5; ++link) {
    policy.on_answer(LinkId{link}, now - (link <= 2 ? 30ms : 1ms), now);
  }
  policy.set_leaders({LinkId{1}, LinkId{2}});
  EXPECT_EQ(policy.usual_round_trip(), 30ms);
  policy.set_leaders({LinkId{1}});
  EXPECT_EQ(policy.usual_round_trip(), 1ms);
}

// Or its owners would keep their frames 50 ms apart for good.
TEST(ALoneLeader, IsNotJudgedByWhatIdleMastersOnceTook) {
  owner::HedgePolicy policy;
  const Time now{1s};
  for (uint64_t link = 1; link <= 5; ++link) {
    policy.on_answer(LinkId{link}, now - (link == 1 ? 1ms : 100ms), now);
  }
  policy.set_leaders({LinkId{1}});
  EXPECT_EQ(policy.usual_round_trip(), 1ms);
}

}  // namespace
}  // namespace poolkv
