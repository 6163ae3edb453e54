// How copies move between a pool and its disk, and what a bad disk may cost.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class DiskTier : public testing::Test {
 protected:
  using DiskState = protocol::DiskState;
  using Outcome = protocol::WriteOutcome;
  using Status = protocol::ReadStatus;

  static constexpr GroupId kShard{1};
  static constexpr uint32_t kSize = 32 * kKiB;
  static constexpr uint64_t kInAPool = Rig::kPoolBytes / kSize;
  static constexpr uint64_t kOnADisk = 4 * kInAPool;

  // Of two owners, each holds every value.
  explicit DiskTier(size_t owners = 2, bool has_keepers = false, uint64_t on_a_disk = kOnADisk)
      : rig_(owners, 2s, has_keepers, on_a_disk * kSize) {}

  static Digest key(uint64_t number) { return {number, number}; }  // All of one shard.

  Outcome put(uint64_t number, bool pin = false, bool if_absent = false) {
    protocol::Commit request = rig_.reserve(key(number), kSize).value();
    request.pin = pin;
    request.if_absent = if_absent;
    const auto done = std::get<protocol::WriteDone>(rig_.call(0, request).value());
    rig_.pass(10ms);
    return done.outcomes.at(0);
  }

  void put_more(uint64_t count) {
    for (; count > 0; --count) {
      ASSERT_EQ(put(++last_), Outcome::kApplied);
    }
    rig_.pass(300ms);
  }

  protocol::Read request(uint64_t number) const {
    return {.deadline = rig_.now() + 9s, .budget_bytes = kMiB, .keys = {key(number)}};
  }

  Status ask(size_t host, const protocol::Read& read) {
    return std::get<protocol::ReadDone>(rig_.call(host, read).value()).results.at(0).status;
  }

  bool has(uint64_t number, size_t host = 0) { return is_leased(ask(host, request(number))); }

  uint64_t count_readable() {
    uint64_t count = 0;
    for (uint64_t number = 1; number <= last_; ++number) {
      count += has(number) ? 1 : 0;
    }
    return count;
  }

  void start_erase(uint64_t number) {
    rig_.request(protocol::Erase{{}, rig_.now() + 5s, {key(number)}});
    rig_.pass(50ms);
  }

  void use(const std::string& name) {
    rig_.owner(0).on_worker_gone(WorkerId{1}, rig_.now());
    rig_.call(0, protocol::OpenNamespace{{}, rig_.now() + 5s, name});
  }

  void use_with_quota(const std::string& name, uint64_t values) {
    use(name);
    protocol::Order order{protocol::Action::kSetQuotas, name};
    order.quota_change = protocol::QuotaChange{.sets_quota = true, .quota = values * kSize};
    rig_.give(order);
  }

  void fail_over() {
    rig_.machine(kShard).follow();
    rig_.machine(kShard).lead(Term{3}, rig_.now());
  }

  // Whether the second owner sends the value to a reader that has only a hint of it.
  bool follows_hint(const protocol::Value& value) {
    const uint64_t before = rig_.serves();
    rig_.ask(1, {.source = report(1).incarnation,
                 .key = value.key,
                 .value = value.id,
                 .size = value.size,
                 .reader = report(0).incarnation,
                 .delivery = transfer::Delivery::kHinted});
    rig_.pass(0s);
    return rig_.serves() > before;
  }

  protocol::Value value_of(uint64_t number) { return rig_.drive(0).row_of(key(number))->value; }
  bool is_in_memory(WriteId value, size_t host = 0) {
    return rig_.owner(host).copies().is_saved_in_memory(value);
  }
  protocol::OwnerReport report(size_t host = 0) { return rig_.owner(host).report(rig_.now()); }

  Rig rig_;
  uint64_t last_ = 0;
};

TEST_F(DiskTier, ValuesLeaveMemoryWithoutACommitAndComeBackWhenRead) {
  put_more(3 * kInAPool);
  const WriteId first = value_of(1).id;
  EXPECT_FALSE(is_in_memory(first));
  const uint64_t pulls = rig_.pulls();

  EXPECT_EQ(ask(0, request(1)), Status::kFetched);
  EXPECT_TRUE(is_in_memory(first));
  EXPECT_EQ(ask(0, request(1)), Status::kLocal);
  EXPECT_EQ(report().disk->hits, 1);

  EXPECT_EQ(count_readable(), last_);
  EXPECT_EQ(rig_.pulls(), pulls);
  EXPECT_EQ(report().evictions + report().disowned_copies, 0);
  EXPECT_EQ(report().disk->written_bytes / kSize, last_) << "each is written once";
}

