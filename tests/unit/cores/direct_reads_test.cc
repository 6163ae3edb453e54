// What an owner decides when it lends links, and what the holders do with its asks.
#include <gmock/gmock.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class DirectReads : public testing::Test {
 protected:
  using Direct = protocol::Direct;
  using Outcome = protocol::LinkOutcome;
  using Status = protocol::ReadStatus;

  static constexpr size_t kReader = 3;
  static constexpr WorkerId kCaller{1};  // The rig's own.

  // Of a new value that the reader has no copy of.
  Digest remote_key(uint32_t size = 4) {
    for (;;) {
      const Digest key{++last_key_, 7};
      rig_.commit(rig_.reserve(key, size).value());
      rig_.pass(100ms);
      if (!has_copy(kReader, key)) {
        return key;
      }
      erase(key);
    }
  }

  bool has_copy(size_t host, const Digest& key) {
    return std::ranges::any_of(rig_.owner(host).copies().by_slot(),
                               [&](const owner::Copy& copy) { return copy.value.key == key; });
  }

  bool is_anywhere(const Digest& key) {
    return has_copy(0, key) || has_copy(1, key) || has_copy(2, key);
  }

  void erase(const Digest& key) { rig_.call(0, protocol::Erase{{}, rig_.now() + 5s, {key}}); }

  protocol::Read request(std::vector<Digest> keys, Direct direct = Direct::kIfCold) const {
    return {.deadline = rig_.now() + 5s,
            .budget_bytes = Rig::kPoolBytes,
            .keys = std::move(keys),
            .direct = direct};
  }

  Status status_of(const protocol::Read& read) {
    return std::get<protocol::ReadDone>(rig_.call(kReader, read).value()).results.at(0).status;
  }

  Status read(const Digest& key, Direct direct = Direct::kIfCold) {
    return status_of(request({key}, direct));
  }

  void match(const Digest& key) {
    protocol::Read probe = request({key}, Direct::kNo);
    probe.mode = protocol::ReadMode::kProbePrefix;
    EXPECT_EQ(status_of(probe), Status::kPresent);
  }

  void give_back(Outcome outcome, WorkerId worker = kCaller) {
    protocol::Return all = untouched(rig_.loans().back());
    for (protocol::ReturnedLink& link : all.links) {
      link.outcome = outcome;
    }
    rig_.owner(kReader).on_request(worker, all, rig_.now());
    rig_.pass(1ms);
  }

  const owner::DirectCounts& counts() { return rig_.owner(kReader).direct_counts(); }

  Rig rig_{kReader + 1};
  uint64_t last_key_ = 0;
};

TEST_F(DirectReads, TakeNoRoomAndLeaveNothingForTheNextRead) {
  const Digest key = remote_key();
  const size_t pulls = rig_.pulls();

  EXPECT_EQ(read(key), Status::kLent);
  EXPECT_FALSE(has_copy(kReader, key));
  EXPECT_EQ(rig_.pulls(), pulls);

  EXPECT_EQ(read(key), Status::kFetched) << "the first read is still under way";
  EXPECT_EQ(rig_.pulls(), pulls + 1);
  EXPECT_EQ(read(key), Status::kLocal);
}

TEST_F(DirectReads, AreNotCutShortByTheBudgetForViews) {
  protocol::Read read = request({remote_key(64 * kKiB), remote_key(64 * kKiB)});
  read.budget_bytes = 64 * kKiB;
  const auto done = std::get<protocol::ReadDone>(rig_.call(kReader, read).value());
  EXPECT_EQ(done.results.at(1).status, Status::kLent);
}

TEST_F(DirectReads, AHotChainIsCachedBitByBitFromItsStart) {
  std::vector<Digest> chain(3);
  std::ranges::generate(chain, [&] { return remote_key(); });
  for (const size_t cached : {0, 1, 2, 3}) {
    status_of(request(chain));
    give_back(Outcome::kDrained);
    for (size_t index = 0; index < chain.size(); ++index) {
      EXPECT_EQ(has_copy(kReader, chain[index]), index < cached) << index << " of " << cached;
    }
  }
}

