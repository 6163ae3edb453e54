#include <gmock/gmock.h>

#include "base/names.h"
#include "owner/core/read/holder_counts.h"
#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class Routing : public testing::Test {
 protected:
  using Status = protocol::ReadStatus;

  static constexpr size_t kReader = 2;
  static constexpr uint32_t kBlock = 64 * kKiB;
  static constexpr Digest kNeverSaved{3, 3};

  // Blocks that the reader does not hold.
  std::vector<Digest> save_elsewhere(size_t count) {
    std::vector<Digest> keys;
    while (keys.size() < count) {
      const Digest key{++saved_ * 0x9e3779b97f4a7c15, saved_};
      rig_.call(0, rig_.reserve(key, kBlock).value());
      if (counts(locate({key})).contains(std::to_string(kReader))) {
        erase(key);
      } else {
        keys.push_back(key);
      }
    }
    return keys;
  }

  void erase(const Digest& key) { rig_.call(0, protocol::Erase{{}, rig_.now() + 5s, {key}}); }

  protocol::PrefixLocated locate(std::vector<Digest> keys, Duration timeout = 5s) {
    const protocol::LocatePrefix read{{}, rig_.now() + timeout, std::move(keys)};
    return std::get<protocol::PrefixLocated>(rig_.call(kReader, read).value());
  }

  static std::map<std::string, size_t> counts(const protocol::PrefixLocated& located) {
    std::map<std::string, size_t> by_name;
    for (const auto& [owner, blocks] : located.holders) {
      by_name[owner] = blocks;
    }
    return by_name;
  }

  void send(std::vector<Digest> keys, Digest after = {}, WorkerId worker = WorkerId{9}) {
    rig_.owner(kReader).on_request(
        worker, protocol::Prefetch{rig_.now() + 2s, std::move(keys), after}, rig_.now());
  }

  void prefetch(std::vector<Digest> keys, Digest after = {}) {
    send(std::move(keys), after);
    rig_.pass(100ms);
  }

  Status get(const Digest& key) {
    const protocol::Read read{.deadline = rig_.now() + 5s, .budget_bytes = kMiB, .keys = {key}};
    return std::get<protocol::ReadDone>(rig_.call(kReader, read).value()).results.at(0).status;
  }

  uint64_t blocks_fetched() { return rig_.owner(kReader).prefetches().fetched_bytes() / kBlock; }
  uint64_t blocks_held() { return rig_.owner(kReader).prefetches().held_bytes() / kBlock; }

  Rig rig_{4};
  uint64_t saved_ = 0;
};

TEST_F(Routing, LocateCountsEachCopyUpToTheFirstGap) {
  const std::vector<Digest> keys = save_elsewhere(3);
  const protocol::PrefixLocated located = locate({keys[0], keys[1], kNeverSaved, keys[2]});
  EXPECT_EQ(located.length, 2);
  EXPECT_EQ(located.end, Status::kMissing);
  std::map<std::string, size_t> by_name = counts(located);
  EXPECT_EQ(by_name["0"], 2);
  EXPECT_EQ(by_name["1"] + by_name["3"], 2);
  EXPECT_EQ(locate(keys).end, Status::kPresent);
}

TEST(HolderCounts, LeaveOutSilentOwnersAndStopBeforeAMailboxIsFull) {
  protocol::Member member{.identity = {.name = std::string(kMaxNameLength, 'o')}};
  const auto find = [&](Incarnation owner) {
    member.state = raw(owner) == 1 ? protocol::OwnerState::kSilent : protocol::OwnerState::kLive;
    return &member;
  };
  std::vector<protocol::Holders> prefix(protocol::kMaxBatchKeys);
  for (uint32_t block = 0; block < prefix.size(); ++block) {
    prefix[block] = {Incarnation{1}, Incarnation{block + 2}};
  }
  const protocol::PrefixLocated located =
      owner::count_holders(find, prefix, protocol::ReadStatus::kPresent);
  EXPECT_EQ(located.end, protocol::ReadStatus::kNextRound);
  EXPECT_GT(located.length, 300);
  EXPECT_EQ(located.holders.size(), located.length);
  EXPECT_LT(encode(protocol::WorkerReply(located), kNewestFormat).size(), 23 * kKiB);
}

TEST_F(Routing, LocateTellsASilentMasterFromAGap) {
  const std::vector<Digest> keys = save_elsewhere(1);
  rig_.set_latency(kReader, 1h);
  EXPECT_EQ(locate(keys, 200ms).end, Status::kNoQuorum);
}

TEST_F(Routing, EachTakesOneRoundForAChain) {
  constexpr Duration kRound = 100ms;
  const std::vector<Digest> keys = save_elsewhere(8);
  rig_.set_latency(kReader, kRound);
  const Time began = rig_.now();
  EXPECT_EQ(locate(keys).length, keys.size());
  EXPECT_EQ(rig_.now() - began, kRound);
  send(keys);
  rig_.pass(0s);
  rig_.pass(kRound);
  EXPECT_EQ(blocks_fetched(), keys.size());
}