TEST_F(DiskTier, AFullDiskEvictsWhatWasUsedLeastLately) {
  put_more(3 * kInAPool);
  ASSERT_TRUE(has(1, /*host=*/1));
  put_more(2 * kInAPool);

  EXPECT_TRUE(has(1));
  EXPECT_EQ(ask(0, request(2)), Status::kMissing);
  EXPECT_GT(count_readable(), kOnADisk * 9 / 10);
  EXPECT_EQ(report().disowned_copies, 0) << "no record has outlived its copy";
}

class ALargeValueOnAFullDisk : public DiskTier {
 protected:
  static constexpr uint64_t kLarge = 30;  // In small values.

  // Every other value is read first, so that the pages which LRU frees are far apart.
  void put_small_ones(bool with_pins) {
    while (++last_ < kOnADisk - kOnADisk / 32) {
      ASSERT_EQ(put(last_, with_pins && last_ % 15 == 0), Outcome::kApplied);
    }
    for (const uint64_t first : {1, 2}) {
      for (uint64_t number = first; number < last_; number += 2) {
        ASSERT_TRUE(has(number, 0) && has(number, 1));
        rig_.pass(10ms);
      }
    }
  }

  void put_large_one(bool pin) {
    protocol::Commit request = rig_.reserve(key(last_), kLarge * kSize).value();
    request.pin = pin;
    ASSERT_TRUE(rig_.call(0, request));
    rig_.pass(2s);
  }

  void put_among_small_ones(bool with_pins) {
    put_small_ones(with_pins);
    put_large_one(/*pin=*/false);
  }

  size_t rows_of(uint64_t number) {
    return std::ranges::count(rig_.drive(0).rows(), key(number),
                              [](const owner::DiskRow& row) { return row.value.key; });
  }

  std::vector<owner::DiskRow> rows_of_pins() {
    std::vector<owner::DiskRow> pins = rig_.drive(0).rows();
    std::erase_if(pins, [](const owner::DiskRow& row) { return !row.is_pinned; });
    return pins;
  }

  bool are_in_place(const std::vector<owner::DiskRow>& rows) {
    return std::ranges::all_of(rows, [&](const owner::DiskRow& old) {
      const owner::DiskRow* now = rig_.drive(0).row_of(old.value.key);
      return now != nullptr && now->id == old.id && now->runs == old.runs &&
             rows_of(old.value.key.high) == 1;
    });
  }
};

TEST_F(ALargeValueOnAFullDisk, EvictsLittleMoreThanItsSize) {
  put_among_small_ones(/*with_pins=*/false);
  EXPECT_TRUE(rig_.drive(0).row_of(key(last_)));
  EXPECT_GT(count_readable(), last_ - 4 * kLarge);
}

TEST_F(ALargeValueOnAFullDisk, IsWrittenBetweenPinsThatStayInPlace) {
  put_small_ones(/*with_pins=*/true);
  const std::vector<owner::DiskRow> pins = rows_of_pins();
  rig_.drive(0).set_holding_syncs(true);
  for (const bool pin : {false, true}) {
    put_large_one(pin);
    ASSERT_EQ(rows_of(last_), 1);
    EXPECT_FALSE(rig_.drive(0).row_of(key(last_))->tails.empty());
    ++last_;
  }
  EXPECT_GT(count_readable(), last_ - 4 * kLarge);
  rig_.owner(0).leave();
  rig_.pass(2s);
  EXPECT_TRUE(are_in_place(pins));
}

TEST_F(ALargeValueOnAFullDisk, OutlastsAPowerCutWithEveryPin) {
  put_small_ones(/*with_pins=*/true);
  put_large_one(/*pin=*/true);
  rig_.drive(1).set_hanging(true);
  rig_.restart(1);
  rig_.restart(0);
  rig_.pass(5s);
  for (uint64_t pin = 15; pin < last_; pin += 15) {
    EXPECT_TRUE(has(pin));
  }
  EXPECT_TRUE(has(last_));
}