TEST_F(DirectReads, NoneTakesARecordFromALookupThatWasSentBeforeIt) {
  rig_.end_mirrors();
  const Digest key = remote_key();
  protocol::Read probe = request({key}, Direct::kNo);
  probe.mode = protocol::ReadMode::kProbe;
  rig_.set_latency(kReader, 300ms);
  rig_.owner(kReader).on_request(WorkerId{2}, probe, rig_.now());
  rig_.pass(1ms);
  erase(key);

  EXPECT_EQ(read(key), Status::kMissing);
}

TEST_F(DirectReads, ALoanEndsWithinTheTransfersLease) {
  ASSERT_EQ(read(remote_key()), Status::kLent);
  const protocol::Loan loan = rig_.loans().back();

  EXPECT_TRUE(is_in_force(loan, rig_.now(), rig_.fences(kReader)));
  EXPECT_FALSE(is_in_force(loan, loan.asked + Rig::kTransferLease, rig_.fences(kReader)));
}

TEST_F(DirectReads, ALoanLeavesAFarLinkTimeToOpenItsWindow) {
  rig_.make_spare_links_like({.round_trip = 400ms, .lease = 10s});
  ASSERT_EQ(read(remote_key(64 * kKiB)), Status::kLent);
  const protocol::Loan loan = rig_.loans().back();

  EXPECT_GT(loan.until - loan.asked, 3 * 400ms);  // For 14, 28 and 22 KiB.
}

TEST_F(DirectReads, AFenceEndsALoan) {
  ASSERT_EQ(read(remote_key()), Status::kLent);
  const protocol::Loan loan = rig_.loans().back();
  rig_.restart(1);
  rig_.pass(2 * protocol::kRenewalInterval);

  EXPECT_FALSE(is_in_force(loan, loan.asked, rig_.fences(kReader)));
}

TEST_F(DirectReads, AHolderKeepsADeletedValueUntilTheLoanEnds) {
  const Digest key = remote_key();
  ASSERT_EQ(read(key), Status::kLent);
  erase(key);
  give_back(Outcome::kDrained, WorkerId{2});  // They are not its links.

  rig_.pass(rig_.loans().back().until - rig_.now() - 1ms);
  EXPECT_TRUE(is_anywhere(key));

  rig_.pass(100ms);
  EXPECT_FALSE(is_anywhere(key));
  EXPECT_EQ(rig_.links_lent(kReader), 0);
  give_back(Outcome::kDrained);  // The worker wakes.
  EXPECT_EQ(counts().links_cut_off, 1);
  EXPECT_THAT(counts().returned_links, testing::Each(0));
}

TEST_F(DirectReads, AHolderLetsGoOnceTheLinkIsBackOrTheWorkerIsGone) {
  ASSERT_EQ(read(remote_key()), Status::kLent);
  EXPECT_EQ(rig_.pieces_kept_for_workers(), 1);
  give_back(Outcome::kDrained);
  EXPECT_EQ(rig_.pieces_kept_for_workers(), 0);

  ASSERT_EQ(read(remote_key()), Status::kLent);
  rig_.owner(kReader).on_worker_gone(kCaller, rig_.now());
  rig_.pass(1ms);
  EXPECT_EQ(rig_.pieces_kept_for_workers(), 0);
}

TEST_F(DirectReads, AHolderServesAFewHostsInARowButOnlyOneOfACrowd) {
  const Digest key = remote_key();
  ASSERT_EQ(read(key), Status::kLent);
  transfer::Route route = rig_.last_direct_ask();
  const auto is_served = [&] {
    const uint64_t before = rig_.serves();
    route.reader = Incarnation(raw(route.reader) + 100);
    rig_.ask(rig_.host_of(route.source), route);
    return rig_.serves() > before;
  };
  for (const bool has_a_place : {true, true, false}) {
    rig_.pass(5ms);
    EXPECT_EQ(is_served(), has_a_place);
    EXPECT_FALSE(is_served());
  }
  give_back(Outcome::kDrained);
  EXPECT_TRUE(is_served());
}

TEST_F(DirectReads, AHintNeedsNoMaster) {
  const Digest key = remote_key();
  match(key);
  rig_.set_latency(kReader, 1h);

  EXPECT_EQ(read(key), Status::kLent);
  EXPECT_EQ(rig_.pieces_kept_for_workers(), 1);
}