TEST_F(Routing, APrefetchEndsAtAGapAndCountsAsNoRead) {
  const std::vector<Digest> keys = save_elsewhere(3);
  prefetch({keys[0], kNeverSaved, keys[1]});
  prefetch({keys[2]}, keys[1]);
  const protocol::OwnerReport report = rig_.owner(kReader).report(rig_.now());
  EXPECT_EQ(report.local_hits + report.remote_hits + report.misses, 0);
  EXPECT_EQ(get(keys[0]), Status::kLocal);
  EXPECT_EQ(get(keys[1]), Status::kFetched);
  EXPECT_EQ(get(keys[2]), Status::kFetched);
}

TEST_F(Routing, APrefetchedBlockIsHeldUntilItIsReadEndsOrIsLate) {
  const std::vector<Digest> keys = save_elsewhere(3);
  prefetch(keys);
  EXPECT_EQ(blocks_held(), 3);
  get(keys[0]);
  rig_.pass(100ms);
  EXPECT_EQ(blocks_held(), 2);
  erase(keys[1]);
  EXPECT_EQ(get(keys[1]), Status::kMissing);
  rig_.pass(100ms);
  EXPECT_EQ(blocks_held(), 1);
  rig_.pass(2s);
  EXPECT_EQ(blocks_held(), 0);
}

TEST_F(Routing, WorkersThatPrefetchOneChainShareItsFetches) {
  const std::vector<Digest> keys = save_elsewhere(4);
  const uint64_t pulls = rig_.pulls();
  for (uint32_t worker = 2; worker < 26; ++worker) {
    send(keys, {}, WorkerId{worker});
  }
  rig_.pass(1500ms);
  EXPECT_EQ(rig_.pulls() - pulls, keys.size());
  EXPECT_EQ(blocks_held(), keys.size());
}

TEST_F(Routing, AllPrefetchesTogetherHoldNoMoreThanOneWorkerMay) {
  const std::vector<Digest> keys = save_elsewhere(30);
  for (uint32_t worker = 0; worker < keys.size(); ++worker) {
    send({keys[worker]}, {}, WorkerId{worker + 2});
  }
  rig_.pass(1800ms);
  EXPECT_EQ(blocks_held(), protocol::worker_budget(Rig::kPoolBytes) / kBlock);
  EXPECT_EQ(blocks_fetched(), blocks_held());
}

TEST_F(Routing, APrefetchThatHasNoRoomAsksNoMaster) {
  prefetch(save_elsewhere(21));
  const auto lookups = [&] { return rig_.owner(kReader).links().traffic().call_frames; };
  const uint64_t before = lookups();
  prefetch({kNeverSaved});
  EXPECT_EQ(lookups(), before);
}

TEST_F(Routing, AChainThatHasStoodInLineForHalfItsTimeIsDropped) {
  rig_.end_mirrors();
  const std::vector<Digest> keys = save_elsewhere(1);
  rig_.set_latency(kReader, 200ms);
  for (int ahead = 0; ahead < 6; ++ahead) {
    send({kNeverSaved});
  }
  send(keys);
  rig_.pass(2s);
  EXPECT_EQ(blocks_fetched(), 0);
}

TEST_F(Routing, PrefetchedBlocksGiveWayToAWriteThatLacksRoom) {
  prefetch(save_elsewhere(21));
  ASSERT_EQ(blocks_held(), 21);
  const std::vector<uint32_t> sizes(18, kBlock);
  for (const WorkerId worker : {WorkerId{2}, WorkerId{3}}) {
    rig_.owner(kReader).on_request(worker, protocol::Reserve{{}, rig_.now() + 1s, sizes},
                                   rig_.now());
  }
  const auto reply = rig_.call(kReader, protocol::Reserve{{}, rig_.now() + 1s, sizes});
  EXPECT_THAT(std::get<protocol::Reserved>(reply.value()).reservations,
              testing::Each(testing::Field(&protocol::Reservation::outcome,
                                           protocol::WriteOutcome::kApplied)));
  EXPECT_EQ(blocks_held(), 0);
}

TEST_F(Routing, APrefetchThatGetsNoAnswerHoldsUpNoneBeyondItsDeadline) {
  const std::vector<Digest> keys = save_elsewhere(2);
  rig_.set_latency(kReader, 1h);
  send({keys[0]});
  rig_.pass(2100ms);
  rig_.set_latency(kReader, 0s);
  rig_.pass(2s);
  prefetch({keys[1]});
  EXPECT_EQ(blocks_fetched(), 1);
  EXPECT_EQ(get(keys[1]), Status::kLocal);
}

}  // namespace
}  // namespace poolkv
