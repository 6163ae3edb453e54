// Values that were saved without their second CRC, in a fleet that has risen since.
#include <gtest/gtest.h>

#include "base/format_mark.h"
#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class OldValues : public testing::Test {
 protected:
  using Status = protocol::ReadStatus;

  static constexpr Digest kKey{77, 7};

  // The rig reads the complement of the first CRC for the second. No check ends yet.
  void save_before_the_rise(uint32_t castagnoli = 5) {
    rig_.set_in_doubt(true);  // So no roster reaches the shard.
    set_format(Format::k12, Term{3});
    protocol::Commit commit = rig_.reserve(kKey).value();
    commit.slots.at(0).checksum = {castagnoli};
    ASSERT_EQ(std::get<protocol::WriteDone>(rig_.call(0, commit).value()).outcomes.at(0),
              protocol::WriteOutcome::kApplied);
    rig_.hold_checks(true);
    set_format(kNewestFormat, Term{4});
    ASSERT_EQ(shard_.state().lacking_second_crc(), 1);
  }

  void set_format(Format format, Term term) {
    master::Roster roster = shard_.state().roster();
    roster.newest = successor(roster.newest);
    roster.format = format;
    shard_.follow();
    shard_.apply(LogIndex{1000}, encode_marked(master::ShardCommand(roster), format), rig_.now());
    shard_.lead(term, rig_.now());
    rig_.pass(2s);
  }

  void let_holders_read() {
    rig_.hold_checks(false);
    rig_.pass(3s);
    EXPECT_EQ(shard_.state().lacking_second_crc(), 0);
  }

  Status get(size_t host) {
    const protocol::Read read{.deadline = rig_.now() + 1s, .budget_bytes = kMiB, .keys = {kKey}};
    return std::get<protocol::ReadDone>(rig_.call(host, read).value()).results.at(0).status;
  }

  Rig rig_;
  master::Shard& shard_ = static_cast<master::Shard&>(rig_.machine(shard_of(kKey, 2)));
};

TEST_F(OldValues, AreServedOnlyOnceTheirHoldersAgree) {
  save_before_the_rise();
  EXPECT_EQ(get(0), Status::kNoSource);
  EXPECT_EQ(get(1), Status::kNoSource);
  let_holders_read();
  EXPECT_EQ(*shard_.state().records().find(kKey)->value.checksum.ieee, ~5U);
  EXPECT_EQ(get(0), Status::kLocal);
  EXPECT_EQ(get(1), Status::kLocal);
}

TEST_F(OldValues, AreLostIfTheirHoldersDisagree) {
  rig_.change_old_values(1);
  save_before_the_rise();
  let_holders_read();
  EXPECT_EQ(get(0), Status::kMissing);
  EXPECT_EQ(get(1), Status::kMissing);
}

TEST_F(OldValues, MayHaveZeroForTheirSecondCrc) {
  save_before_the_rise(UINT32_MAX);
  let_holders_read();
  EXPECT_EQ(get(0), Status::kLocal);
}

}  // namespace
}  // namespace poolkv
