#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "base/ticker.h"
#include "master/core/lanes/lane.h"
#include "master/core/shard_state/record_table.h"
#include "master/core/shared.h"

namespace poolkv::master {

// One link thread's end of its lanes. It answers lookups and renewals itself wherever that is safe,
// and leaves all else to the shards' writers.
class LaneReader {
 public:
  using Answer = decltype(protocol::ShardReply::body);

  // What it knows of one link.
  struct Client {
    LinkQueue queue;
    std::vector<Session> sessions;  // By shard.
    bool has_overrun = false;       // A request was dropped, so the link must be closed: see Tab.
  };

  LaneReader(Shared& shared, size_t thread) : shared_(shared), thread_(thread) {}

  Client& open(const LinkQueue& queue);  // It lasts until it is closed.
  void close(LinkId link) { clients_.erase(link); }

  // Whether so many owners are speaking that the next frame is never far off.
  bool is_crowded() const { return is_crowded_; }
  void set_crowded(bool is_crowded);

  // A few at a time, so that they wait for memory together.
  void serve(Client& client, std::span<const protocol::ShardRequest> requests,
             Percent admitted_saves, Time now);
  void probe(Client& client, const protocol::ProbeChain& chain, bool is_admitted, Time now);
  void ask_voter(Client& client, const protocol::QuorumLookup& lookup, bool is_admitted, Time now);
  void refuse(Client& client, const protocol::ShardRequest& request);

  // Sees to it that the writers take what has been left for them.
  void hand_over(Time now);
  // When to call that again.
  Time next_hand_over() const { return left_.empty() ? Time::max() : hand_overs_.next(); }
  // Puts all notices into their links' queues.
  void collect_notices();

  uint64_t refused_reads() const { return refused_reads_; }  // For any thread.

 private:
  // A lane that this thread has locked.
  struct Visit {
    GroupId id{};
    Shard* shard = nullptr;
    Lane* lane = nullptr;
  };

  struct Target {
    GroupId shard{};
    const Digest* key = nullptr;  // If it is to be read.
  };

  template <class T>
  using Few = absl::InlinedVector<T, RecordTable::kPrefetchKeys>;

  Few<Visit> prepare(const Few<Target>& targets, Time now);
  Few<Visit> visit_all(const Few<Target>& targets, Time now);
  Visit visit(GroupId id, Time now);
  void end_visits();
  void deliver_mail();
  void deliver(GroupId id, Notices& notices);
  protocol::Vote probe_one(const Visit& visit, Client& client, Incarnation asker,
                           const Digest& key);
  void serve_one(const Visit& visit, Client& client, const protocol::ShardRequest& request,
                 Percent admitted_saves);
  static Session* open_session(const Visit& visit, Client& client);
  static Session* live_session(const Visit& visit, Client& client);
  static std::optional<Answer> look_up(const Visit& visit, Incarnation asker,
                                       const protocol::Lookup& lookup);
  bool renew(const Visit& visit, Client& client, const protocol::ShardRequest& request,
             Percent admitted_saves) const;
  void note_left(GroupId id, bool is_awaited);

  Shared& shared_;
  const size_t thread_;
  absl::flat_hash_map<LinkId, std::unique_ptr<Client>> clients_;
  std::vector<Visit> visits_;
  std::vector<GroupId> left_;     // Shards whose writers are yet to be told of errands,
  std::vector<GroupId> awaited_;  // and those of them whose answers a read waits for.
  std::vector<GroupId> asked_;    // Those with questions for their voters.
  std::bitset<protocol::kMaxShards + 1> is_left_;
  bool is_crowded_ = false;
  // A crowded thread calls the writers only this often, so that each turn finds a good deal.
  Ticker hand_overs_{4ms};
  std::atomic<uint64_t> refused_reads_ = 0;

  // These are empty between calls, and kept for their memory.
  std::vector<GroupId> rung_;
  Notices collected_;
  Notices mail_;
};

}  // namespace poolkv::master
