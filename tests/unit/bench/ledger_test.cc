#include "bench/replay/ledger.h"

#include <gtest/gtest.h>

#include "bench/common/payload.h"

namespace poolkv::bench {
namespace {

using enum Ledger::Kind;

// Values under eight bytes cannot hold their stamp, and are judged another way.
class LedgerTest : public testing::TestWithParam<uint32_t> {
 protected:
  struct Put {
    Ledger::WriteNumber number;
    Bytes value;
  };

  Put begin(Ledger::Kind kind, KeyNumber key = 0) {
    sleep_until(Clock::now() + 1us);  // So that a coarse clock orders the steps too.
    Put put{ledger_.begin_write({key, GetParam()}, kind), Bytes(GetParam())};
    fill_payload(put.value, ledger_.stamp_of(put.number));
    return put;
  }

  Bytes write(Ledger::Kind kind, Written result = Written::kDone, KeyNumber key = 0) {
    const Put put = begin(kind, key);
    ledger_.end_write(put.number, result);
    return put.value;
  }

  Verdict read(const Bytes& value) { return ledger_.judge_value(0, ledger_.begin_read(0), value); }
  Verdict miss() { return ledger_.judge_miss(0, ledger_.begin_read(0)); }

  Ledger ledger_{{.requests = {{.op = Op::kPut, .blocks = std::vector<Block>(10)}}, .keys = 2}};
};

INSTANTIATE_TEST_SUITE_P(Sizes, LedgerTest, testing::Values(3, 4096));

TEST_P(LedgerTest, OverwrittenAndDeletedValuesAreStale) {
  const Bytes old = write(kPut);
  const Ledger::Before early = ledger_.begin_read(0);
  const Bytes fresh = write(kPut);
  EXPECT_EQ(read(old), Verdict::kStale);
  EXPECT_EQ(ledger_.judge_value(0, early, old), Verdict::kRight);
  EXPECT_EQ(read(fresh), Verdict::kRight);
  write(kDelete);
  EXPECT_EQ(read(fresh), Verdict::kStale);
}

TEST_P(LedgerTest, EitherOfTwoConcurrentPutsMayWin) {
  const Put slow = begin(kPut);
  const Bytes quick = write(kPut);
  ledger_.end_write(slow.number, Written::kDone);
  EXPECT_EQ(read(slow.value), Verdict::kRight);
  EXPECT_EQ(read(quick), Verdict::kRight);
}

TEST_P(LedgerTest, AnUnknownPutMayTakeEffectLateButARefusedOneNever) {
  const Bytes unknown = write(kPut, Written::kUnknown);
  const Bytes refused = write(kPut, Written::kRefused);
  write(kDelete);
  EXPECT_EQ(read(unknown), Verdict::kRight);
  EXPECT_EQ(read(refused), Verdict::kCorrupt);
}

TEST_P(LedgerTest, APutIfAbsentMayLeaveTheOldValue) {
  const Bytes old = write(kPut);
  write(kPutIfAbsent);
  EXPECT_EQ(read(old), Verdict::kRight);
}

TEST_P(LedgerTest, AnotherKeysValueIsCorrupt) {
  write(kPut);
  EXPECT_EQ(read(write(kPut, Written::kDone, 1)), Verdict::kCorrupt);
}

TEST_P(LedgerTest, OnlyAPinnedValueCanBeLost) {
  write(kPut);
  EXPECT_EQ(miss(), Verdict::kRight);
  write(kPinnedPut);
  write(kPutIfAbsent);
  EXPECT_EQ(miss(), Verdict::kLost);
  const Put deletion = begin(kDelete);
  EXPECT_EQ(miss(), Verdict::kRight);
  ledger_.end_write(deletion.number, Written::kDone);
  EXPECT_EQ(miss(), Verdict::kRight);
}

}  // namespace
}  // namespace poolkv::bench
