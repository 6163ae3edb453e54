// One link thread and one writer, which is moved a step at a time.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv::master {

template <class Body>
auto is() {
  return testing::Truly([](const auto& body) { return std::holds_alternative<Body>(body); });
}

// The owner has a lease, and holds the key's value.
class LanesTest : public testing::Test, private Host {
 protected:
  static constexpr GroupId kShard{1};
  static constexpr Term kTerm{2};
  static constexpr Incarnation kOwner{1};
  static constexpr Digest kKey{1, 1};
  static constexpr protocol::Delete kDelete{{kOwner, 2}, kKey};

  LanesTest() {
    shared_.shards[raw(kShard)] = &shard_;
    commit(Roster{.version = LogIndex{1}, .newest = kOwner, .entries = {{kOwner}}});
    commit(protocol::Put{.value = {kKey, {kOwner, 1}}, .holders = {kOwner}});
    shard_.lead(kTerm, now_);
    renew();
    run_writer();
    heard();
  }

  void commit(const auto&... commands) {
    Bytes entry;
    append_mark(kNewestFormat, entry);
    (encode(ShardCommand(commands), kNewestFormat, entry), ...);
    last_ = successor(last_);
    shard_.apply(last_, entry, now_);
  }
  void name_the_stripe() { shard_.take_turn(now_); }
  void apply_what_is_named() { shard_.take_turn(now_); }
  void run_writer() {
    shard_.call_writer();
    while (context_.crew.writer(0).take()) {
      shard_.take_turn(now_);
    }
    reader_.collect_notices();
  }

  void send(const decltype(protocol::ShardRequest::body)& body) {
    const protocol::ShardRequest request{kShard, kOwner, Epoch{1}, body};
    reader_.serve(client_, {&request, 1}, kAll, now_);
  }
  void renew() { send(protocol::Renew{kTerm, now_}); }

  // Since the last call.
  std::vector<LaneReader::Answer> heard() {
    client_.queue.send_encoded({}, Urgency::kNow);
    std::vector<LaneReader::Answer> bodies;
    client_.queue.flush([&](ByteSpan batch) {
      EXPECT_TRUE(decode_each<protocol::FromMaster>(batch, [&](protocol::FromMaster& message) {
        bodies.push_back(std::get<protocol::ShardReply>(message).body);
      }));
    });
    return bodies;
  }

  void send(size_t /*link_thread*/, LinkId /*link*/, ByteSpan /*batch*/) override {}
  void set_masters(const std::vector<protocol::MasterInfo>& /*masters*/) override {}
  void wake_consensus_thread() override {}
  void wake_link_thread(size_t /*link_thread*/) override {}
  void wake_writer(size_t /*writer*/) override {}

  Rig rig_;  // Only for its consensus, by which any leader is sure.
  Time now_ = Rig::kStart;
  LogIndex last_{};
  Context context_{rig_.groups(), MasterId{1}, 0, {.steps_per_turn = 1}};
  Shared shared_{*this, MasterId{1}, context_.fleet, context_.needs_round, context_.crew};
  Shard shard_{kShard, context_};
  LaneReader reader_{shared_, 0};
  std::vector<LinkId> due_;
  LaneReader::Client& client_ = reader_.open({LinkId{1}, kNewestFormat, due_});
};

}  // namespace poolkv::master
