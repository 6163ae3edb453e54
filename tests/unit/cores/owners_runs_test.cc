// How an owner groups its puts and evictions into runs.
#include <gmock/gmock.h>

#include "base/overloaded.h"
#include "newest_format.h"
#include "owner/core/metadata/eviction_batch.h"
#include "owner/core/metadata/shard_writes.h"
#include "protocol/runs.h"

namespace poolkv::owner {
namespace {

using protocol::WriteOutcome;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Owner 1, in a fleet whose two shards have one leader.
class OwnersRuns : public testing::Test {
 protected:
  static constexpr Incarnation kSelf{1};
  static constexpr GroupId kShard{1};
  static constexpr GroupId kOtherShard{2};
  static constexpr LinkId kLeader{1};

  OwnersRuns() { link_up(kNewestFormat); }

  void link_up(Format format) {
    constexpr protocol::FleetId kFleet{7};
    links_.on_link_up(kLeader, {"m", "address"}, format);
    links_.on_check_in_reply(kLeader,
                             {kFleet, true, kFleet, LogIndex{1}, {{.address = "address"}}});
    std::ignore = links_.fleet_selector().choose(state_.now);
    for (const GroupId shard : {kShard, kOtherShard}) {
      links_.on_leading(kLeader, {shard, Term{2}});
      links_.on_renewed(shard, {state_.now});
    }
  }

  static Digest key_in(GroupId shard) { return first_digest_of(shard, 2); }

  void put(protocol::Put put = {.holders = {kSelf}}, GroupId shard = kShard) {
    const WriteId id = writes_.begin(key_in(shard));
    put.value = {key_in(shard), id};
    writes_.submit(put.value.key, id, put,
                   [=, this](WriteOutcome outcome) { outcomes_[id.sequence] = outcome; });
  }

  void put_many(size_t count) {
    for (; count > 0; --count) {
      put();
    }
  }

  void evict(uint64_t sequence, GroupId shard = kShard, bool spares_others = false) {
    evictions_.add({.key = key_in(shard),
                    .value = {kSelf, sequence},
                    .asker = kSelf,
                    .spares_others = spares_others});
  }

  // Each message as its kind and its sequences.
  std::vector<std::string> sent() {
    evictions_.send();
    writes_.flush();
    links_.send(kShard, protocol::Hurry{});
    state_.now += 1ms;
    links_.flush();
    return std::exchange(sent_, {});
  }

  void hear(const protocol::ToMaster& message) {
    const auto note = [&](std::string kind, const protocol::RunIds& ids) {
      ids.for_each([&](WriteId id) { kind += " " + std::to_string(id.sequence); });
      sent_.push_back(kind);
    };
    const Overloaded spell{
        [&](const protocol::Put& put) {
          note("put", {put.value.id, 1});
        },
        [&](const protocol::PutRun& run) {
          note("puts", run.ids);
          floor_ = run.floor;
        },
        [&](const protocol::Abort& abort) {
          note("abort", {abort.id, 1});
        },
        [&](const protocol::Evict& evict) {
          note("evict", {evict.value, 1});
        },
        [&](const protocol::EvictRun& run) { note("evicts", run.ids); },
        [](const auto&) {},
    };
    if (const auto* request = std::get_if<protocol::ShardRequest>(&message)) {
      std::visit(spell, request->body);
    }
  }

  void hear_batch(LinkId link, ByteSpan batch) {
    EXPECT_TRUE(decode_each<protocol::ToMaster>(batch, links_.format_of(link),
                                                std::bind_front(&OwnersRuns::hear, this)));
  }

  LocalState state_{
      .now = Time{1s}, .self = kSelf, .settings = {.shards = 2}, .format = kNewestFormat};
  MasterLinks links_{state_,
                     FleetSelector({"address"}),
                     {.transmit = std::bind_front(&OwnersRuns::hear_batch, this),
                      .show_lease = [](auto...) {},
                      .cut_off = [this](GroupId shard) { writes_.on_cut_off(shard); },
                      .serving = [this](GroupId shard) { writes_.on_serving(shard); }}};
  ShardWrites writes_{state_, links_};
  EvictionBatch evictions_{state_, links_};
  std::vector<std::string> sent_;
  uint64_t floor_ = 0;
  std::map<uint64_t, WriteOutcome> outcomes_;
};

TEST_F(OwnersRuns, HaveOneShardAndOneSetOfHoldersAndNoPin) {
  put();
  put({.holders = {kSelf}}, kOtherShard);
  put();
  put({.holders = {kSelf, Incarnation{2}}});
  put({.holders = {kSelf}, .pin = true});
  put_many(2);
  EXPECT_THAT(sent(), ElementsAre("puts 1 3", "put 4", "put 5", "puts 6 7", "put 2"));
}

TEST_F(OwnersRuns, LeaveOutAPutThatIsWithdrawnInTime) {
  put_many(3);
  EXPECT_TRUE(writes_.withdraw(key_in(kShard), {kSelf, 2}));
  EXPECT_THAT(sent(), ElementsAre("puts 1 3"));
}

TEST_F(OwnersRuns, AreSentAgainWithoutTheBlocksThatAreDecidedOrGivenUp) {
  put_many(6);
  EXPECT_THAT(sent(), ElementsAre("puts 1 2 3 4 5 6"));
  writes_.on_decided(kShard, {{kSelf, 1}, WriteOutcome::kApplied});
  writes_.on_decided(kShard, {{kSelf, 3}, WriteOutcome::kKeyTaken});
  EXPECT_FALSE(writes_.withdraw(key_in(kShard), {kSelf, 5}));
  EXPECT_THAT(outcomes_,
              ElementsAre(Pair(1, WriteOutcome::kApplied), Pair(3, WriteOutcome::kKeyTaken)));
  EXPECT_THAT(sent(), IsEmpty());

  links_.on_link_down(kLeader);
  link_up(kNewestFormat);
  EXPECT_THAT(sent(), ElementsAre("puts 2 4", "abort 5", "put 6"));
  EXPECT_EQ(floor_, 2);
}

TEST_F(OwnersRuns, HaveAFloorBelowAPutThatIsStillBeingCopied) {
  writes_.begin(key_in(kShard));
  put_many(2);
  EXPECT_THAT(sent(), ElementsAre("puts 2 3"));
  EXPECT_EQ(floor_, 1);
}

TEST_F(OwnersRuns, FillTheWindowAndGoOnAsTheyAreDecided) {
  constexpr size_t kRuns = 20;
  put_many(kRuns * protocol::kMostBlocksInRun);
  const size_t first = sent().size();
  EXPECT_GT(first, 1);
  EXPECT_LT(first, kRuns);
  for (uint64_t sequence = 1; sequence <= first * protocol::kMostBlocksInRun; ++sequence) {
    writes_.on_decided(kShard, {{kSelf, sequence}, WriteOutcome::kApplied});
  }
  EXPECT_EQ(first + sent().size(), kRuns);
}

TEST_F(OwnersRuns, EvictJustTheVictimsThatWereChosen) {
  for (const uint64_t sequence : {9, 8, 200, 5}) {
    evict(sequence);
  }
  evict(7, kOtherShard);
  evict(10, kShard, /*spares_others=*/true);
  EXPECT_THAT(sent(), ElementsAre("evicts 5 8 9", "evict 10", "evict 200", "evict 7"));
}

}  // namespace
}  // namespace poolkv::owner
