// A shard's leader, with mirrors that the test plays by hand.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "unit/cores/rig.h"

namespace poolkv::master {
namespace {

using protocol::Changes;
using protocol::FeedStage;

// Owners 1 and 2 are the lineup, and have confirmed their tables. Owner 3 writes and holds.
class MirrorFeedsTest : public testing::Test, private Host {
 protected:
  static constexpr GroupId kShard{1};
  static constexpr Incarnation kFirst{1};
  static constexpr Incarnation kSecond{2};
  static constexpr Incarnation kWriter{3};
  static constexpr Digest kOld{1, 1};
  static constexpr Digest kNew{2, 2};

  // What an owner has been sent, as a mirror would apply it.
  struct Peer {
    LaneReader::Client* client = nullptr;
    Epoch epoch{};
    uint64_t revocations = 0;
    std::vector<LaneReader::Answer> heard;
    FeedStage stage{};
    protocol::FeedPosition position;
    std::map<Digest, std::optional<WriteId>> table;  // Empty for a key that is withheld.
    size_t loads = 0;

    void apply(const Changes& changes) {
      stage = changes.stage;
      if (stage == FeedStage::kBegin || stage == FeedStage::kDismissed) {
        loads += stage == FeedStage::kBegin ? 1 : 0;
        table.clear();
        position = {};
      } else if (stage == FeedStage::kWhole) {
        position = changes.position;
      }
      for (const protocol::Ended& ended : changes.ended) {
        table.erase(ended.key);
      }
      for (const Digest& key : changes.withheld) {
        table[key] = std::nullopt;
      }
      for (const protocol::Record& record : changes.listed) {
        table[record.value.key] = record.value.id;
      }
    }
  };

  MirrorFeedsTest() {
    shared_.shards[raw(kShard)] = &shard_;
    Roster roster{.version = LogIndex{1}, .newest = kWriter, .format = kNewestFormat};
    for (const Incarnation owner : {kFirst, kSecond, kWriter}) {
      // All on one machine, so that the leader enlists nobody else.
      roster.entries.push_back({owner});
      peers_[owner].client = &reader_.open({LinkId{raw(owner)}, kNewestFormat, due_});
    }
    commit(roster);
    put(kOld);
    commit(NameMirrors{{kFirst, kSecond}});
    fail_over();
    for (const Incarnation owner : {kFirst, kSecond, kWriter}) {
      begin_epoch(owner);
    }
    watch(kFirst);
    watch(kSecond);
  }

  void fail_over() {
    shard_.follow();
    shard_.lead(term_ = successor(term_), now_);
  }

  void begin_epoch(Incarnation owner, bool keeps_earlier_lease = false) {
    peers_[owner].epoch = successor(peers_[owner].epoch);
    peers_[owner].revocations = 0;
    send(owner, protocol::Renew{term_, now_, {}, keeps_earlier_lease});
  }

  // Until its table is whole, and confirmed.
  void watch(Incarnation mirror) {
    send(mirror, protocol::Watch{peers_[mirror].position});
    for (int pages = 0; pages < 1000 && peers_[mirror].stage != FeedStage::kWhole; ++pages) {
      confirm(mirror);
      pass(5ms);
    }
    confirm(mirror);
  }

  void commit(const ShardCommand& command) {
    Bytes entry;
    append_mark(kNewestFormat, entry);
    encode(command, kNewestFormat, entry);
    shard_.apply(last_ = successor(last_), entry, now_);
    run_writer();
  }
  WriteId put(const Digest& key) {
    const WriteId id{kWriter, ++sequence_};
    commit(protocol::Put{.value = {key, id}, .holders = {kWriter}});
    return id;
  }
  WriteId erase(const Digest& key) {
    const WriteId id{kWriter, ++sequence_};
    commit(protocol::Delete{id, key});
    confirm(kWriter);
    return id;
  }

  void send(Incarnation owner, const decltype(protocol::ShardRequest::body)& body) {
    const protocol::ShardRequest request{kShard, owner, peers_[owner].epoch, body};
    reader_.serve(*peers_[owner].client, {&request, 1}, kAll, now_);
    run_writer();
  }
  void confirm(Incarnation owner) { send(owner, protocol::Confirm{peers_[owner].revocations}); }
  void pass(Duration span) {
    now_ += span;
    run_writer();
  }
  // Only those owners renew and confirm meanwhile.
  void pass(Duration span, const std::vector<Incarnation>& running) {
    for (const Time end = now_ + span; now_ < end; pass(20ms)) {
      for (const Incarnation owner : running) {
        send(owner, protocol::Renew{term_, now_});
        confirm(owner);
      }
    }
  }

