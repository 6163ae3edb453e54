// What an owner does with more requests than it can serve, or with ones that nobody waits for.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using protocol::ReadStatus;
using protocol::RequestId;

constexpr WorkerId kFlooder{100};

class Backlog : public testing::Test {
 protected:
  protocol::Read new_read(size_t keys) {
    protocol::Read read{.id = RequestId{++last_}, .deadline = rig_.now() + 24h};
    while (read.keys.size() < keys) {
      read.keys.push_back({random_.next(), random_.next()});
    }
    return read;
  }

  void flood(size_t reads) {
    for (; reads > 0; --reads) {
      rig_.owner(0).on_request(kFlooder, new_read(protocol::kMaxBatchKeys), rig_.now());
    }
  }

  ReadStatus status() const {
    return std::get<protocol::ReadDone>(rig_.reply().value()).results.at(0).status;
  }
  uint64_t misses() { return rig_.owner(0).report(rig_.now()).misses; }

  Rig rig_;
  Random random_{1};
  uint64_t last_ = 0;
};

TEST_F(Backlog, AFloodIsTakenOnBitByBitAndHoldsUpNoOtherWorker) {
  flood(100);
  rig_.request(new_read(1));
  while (!rig_.reply()) {
    rig_.pass(1ms);
    ASSERT_TRUE(rig_.reply() || misses() < 50 * protocol::kMaxBatchKeys);
  }
  EXPECT_EQ(status(), ReadStatus::kMissing);
  rig_.pass(2s);
  EXPECT_EQ(misses(), 100 * protocol::kMaxBatchKeys + 1);
}

TEST_F(Backlog, AReadThatIsNotTakenOnInTimeIsToldSo) {
  rig_.set_latency(0, 1h);
  flood(20);
  protocol::Read read = new_read(1);
  read.deadline = rig_.now() + 10ms;
  rig_.request(read);
  rig_.pass(10ms);
  EXPECT_EQ(status(), ReadStatus::kOverloaded);
}

TEST_F(Backlog, LookupsThatNoMasterCanAnswerAreBoundedAndEndWithTheirWorker) {
  rig_.set_latency(0, 1h);
  rig_.pass(2s);
  flood(70);
  rig_.pass(2s);
  rig_.request(new_read(1));
  rig_.pass(1ms);
  EXPECT_EQ(status(), ReadStatus::kOverloaded);

  rig_.owner(0).on_worker_gone(kFlooder, rig_.now());
  rig_.pass(1s);
  rig_.request(new_read(1));
  rig_.pass(1ms);
  EXPECT_FALSE(rig_.reply()) << "it is waited for";
}

TEST_F(Backlog, OnlyTheRequestThatIsCancelledEnds) {
  rig_.set_latency(0, 1h);
  const protocol::Read read = new_read(1);
  rig_.request(read);
  rig_.owner(0).on_request(kFlooder, protocol::Cancel{{read.id}}, rig_.now());
  rig_.owner(0).on_request(WorkerId{1}, protocol::Cancel{{RequestId{0}, RequestId{99}}},
                           rig_.now());
  EXPECT_FALSE(rig_.reply());
  rig_.request(protocol::Cancel{{read.id}});
  EXPECT_EQ(status(), ReadStatus::kNoQuorum);
}

TEST_F(Backlog, ABlockThatWaitsForRoomHoldsBackOnlyThoseAsLarge) {
  constexpr uint32_t kLarge = Rig::kPoolBytes / 4;
  const auto reserve = [&](uint32_t size) {
    return protocol::Reserve{RequestId{++last_}, rig_.now() + 1h, {size}};
  };
  for (uint32_t worker = 0; worker < 6; ++worker) {
    rig_.owner(0).on_request(WorkerId{100 + worker}, reserve(kLarge), rig_.now());
    rig_.pass(25ms);
  }
  ASSERT_EQ(rig_.owner(0).report(rig_.now()).waits_for_room, 1);
  rig_.request(reserve(4));
  rig_.pass(1ms);
  EXPECT_EQ(std::get<protocol::Reserved>(rig_.reply().value()).reservations.at(0).outcome,
            protocol::WriteOutcome::kApplied);
}

}  // namespace
}  // namespace poolkv