TEST_F(DirectReads, AHintIsDeclinedForAValueThatHasEndedThoughItsBytesAreThere) {
  const Digest key = remote_key();
  ASSERT_EQ(read(key), Status::kLent);
  match(key);
  erase(key);
  ASSERT_TRUE(is_anywhere(key));

  EXPECT_EQ(read(key, Direct::kAgain), Status::kLent);
  EXPECT_EQ(rig_.pieces_kept_for_workers(), 1);
  EXPECT_EQ(read(key, Direct::kAgain), Status::kMissing);
}

TEST_F(DirectReads, AHintIsDeclinedWithoutAServingLease) {
  const Digest key = remote_key();
  match(key);
  for (size_t host = 0; host < kReader; ++host) {
    rig_.set_latency(host, 1h);
  }
  rig_.pass(protocol::kServingLease);

  EXPECT_EQ(read(key), Status::kLent);
  EXPECT_EQ(counts().hinted, 1);
  EXPECT_EQ(rig_.pieces_kept_for_workers(), 0);
}

TEST_F(DirectReads, AnOwnerWithoutAServingLeaseFollowsNoHint) {
  const Digest key = remote_key();
  match(key);
  rig_.set_latency(kReader, 1h);
  rig_.pass(protocol::kServingLease);

  EXPECT_NE(read(key), Status::kLent);
  EXPECT_EQ(counts().hinted, 0);
}

TEST_F(DirectReads, WithoutALinkTheValueComesThroughThePool) {
  rig_.set_spare_links(0);
  EXPECT_EQ(read(remote_key()), Status::kFetched);
  EXPECT_EQ(counts().without_link, 1);
}

TEST_F(DirectReads, WhatTwoLoansHaveNotBroughtComesThroughAPoolWithRoom) {
  EXPECT_EQ(read(remote_key(), Direct::kOnly), Status::kFetched);
}

TEST_F(DirectReads, GrowPatientOnceManyHoldersHaveBeenSilent) {
  const Digest key = remote_key();
  const auto patience_of_a_loan = [&] {
    EXPECT_EQ(read(key, Direct::kAgain), Status::kLent);
    give_back(Outcome::kSilent);
    return rig_.loans().back().links.at(0).patience;
  };
  for (int loans = 0; loans < 16; ++loans) {
    EXPECT_LT(patience_of_a_loan(), 400ms);
  }
  EXPECT_GE(patience_of_a_loan(), 400ms);
}

TEST_F(DirectReads, NeedNoBudget) {
  protocol::Read read = request({remote_key()});
  read.budget_bytes = 0;
  EXPECT_EQ(status_of(read), Status::kLent);
}

TEST_F(DirectReads, AWorkerThatReturnsNoLinksGetsOnlySoMany) {
  const Digest key = remote_key();
  while (read(key, Direct::kAgain) == Status::kLent) {
    ASSERT_LE(rig_.links_lent(kReader), 128);
  }
  EXPECT_EQ(counts().without_link, 1);
}

class ReadsBesideAFullPool : public DirectReads {
 protected:
  ReadsBesideAFullPool() {
    constexpr uint64_t kFillers = 300;
    for (uint64_t number = 0; number <= kFillers || has_copy(kReader, key_); ++number) {
      key_ = {number, 8};
      rig_.commit(rig_.reserve(key_, Rig::kPoolBytes / (number < kFillers ? 64 : 8)).value());
      rig_.pass(100ms);
    }
    rig_.pass(1s);
    saved_before_ = saved();
  }

  size_t saved() { return rig_.owner(kReader).copies().space().count(owner::BlockState::kSaved); }

  Digest key_;
  size_t saved_before_ = 0;
};

TEST_F(ReadsBesideAFullPool, ShareAFetchOnlyAsACrowd) {
  for (const Direct direct : {Direct::kAgain, Direct::kAgain, Direct::kIfCold}) {
    EXPECT_EQ(read(key_, direct), Status::kLent);
  }
  rig_.pass(110ms);  // Or it would be hot.
  EXPECT_EQ(saved(), saved_before_);
  EXPECT_EQ(read(key_), Status::kFetched);
}