TEST_F(ALargeValueOnAFullDisk, IsWrittenThoughItsFirstWriteFails) {
  put_small_ones(/*with_pins=*/true);
  rig_.drive(0).set_full(true);
  put_large_one(/*pin=*/true);
  rig_.drive(0).set_full(false);
  rig_.pass(3s);
  EXPECT_EQ(rows_of(last_), 1);
}

TEST_F(DiskTier, AnEvictionThatAFailoverHasLostIsAskedForAgain) {
  put_more(kOnADisk);
  const owner::DiskCopies& disk = rig_.owner(0).copies().disk();
  ASSERT_TRUE(rig_.reserve(key(++last_), kSize));
  ASSERT_FALSE(disk.evicting().empty());
  const size_t saved = disk.count(owner::DiskStage::kSaved);
  fail_over();
  rig_.pass(2s);
  EXPECT_TRUE(disk.evicting().empty());
  EXPECT_EQ(disk.count(owner::DiskStage::kSaved), saved);
}

TEST_F(DiskTier, TheRowsOfValuesThatHaveEndedAreCleared) {
  put_more(2 * kInAPool);
  start_erase(1);
  EXPECT_EQ(rig_.drive(1).row_of(key(1)), nullptr);

  rig_.drive(1).set_hanging(true);
  put_more(1);
  start_erase(last_);
  rig_.drive(1).set_hanging(false);
  rig_.pass(50ms);
  EXPECT_EQ(rig_.drive(1).row_of(key(last_)), nullptr) << "it ended while it was being written";

  rig_.call(0, protocol::Clear{{}, rig_.now() + 5s});
  EXPECT_EQ(count_readable(), 0);
  rig_.pass(1s);
  EXPECT_TRUE(rig_.drive(1).rows().empty());
}

TEST_F(DiskTier, AHintOfAnOverwrittenValueIsDeclined) {
  put_more(2 * kInAPool);
  EXPECT_TRUE(follows_hint(value_of(2)));
  const protocol::Value old = value_of(1);
  ASSERT_EQ(put(1), Outcome::kApplied);
  EXPECT_FALSE(follows_hint(old));
}

TEST_F(DiskTier, AHintOfAClearedValueIsDeclinedBeforeItsRowIsSwept) {
  put_more(2 * kInAPool);
  const protocol::Value old = value_of(1);
  rig_.request(protocol::Clear{{}, rig_.now() + 5s});
  while (!rig_.owner(1).copies().has_cleared()) {
    rig_.pass(1ms);
  }
  ASSERT_NE(rig_.drive(1).row_of(old.key), nullptr);
  EXPECT_FALSE(follows_hint(old));
}

TEST_F(DiskTier, AHintOfAValueWhoseEndWasMissedIsDeclined) {
  put_more(2 * kInAPool);
  const protocol::Value old = value_of(1);
  rig_.set_latency(1, 1h);
  fail_over();
  rig_.pass(50ms);
  start_erase(1);
  rig_.set_latency(1, 0s);
  rig_.pass(0s);
  ASSERT_TRUE(rig_.owner(1).links().can_ask(kShard));
  ASSERT_NE(rig_.drive(1).row_of(old.key), nullptr);
  EXPECT_FALSE(follows_hint(old));

  rig_.pass(1s);
  EXPECT_EQ(rig_.drive(1).row_of(old.key), nullptr);
  EXPECT_TRUE(follows_hint(value_of(2)));
  EXPECT_EQ(rig_.owner(1).links().traffic().requests[owner::MasterTraffic::kAudit], 1)
      << "the sums bear out all the others";
}

TEST_F(DiskTier, AHintIsDeclinedIfItsValueEndsDuringTheLoad) {
  put_more(2 * kInAPool);
  const auto is_served_after = [&](uint64_t number, const protocol::WorkerRequest& meanwhile) {
    rig_.drive(1).set_hanging(true);
    EXPECT_FALSE(follows_hint(value_of(number)));
    EXPECT_EQ(rig_.drive(1).operations_on_pool(), 1);
    rig_.call(0, meanwhile);
    const uint64_t before = rig_.serves();
    rig_.drive(1).set_hanging(false);
    rig_.pass(0s);
    return rig_.serves() > before || has(number, /*host=*/1);
  };
  EXPECT_TRUE(is_served_after(1, protocol::Erase{{}, rig_.now() + 5s, {key(9)}}));
  EXPECT_FALSE(is_served_after(2, protocol::Erase{{}, rig_.now() + 5s, {key(2)}}));
  EXPECT_FALSE(is_served_after(3, protocol::Clear{{}, rig_.now() + 5s}));
}