  void run_writer() {
    shard_.call_writer();
    while (context_.crew.writer(0).take()) {
      shard_.take_turn(now_);
    }
    reader_.collect_notices();
    for (auto& [owner, peer] : peers_) {
      receive(peer);
    }
  }

  static void receive(Peer& peer) {
    const auto take = [&](protocol::FromMaster& message) {
      const auto& body = peer.heard.emplace_back(std::get<protocol::ShardReply>(message).body);
      const auto* changes = std::get_if<Changes>(&body);
      peer.revocations += changes != nullptr || std::holds_alternative<protocol::Revoke>(body);
      if (changes != nullptr) {
        peer.apply(*changes);
      }
    };
    peer.client->queue.send_encoded({}, Urgency::kNow);
    peer.client->queue.flush(
        [&](ByteSpan batch) { EXPECT_TRUE(decode_each<protocol::FromMaster>(batch, take)); });
  }

  bool is_decided(WriteId id) {
    return std::ranges::any_of(peers_[kWriter].heard, [&](const auto& body) {
      const auto* decided = std::get_if<protocol::Decided>(&body);
      return decided != nullptr && decided->id == id;
    });
  }
  bool may_save_count_on(const Digest& key) {
    send(kWriter, protocol::Lookup{.key = key, .is_use = true});
    return *std::get<protocol::Found>(peers_[kWriter].heard.back()).is_covered;
  }

  void send(size_t /*link_thread*/, LinkId /*link*/, ByteSpan /*batch*/) override {}
  void set_masters(const std::vector<protocol::MasterInfo>& /*masters*/) override {}
  void wake_consensus_thread() override {}
  void wake_link_thread(size_t /*link_thread*/) override {}
  void wake_writer(size_t /*writer*/) override {}