TEST_F(ReadsBesideAFullPool, WaitForALink) {
  ASSERT_EQ(read(key_, Direct::kAgain), Status::kLent);
  give_back(Outcome::kDrained);
  rig_.set_spare_links(0);
  rig_.owner(kReader).on_request(kCaller, request({key_}), rig_.now());
  rig_.pass(200ms);
  rig_.set_spare_links(1);
  rig_.pass(50ms);
  EXPECT_EQ(rig_.links_lent(kReader), 1);
  EXPECT_EQ(saved(), saved_before_);
}

TEST_F(ReadsBesideAFullPool, WaitForNoLinkWhereNoneIsEverLent) {
  rig_.set_spare_links(0);
  rig_.owner(kReader).on_request(kCaller, request({key_}), rig_.now());
  rig_.pass(1ms);
  EXPECT_EQ(counts().without_link, 1);
}

TEST_F(ReadsBesideAFullPool, DoNotWaitForALinkForEver) {
  rig_.set_spare_links(0);
  const Time began = rig_.now();
  EXPECT_EQ(read(key_, Direct::kOnly), Status::kFetched);
  EXPECT_GE(rig_.now() - began, 500ms);
  EXPECT_EQ(counts().without_link, 1);
}

TEST_F(ReadsBesideAFullPool, AreInTheEndPatientWithTheirHolder) {
  ASSERT_EQ(read(key_, Direct::kOnly), Status::kLent);
  EXPECT_GE(rig_.loans().back().links.at(0).patience, 400ms);
}

// The rig's pools are too small for values that are cut up, so the plan is given made-up ones.
class LoanPlans : public DirectReads {
 protected:
  std::vector<owner::PlannedLink> plan(const std::vector<uint32_t>& sizes, size_t most_links) {
    const auto incarnation = [&](size_t host) {
      return rig_.owner(host).report(rig_.now()).incarnation;
    };
    for (const uint32_t size : sizes) {
      items_.push_back({static_cast<uint16_t>(items_.size()),
                        {{.size = size}, {incarnation(0), incarnation(1)}}});
    }
    return owner::plan_loan(rig_.transport(kReader), rig_.owner(kReader).fleet(),
                            incarnation(kReader), 0, most_links, items_);
  }

  std::vector<owner::DirectItem> items_;
};

TEST_F(LoanPlans, CoverEachByteOnceAndEachValueFromOneHolder) {
  const std::vector<uint32_t> sizes{0, 1, 64 * kMiB, 3 * kMiB + 1, 0, 4096, 17 * kMiB - 1};
  const std::vector<owner::PlannedLink> links = plan(sizes, protocol::kMostLinksInALoan);

  std::vector<std::multimap<uint32_t, uint32_t>> stretches(sizes.size());
  std::vector<std::set<Incarnation>> holders(sizes.size());
  for (const owner::PlannedLink& link : links) {
    EXPECT_LT(link.bytes, 12 * kMiB);
    for (const protocol::LentPiece& piece : link.spare.link.pieces) {
      stretches[piece.position].emplace(piece.offset, piece.size);
      holders[piece.position].insert(link.holder);
    }
  }
  EXPECT_THAT(holders, testing::Each(testing::SizeIs(1)));
  for (size_t position = 0; position < sizes.size(); ++position) {
    uint32_t end = 0;
    for (const auto& [offset, size] : stretches[position]) {
      EXPECT_EQ(offset, std::exchange(end, offset + size));
    }
    EXPECT_EQ(end, sizes[position]);
  }
}

TEST_F(LoanPlans, UseOneLinkForASmallRead) {
  EXPECT_THAT(plan(std::vector<uint32_t>(16, 4096), 8), testing::SizeIs(1));
}

TEST_F(LoanPlans, LeaveTheEndOfALongReadForLater) {
  EXPECT_THAT(plan(std::vector<uint32_t>(3, 64 * kMiB), 1), testing::SizeIs(1));
  EXPECT_EQ(items_[1].fate, owner::DirectItem::Fate::kLent);
  EXPECT_EQ(items_[2].fate, owner::DirectItem::Fate::kLater);
}

}  // namespace
}  // namespace poolkv