TEST_F(DiskTier, AHolderThatHasDisownedAValueAndFetchedItHearsOfItsEnd) {
  put_more(2 * kInAPool);
  rig_.drive(1).damage(value_of(1).id);
  ASSERT_TRUE(has(1, /*host=*/1));
  ASSERT_EQ(report(1).disowned_copies, 1);
  rig_.call(0, protocol::Erase{{}, rig_.now() + 5s, {key(1)}});
  EXPECT_EQ(ask(1, request(1)), Status::kMissing);
}

TEST_F(DiskTier, WrongBytesAreNeverServedAndTheCopyIsRepaired) {
  put_more(2 * kInAPool);
  rig_.drive(0).damage(value_of(1).id);
  const uint64_t pulls = rig_.pulls();

  EXPECT_TRUE(has(1));
  EXPECT_EQ(rig_.pulls(), pulls + 1) << "from the other holder";
  EXPECT_EQ(report().disk->state, DiskState::kFailing);
  EXPECT_EQ(report().disowned_copies, 1);
  rig_.pass(5s);
  EXPECT_NE(rig_.drive(0).row_of(key(1)), nullptr);
}

TEST_F(DiskTier, TheScrubFindsABadCopyThatNobodyReads) {
  put_more(2 * kInAPool);
  const WriteId first = value_of(1).id;
  rig_.drive(0).damage(first);
  rig_.pass(40s);
  rig_.drive(1).damage(first);
  EXPECT_TRUE(has(1, /*host=*/1));
}

TEST_F(DiskTier, ABadCopyInOneTierIsNotDisownedWhileTheOtherIsGood) {
  put_more(1);
  const protocol::Value value = value_of(1);
  rig_.fail_checks(0, 1);
  rig_.request(protocol::Damaged{rig_.owner(0).copies().peek(value.id)->slot});
  rig_.pass(0s);
  ASSERT_FALSE(is_in_memory(value.id));
  EXPECT_TRUE(has(1));

  rig_.drive(0).damage(value.id);
  rig_.pass(20s);
  EXPECT_EQ(report().damaged_copies, 1) << "the memory is not blamed for the disk";
  EXPECT_EQ(report().disk->errors, 1);
  EXPECT_NE(rig_.drive(0).row_of(key(1)), nullptr) << "it is written again";
  EXPECT_EQ(report().disowned_copies, 0);
}

TEST_F(DiskTier, ASaveCountsOnACopyOnlyOnceItHasBeenRead) {
  put_more(2 * kInAPool);
  EXPECT_EQ(put(1, false, /*if_absent=*/true), Outcome::kAlreadyThere);

  const WriteId bad = value_of(2).id;
  rig_.drive(0).damage(bad);
  rig_.drive(1).damage(bad);
  EXPECT_EQ(put(2, false, /*if_absent=*/true), Outcome::kApplied);
}

TEST_F(DiskTier, PinsAreKeptInBothTiers) {
  rig_.drive(0).set_failing(true);
  ASSERT_EQ(put(++last_, /*pin=*/true), Outcome::kApplied);
  rig_.drive(0).set_failing(false);
  rig_.pass(2s);
  put_more(2 * kInAPool);
  ASSERT_EQ(put(2, /*pin=*/true, /*if_absent=*/true), Outcome::kAlreadyThere);
  put_more(2 * kOnADisk);

  for (const uint64_t number : {1, 2}) {
    ASSERT_NE(rig_.drive(0).row_of(key(number)), nullptr);
    EXPECT_TRUE(is_in_memory(value_of(number).id));
  }
}

TEST_F(DiskTier, TheScrubReadsSmallBlocksAtHalfItsRateOrMore) {
  put_more(2 * kInAPool);
  rig_.owner(0).set_scrub_rate(kMiB);
  const uint64_t before = report().disk->read_bytes;
  rig_.pass(40s);  // A lap of 8 MiB, and the rests around it.
  EXPECT_GE(report().disk->read_bytes - before, last_ * kSize);
}