  Rig rig_;  // Only for its consensus, by which any leader is sure.
  Time now_ = Rig::kStart;
  Term term_{1};
  LogIndex last_{};
  uint64_t sequence_ = 0;
  Context context_{rig_.groups(), MasterId{1}, 0, {}};
  Shared shared_{*this, MasterId{1}, context_.fleet, context_.needs_round, context_.crew};
  Shard shard_{kShard, context_};
  LaneReader reader_{shared_, 0};
  std::vector<LinkId> due_;
  std::map<Incarnation, Peer> peers_;
};

TEST_F(MirrorFeedsTest, APutAwaitsEitherMirrorAndNoTime) {
  for (const Incarnation mirror : {kFirst, kSecond}) {
    const Digest key{7, raw(mirror) + 7};
    const WriteId id = put(key);
    EXPECT_EQ(peers_[mirror].table.at(key), id);
    EXPECT_FALSE(is_decided(id) || may_save_count_on(key));
    EXPECT_TRUE(may_save_count_on(kOld));
    confirm(mirror);
    EXPECT_TRUE(is_decided(id) && may_save_count_on(key));
  }
}

TEST_F(MirrorFeedsTest, WritesOfOtherKeysHoldUpNoSave) {
  const Digest neighbour{7, 1 + kStripes};
  ASSERT_EQ(stripe_of(neighbour), stripe_of(kOld));
  put(neighbour);
  EXPECT_TRUE(may_save_count_on(kOld));
  EXPECT_FALSE(may_save_count_on(neighbour));
}

TEST_F(MirrorFeedsTest, ARepeatedPutWaitsLikeTheFirst) {
  const WriteId id = put(kNew);
  commit(protocol::Put{.value = {kNew, id}, .holders = {kWriter}});
  EXPECT_FALSE(is_decided(id));
}

// Or a holder that stops would count on one that is off the record, and take the last copy along.
TEST_F(MirrorFeedsTest, NoRenewalPassesTheNewsOfAHolder) {
  const WriteId value{kWriter, ++sequence_};
  commit(protocol::Put{.value = {kNew, value}, .holders = {kWriter, kFirst}});
  confirm(kFirst);
  peers_[kWriter].heard.clear();
  commit(protocol::Disown{.id = {kFirst, 1}, .key = kNew, .value = value});
  send(kWriter, protocol::Renew{term_, now_});

  protocol::Holders known{kWriter, kFirst};
  for (const LaneReader::Answer& answer : peers_[kWriter].heard) {
    if (const auto* saved = std::get_if<protocol::Saved>(&answer)) {
      known = saved->record.holders;
    }
  }
  EXPECT_TRUE(std::holds_alternative<protocol::Renewed>(peers_[kWriter].heard.back()));
  EXPECT_FALSE(protocol::names(known, kFirst));
}

// A new leader doubts every key that has a tombstone, while its sums grant that key's value.
TEST_F(MirrorFeedsTest, NoHolderKeepsAnOldRecordOfAKeyInDoubt) {
  const WriteId value{kWriter, ++sequence_};
  commit(protocol::Put{.value = {kOld, value}, .holders = {kWriter, kFirst}});
  pass(40ms, {kFirst, kSecond, kWriter});
  send(kWriter, protocol::Lookup{.key = kOld, .wants_grant = true});
  ASSERT_TRUE(std::get<protocol::Found>(peers_[kWriter].heard.back()).granted);
  fail_over();
  begin_epoch(kWriter);
  std::vector<LaneReader::Answer>& heard = peers_[kWriter].heard;
  const auto ask_sums = [&] {
    send(kWriter, protocol::AskHoldings{});
    return std::get<protocol::Holdings>(heard.back()).sums;
  };
  const auto granting_sums = ask_sums();

  heard.clear();
  commit(protocol::Disown{.id = {kFirst, 1}, .key = kOld, .value = value});
  send(kWriter, protocol::Renew{term_, now_});
  ASSERT_THAT(heard,
              testing::Not(testing::Contains(testing::VariantWith<protocol::Saved>(testing::_))));
  EXPECT_TRUE(std::holds_alternative<protocol::Lapsed>(heard.front()));

  begin_epoch(kWriter);
  EXPECT_NE(ask_sums(), granting_sums);
  send(kWriter, protocol::Lookup{kOld});
  EXPECT_TRUE(std::holds_alternative<protocol::Unsettled>(heard.back()));
}

TEST_F(MirrorFeedsTest, ANewValueOfAKeyInDoubtEndsNoEpoch) {
  fail_over();
  begin_epoch(kWriter);
  put(kOld);
  EXPECT_THAT(peers_[kWriter].heard,
              testing::Not(testing::Contains(testing::VariantWith<protocol::Lapsed>(testing::_))));
}

TEST_F(MirrorFeedsTest, ADeleteAwaitsBothMirrors) {
  const WriteId id = erase(kOld);
  confirm(kFirst);
  EXPECT_FALSE(is_decided(id) || peers_[kFirst].table.contains(kOld));
  confirm(kSecond);
  EXPECT_TRUE(is_decided(id));
}

TEST_F(MirrorFeedsTest, AnEvictionIsToldToItsHolderAtOnce) {
  commit(protocol::Evict{.key = kOld, .value = {kWriter, 1}, .asker = kWriter});
  EXPECT_TRUE(std::holds_alternative<protocol::Revoke>(peers_[kWriter].heard.back()));
}

TEST_F(MirrorFeedsTest, AnOverwrittenKeyIsWithheldUntilItSettles) {
  const WriteId id = put(kOld);
  confirm(kWriter);
  confirm(kFirst);
  ASSERT_TRUE(peers_[kFirst].table.contains(kOld));
  EXPECT_EQ(peers_[kFirst].table[kOld], std::nullopt);
  EXPECT_FALSE(is_decided(id));
  confirm(kSecond);
  EXPECT_EQ(peers_[kFirst].table[kOld], id);
  commit(SettleKey{kOld, id});
  EXPECT_FALSE(is_decided(id) || may_save_count_on(kOld));  // No mirror has confirmed the listing.
  confirm(kFirst);
  EXPECT_TRUE(is_decided(id) && may_save_count_on(kOld));
}

TEST_F(MirrorFeedsTest, NoFailoverHidesARewrittenValue) {
  const WriteId id = put(kOld);
  pass(40ms, {kFirst, kSecond, kWriter});
  EXPECT_FALSE(is_decided(id) || may_save_count_on(kOld));
  commit(SettleKey{kOld, id});
  EXPECT_TRUE(is_decided(id));

  fail_over();
  begin_epoch(kWriter);
  send(kWriter, protocol::Lookup{kOld});
  EXPECT_TRUE(std::holds_alternative<protocol::Found>(peers_[kWriter].heard.back()));
}

TEST_F(MirrorFeedsTest, TheSettlingOfAnEarlierValueLeavesALaterTombstone) {
  const WriteId earlier = put(kOld);
  pass(40ms, {kFirst, kSecond, kWriter});
  put(kOld);
  commit(SettleKey{kOld, earlier});

  fail_over();
  begin_epoch(kWriter);
  send(kWriter, protocol::Lookup{kOld});
  EXPECT_TRUE(std::holds_alternative<protocol::Unsettled>(peers_[kWriter].heard.back()));
}

TEST_F(MirrorFeedsTest, ADismissedMirrorIsAwaitedForItsLeaseAndNoLonger) {
  pass(600ms, {kFirst, kWriter});
  ASSERT_EQ(peers_[kSecond].stage, FeedStage::kDismissed);
  const WriteId id = erase(kOld);
  pass(300ms, {kFirst, kWriter});
  EXPECT_FALSE(is_decided(id));
  pass(200ms, {kFirst, kWriter});
  EXPECT_TRUE(is_decided(id));
}

TEST_F(MirrorFeedsTest, ALeaderThatHasStoodStillDismissesNobody) {
  put(kNew);
  pass(3s);
  pass(1s, {kFirst, kSecond, kWriter});
  EXPECT_EQ(peers_[kFirst].stage, FeedStage::kWhole);
  EXPECT_EQ(peers_[kSecond].stage, FeedStage::kWhole);
}

// The writer is the new lineup, and has no table. But readers may still ask the other two.
TEST_F(MirrorFeedsTest, APutAwaitsTheFormerLineup) {
  commit(NameMirrors{{kWriter}});
  const WriteId id = put(kNew);
  EXPECT_FALSE(is_decided(id));
  confirm(kSecond);
  EXPECT_TRUE(is_decided(id));
}

TEST_F(MirrorFeedsTest, ANewLeadersPutAwaitsAMirrorOfTheLastOne) {
  fail_over();
  begin_epoch(kWriter);
  begin_epoch(kFirst, /*keeps_earlier_lease=*/true);
  const WriteId id = put(kNew);
  EXPECT_FALSE(is_decided(id) || may_save_count_on(kOld));
  send(kFirst, protocol::Renew{term_, now_});
  EXPECT_TRUE(is_decided(id) && may_save_count_on(kOld));
}

TEST_F(MirrorFeedsTest, BothLineupsAreInSnapshots) {
  commit(NameMirrors{{kFirst}});
  const std::unique_ptr<consensus::Snapshot> snapshot = shard_.snapshot();
  run_writer();
  Shard other(kShard, context_);
  const std::unique_ptr<consensus::Restoration> restoration = other.restore();
  for (Bytes chunk; snapshot->next(chunk);) {
    ASSERT_TRUE(restoration->add(chunk));
  }
  ASSERT_TRUE(restoration->finish());
  EXPECT_EQ(other.state().lineups().present, (protocol::Lineup{last_, {kFirst}}));
  EXPECT_THAT(other.state().lineups().former, testing::ElementsAre(kFirst, kSecond));
}

TEST_F(MirrorFeedsTest, AMirrorResumesWithAKeyThatWasWithheld) {
  const WriteId id = put(kOld);
  begin_epoch(kFirst);
  confirm(kWriter);
  confirm(kSecond);
  const WriteId later = put(kNew);
  peers_[kFirst].stage = FeedStage::kResuming;
  watch(kFirst);
  EXPECT_EQ(peers_[kFirst].loads, 1);
  EXPECT_EQ(peers_[kFirst].table, (decltype(Peer::table){{kOld, id}, {kNew, later}}));
}

TEST_F(MirrorFeedsTest, AMirrorOfAnotherHistoryLoadsAfresh) {
  put(kNew);
  begin_epoch(kFirst);
  peers_[kFirst].position.seen.first.index = successor(last_);
  send(kFirst, protocol::Watch{peers_[kFirst].position});
  EXPECT_EQ(peers_[kFirst].loads, 2);
}

TEST_F(MirrorFeedsTest, ALoadHasOnePageUnderWayAndHoldsUpNothing) {
  context_.feed_sizes = {.page = 64, .ring = 16};
  put(kNew);
  begin_epoch(kFirst);
  for (uint64_t key = 10; key < 1000; ++key) {
    put({key, key});
  }
  send(kFirst, protocol::Watch{peers_[kFirst].position});
  ASSERT_EQ(peers_[kFirst].loads, 2);
  pass(90ms, {kSecond, kWriter});
  EXPECT_THAT(peers_[kFirst].table.size(), testing::AllOf(testing::Gt(0), testing::Lt(200)));

  const WriteId id = erase(kOld);
  confirm(kSecond);
  EXPECT_TRUE(is_decided(id));
  for (uint64_t key = 1000; peers_[kFirst].stage != FeedStage::kWhole; ++key) {
    ASSERT_LT(key, 2000);
    put({key, key});
    pass(20ms, {kFirst, kSecond, kWriter});
  }
  EXPECT_EQ(peers_[kFirst].table, peers_[kSecond].table);
}

TEST_F(MirrorFeedsTest, SweptRecordsEnd) {
  Roster roster = shard_.state().roster();
  roster.version = LogIndex{2};
  roster.namespaces->push_back({.cleared_at = roster.version});
  commit(roster);
  commit(Settle{last_});
  commit(Sweep{0});
  EXPECT_THAT(peers_[kFirst].table, testing::IsEmpty());
}

}  // namespace
}  // namespace poolkv::master