TEST_F(DiskTier, AValueThatIsPinnedOnTheDiskIsInMemoryAtOnce) {
  put_more(3 * kInAPool);
  rig_.pass(60s);
  for (uint64_t number = 1; number <= 8; ++number) {
    protocol::Commit request = rig_.reserve(key(number), kSize).value();
    request.pin = request.if_absent = true;
    ASSERT_TRUE(rig_.call(0, request));
    EXPECT_TRUE(is_in_memory(value_of(number).id, 0) && is_in_memory(value_of(number).id, 1));
  }
}

TEST_F(DiskTier, TheScrubGoesOnWhileLoadsStandInLine) {
  put_more(2 * kInAPool);
  const protocol::Value last = value_of(last_);
  for (uint32_t slot = 0; slot < 2 * kInAPool; ++slot) {
    rig_.leases(1).insert(SlotId{slot});  // So that loads wait for room.
  }
  const auto ask_for_many = [&] {
    for (uint64_t number = 1; number < kInAPool; ++number) {
      follows_hint(value_of(number));
    }
  };
  ask_for_many();
  rig_.drive(1).damage(last.id);
  for (const Time end = rig_.now() + 60s; rig_.now() < end && report(1).disk->errors == 0;) {
    ask_for_many();
    rig_.pass(200ms);
  }
  EXPECT_EQ(report(1).disk->errors, 1);
}

TEST_F(DiskTier, NoPutWaitsForADiskThatHangs) {
  rig_.drive(0).set_hanging(true);
  rig_.drive(1).set_hanging(true);
  const Time began = rig_.now();
  put_more(3 * kInAPool);

  EXPECT_EQ(rig_.now() - began, last_ * 10ms + 300ms) << "only the test's own pauses";
  EXPECT_EQ(report().disk->state, DiskState::kStalled);
  EXPECT_GT(count_readable(), kInAPool / 2);
  EXPECT_EQ(report().disowned_copies, 0) << "the others were evicted";
}

TEST_F(DiskTier, AnOverdueLoadLetsGoOfThePoolAndTurnsToAnotherHolder) {
  put_more(2 * kInAPool);
  rig_.drive(0).set_hanging(true);
  EXPECT_TRUE(has(1));
  EXPECT_EQ(rig_.drive(0).operations_on_pool(), 0);

  rig_.drive(0).set_hanging(false);
  rig_.pass(50ms);
  EXPECT_EQ(report().disk->state, DiskState::kWorking);
  EXPECT_EQ(report().disowned_copies, 0);
}

TEST_F(DiskTier, DisksThatHangForLongGiveWayOnlyToSaves) {
  put_more(2 * kInAPool);
  rig_.drive(0).set_hanging(true);
  rig_.drive(1).set_hanging(true);
  put_more(1);
  rig_.pass(6s);

  EXPECT_EQ(put(1, false, /*if_absent=*/true), Outcome::kApplied);
  EXPECT_EQ(ask(0, request(2)), Status::kNoSource);
  rig_.drive(0).set_hanging(false);
  rig_.pass(50ms);
  EXPECT_TRUE(has(2));
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(DiskTier, ErrorsOfEveryDiskEndNoCopy) {
  put_more(2 * kInAPool);
  rig_.drive(0).set_failing(true);
  rig_.drive(1).set_failing(true);
  EXPECT_EQ(ask(0, request(2)), Status::kNoSource);
  rig_.pass(30s);

  rig_.drive(0).set_failing(false);
  rig_.drive(1).set_failing(false);
  EXPECT_EQ(count_readable(), last_);
  EXPECT_EQ(report().disowned_copies, 0);
}

TEST_F(DiskTier, ACopyOnABadSectorIsWrittenAgainFromAnotherHolder) {
  put_more(2 * kInAPool);
  const uint64_t written = report().disk->written_bytes;
  rig_.drive(0).spoil_sector(rig_.drive(0).row_of(key(1))->value.id);
  rig_.pass(30s);
  EXPECT_TRUE(has(1));
  rig_.pass(1s);

  EXPECT_EQ(report().disk->written_bytes, written + kSize);
  EXPECT_EQ(report().disowned_copies, 0);
}

TEST_F(DiskTier, AValueOnBadSectorsIsAwaitedUntilASaveReplacesIt) {
  put_more(2 * kInAPool);
  rig_.drive(0).spoil_sector(value_of(1).id);
  rig_.drive(1).spoil_sector(value_of(1).id);
  rig_.pass(30s);
  EXPECT_EQ(ask(0, request(1)), Status::kNoSource);
  EXPECT_EQ(count_readable(), last_ - 1);

  EXPECT_TRUE(put(1, /*pin=*/false, /*if_absent=*/true) == Outcome::kApplied ||
              put(1, /*pin=*/false, /*if_absent=*/true) == Outcome::kApplied);
  EXPECT_TRUE(has(1));
}

TEST_F(DiskTier, CopiesOnADiskThatHangsDoNotCount) {
  put_more(2 * kInAPool);
  rig_.drive(0).set_hanging(true);
  put_more(1);
  rig_.pass(7s);
  const auto short_values = [&] {
    uint64_t count = 0;
    for (const auto& shard : rig_.master().status(rig_.now()).shards) {
      count += shard.under_replicated;
    }
    return count;
  };
  EXPECT_GE(short_values(), kInAPool);

  rig_.drive(0).set_hanging(false);
  rig_.pass(2s);
  EXPECT_EQ(short_values(), 0);
}

TEST_F(DiskTier, OneDiskThatFailsEndsNoValueAndDrawsNoRepairs) {
  rig_.drive(0).set_holding_writes(true);
  put_more(1);
  rig_.pass(3s);
  put_more(2 * kInAPool);
  const uint64_t pulls = rig_.pulls();
  rig_.pass(5s);

  EXPECT_EQ(rig_.pulls(), pulls);
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(DiskTier, DisksThatAreAllFullKeepWhatTheyHaveAndLeaveNothingShort) {
  put_more(kInAPool / 2);
  rig_.drive(0).set_full(true);
  rig_.drive(1).set_full(true);
  put_more(kInAPool / 2);
  ASSERT_TRUE(rig_.reserve(key(0), Rig::kPoolBytes / 8));  // So the first owner evicts sooner.
  put_more(kInAPool);
  rig_.pass(1s);

  for (const protocol::ShardStatus& shard : rig_.master().status(rig_.now()).shards) {
    EXPECT_EQ(shard.under_replicated, 0);
  }
  for (uint64_t number = 1; number <= kInAPool / 2; ++number) {
    EXPECT_TRUE(has(number));
  }
}

class KeptPoolAndDisk : public DiskTier {
 protected:
  KeptPoolAndDisk() : DiskTier(2, /*has_keepers=*/true) {}
};

TEST_F(KeptPoolAndDisk, ANewDiskBehindAKeptPoolGetsAllOfIt) {
  put_more(kInAPool * 3 / 4);
  rig_.drive(1) = MemoryDrive(kOnADisk * kSize);
  rig_.restart(1, {});
  rig_.owner(1).set_disk_write_limit(kKiB);  // It is a repair.
  rig_.pass(5s);
  EXPECT_EQ(rig_.drive(1).rows().size(), last_ + 1) << "the rig has put one too";
}

TEST_F(DiskTier, ASaveThatJoinsALoadHasTheCopyReadAgain) {
  put_more(2 * kInAPool);
  const protocol::Value value = rig_.drive(0).row_of(key(1))->value;
  const Incarnation asker = rig_.owner(1).report(rig_.now()).incarnation;
  const Bytes note = encode_marked(
      protocol::PeerNote{protocol::Verify{{}, value.key, value.id, asker}}, kNewestFormat);
  rig_.owner(0).set_scrub_rate(0);
  rig_.pass(5s);
  rig_.fail_checks(0, 1);
  rig_.owner(0).on_note(asker, note, rig_.now());
  rig_.owner(0).on_note(asker, note, rig_.now());
  rig_.pass(50ms);
  EXPECT_EQ(report().damaged_copies, 1);
}

TEST_F(DiskTier, ADiskThatIsOnlyBehindWithItsWritesGivesNothingUp) {
  put_more(2 * kInAPool);
  rig_.drive(0).set_holding_writes(true);
  rig_.drive(1).set_holding_writes(true);
  put_more(1);
  rig_.pass(20s);

  EXPECT_EQ(report().disk->state, DiskState::kStalled);
  EXPECT_TRUE(has(1));
  EXPECT_GT(report().disk->hits, 0);
  EXPECT_EQ(report().disowned_copies, 0);
}

TEST_F(DiskTier, ThePagesOfAnOverdueWriteStayTakenUntilItEnds) {
  const owner::DiskCopies& disk = rig_.owner(0).copies().disk();
  const uint32_t before = disk.free_pages();
  rig_.drive(0).set_hanging(true);
  put_more(1);
  rig_.pass(3s);
  start_erase(last_);  // Or it would be written again.
  EXPECT_EQ(disk.free_pages(), before - owner::disk_pages_for(kSize));

  rig_.drive(0).set_hanging(false);
  rig_.pass(50ms);
  EXPECT_EQ(disk.free_pages(), before);
}

TEST_F(DiskTier, UnderAWriteLimitTheHoldersWriteTheSameValues) {
  constexpr uint64_t kLimit = 2 * kSize;
  rig_.owner(0).set_disk_write_limit(kLimit);
  rig_.owner(1).set_disk_write_limit(kLimit);
  const Time began = rig_.now();
  put_more(kOnADisk);

  const protocol::DiskReport disk = *report().disk;
  EXPECT_LE(disk.written_bytes, kLimit * in_seconds(rig_.now() - began + owner::kDiskWriteBurst));
  EXPECT_EQ((disk.written_bytes + disk.skipped_bytes) / kSize, last_);
  const auto is_on_both = [&](const owner::DiskRow& row) {
    return rig_.drive(1).row_of(row.value.key) != nullptr;
  };
  EXPECT_GT(std::ranges::count_if(rig_.drive(0).rows(), is_on_both), disk.copies * 9 / 10);

  ASSERT_TRUE(has(last_));
  rig_.pass(300ms);
  EXPECT_NE(rig_.drive(1).row_of(key(last_)), nullptr) << "what is read again comes first";
}

TEST_F(DiskTier, NewValuesAreWrittenInTurnWithRepairedOnes) {
  put_more(3 * kInAPool);
  rig_.drive(0) = MemoryDrive(kOnADisk * kSize);
  rig_.drive(0).set_time_between_writes(100ms);
  rig_.restart(0);
  for (const Time end = rig_.now() + 20s; report().disk->copies == 0 && rig_.now() < end;) {
    rig_.pass(100ms);
  }
  const uint64_t handed_back = report().evictions;
  for (int count = 0; count < 10; ++count) {
    put_more(1);
  }
  rig_.pass(20s);
  EXPECT_EQ(report().evictions, handed_back);
  EXPECT_EQ(report().disk->copies, last_ + 1) << "with the rig's own value";
}

TEST_F(DiskTier, AValueIsChargedOnceWhereverItLies) {
  const owner::DiskCharge& charge = rig_.owner(0).copies().disk_charge();
  const uint64_t before = charge.total();
  const auto charged = [&] { return (charge.total() - before) / owner::disk_pages_for(kSize); };
  put_more(2 * kInAPool);
  EXPECT_EQ(charged(), last_);
  EXPECT_EQ(count_readable(), last_);
  rig_.owner(0).set_disk_write_limit(1);
  put_more(kInAPool / 2);
  EXPECT_GT(report().disk->skipped_bytes, 0);
  EXPECT_EQ(charged(), last_);
  start_erase(1);
  start_erase(last_);
  EXPECT_EQ(charged(), last_ - 2);
}

TEST_F(DiskTier, AFullDiskKeepsRoomForWhatItsLimitSkips) {
  put_more(kOnADisk);
  rig_.owner(0).set_disk_write_limit(1);
  rig_.owner(1).set_disk_write_limit(1);
  put_more(kInAPool / 2);
  EXPECT_GE(rig_.owner(0).copies().disk().free_pages() * owner::kDiskPageBytes,
            kInAPool / 2 * kSize);
}

class ADiskSmallerThanItsPool : public DiskTier {
 protected:
  static constexpr uint64_t kFit = kInAPool / 2;

  ADiskSmallerThanItsPool() : DiskTier(2, /*has_keepers=*/false, kFit) {}
};

TEST_F(ADiskSmallerThanItsPool, RefusesPinsThatItCouldNotWrite) {
  while (const std::optional<protocol::Commit> slot = rig_.reserve(key(++last_), kSize)) {
    protocol::Commit pin = *slot;
    pin.pin = true;
    rig_.call(0, pin);
    ASSERT_LE(last_, kFit);
  }
  rig_.pass(1s);
  EXPECT_GE(report().disk->copies, kFit - 1);
  EXPECT_EQ(count_readable(), last_ - 1);
}

TEST_F(ADiskSmallerThanItsPool, BoundsNothingOnceItHasFailed) {
  rig_.drive(0).set_full(true);
  rig_.drive(1).set_full(true);
  put_more(kFit * 3 / 2);
  EXPECT_EQ(count_readable(), last_);
}

class AnUnwrittenFlood : public ADiskSmallerThanItsPool {
 protected:
  static constexpr uint64_t kCalm = 8;

  // Of the values that a calm tenant has put before. Only the flood's first value gets a row.
  uint64_t count_spared(uint64_t calm_quota, uint32_t last_size) {
    use_with_quota("calm", calm_quota);
    put_more(kCalm);
    use_with_quota("flood", 1);
    rig_.owner(0).set_disk_write_limit(1);
    rig_.owner(1).set_disk_write_limit(1);
    put_more(kFit - kCalm - 4);
    rig_.pass(1s);
    for (int count = 0; count < 8; ++count) {
      rig_.call(0, rig_.reserve(key(++last_), last_size).value());
      rig_.pass(300ms);
    }
    last_ = kCalm;
    return count_readable();
  }
};

TEST_F(AnUnwrittenFlood, GoesFirstWhileItsOnlyRowIsBeingEvicted) {
  EXPECT_EQ(count_spared(2 * kCalm, 8 * kSize), kCalm);
}

TEST_F(AnUnwrittenFlood, GoesBeforeOlderRowsThatAreLessFarOverTheirQuota) {
  EXPECT_EQ(count_spared(kCalm - 1, kSize), kCalm);
}

class DiskTierWithAQuota : public DiskTier {
 protected:
  static constexpr uint64_t kQuota = kInAPool / 2;

  // Its values then take three times the pool, since the disk has room for them.
  void SetUp() override {
    use_with_quota("tenant", kQuota);
    put_more(3 * kInAPool);
  }
};

TEST_F(DiskTierWithAQuota, WhatIsOnlyOnTheDiskCostsANamespaceNoMemory) {
  const WriteId recent = value_of(last_ - kQuota / 2).id;
  use("other");
  put_more(kInAPool * 7 / 8);
  EXPECT_TRUE(is_in_memory(recent));
}

TEST_F(DiskTierWithAQuota, AFloodLeavesANamespaceItsQuotaAndLittleMore) {
  const uint64_t tenants = last_;
  use("other");
  put_more(2 * kOnADisk);
  last_ = tenants;
  EXPECT_NEAR(count_readable(), kQuota, kQuota / 8.0);
}

TEST_F(DiskTierWithAQuota, LargeValuesEvictNoneWithinItThatLieInTheirWay) {
  for (; last_ > 0; --last_) {
    start_erase(last_);
  }
  uint64_t others = kOnADisk;
  while (others < 2 * kOnADisk) {
    use("tenant");
    rig_.call(0, rig_.reserve(key(++last_)).value());
    use("other");
    for (int gap = 0; gap < 2; ++gap) {
      put(++others);
    }
  }
  for (int count = 0; count < 8; ++count) {
    rig_.call(0, rig_.reserve(key(++others), 16 * kSize).value());
    rig_.pass(300ms);
  }
  for (uint64_t number = 1; number <= last_; ++number) {
    ASSERT_NE(rig_.drive(0).row_of(key(number)), nullptr) << number;
  }
}

class DiskTierOfThree : public DiskTier {
 protected:
  DiskTierOfThree() : DiskTier(3) {}
};

TEST_F(DiskTierOfThree, AnOwnerThatComesBackEmptyIsRepairedFromDisksAndNothingIsEvicted) {
  put_more(3 * kInAPool);
  rig_.drive(1) = MemoryDrive(kOnADisk * kSize);
  rig_.restart(1);
  rig_.pass(20s);

  uint64_t copies = 0;
  for (const size_t host : {0, 1, 2}) {
    copies += report(host).disk->copies;
    EXPECT_EQ(report(host).disk->hits, 0);
  }
  EXPECT_EQ(copies, 2 * (last_ + 1)) << "with the rig's own value";
  EXPECT_EQ(count_readable(), last_);
}

}  // namespace
}  // namespace poolkv
