#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <set>

#include "owner/core/masters/master_links.h"

namespace poolkv::owner {

// Writes on their way through the shards' logs. Each is sent again in every epoch until it is
// decided, and the shard applies it once. Puts that wait together are sent in runs, if they can be.
class ShardWrites {
 public:
  using Write = std::variant<protocol::Put, protocol::Delete, protocol::Adopt, protocol::Disown,
                             protocol::Pin, protocol::Abort>;
  using Done = std::function<void(protocol::WriteOutcome)>;

  ShardWrites(const LocalState& state, MasterLinks& links) : state_(state), links_(links) {}

  // An id for a write of this key. It must be submitted or withdrawn.
  WriteId begin(const Digest& key);
  // `id` comes from `begin`, or is the other owner's write that an Abort is about. `done` is never
  // called at once. A put waits for the next `flush`, so that its neighbours can join it.
  void submit(const Digest& key, WriteId id, const Write& write, Done done);
  // Call it before each flush of the links.
  void flush();
  // True if the write was never sent, and so never will happen. Otherwise it goes on to a decision,
  // which from the next epoch on is asked to go against it.
  [[nodiscard]] bool withdraw(const Digest& key, WriteId id);
  // Whether a new write should be refused: its leader is shedding them, or too many wait here.
  bool is_overloaded(const Digest& key);

  // Whether this owner has a lease on the key's shard, and a link to its leader.
  bool can_send(const Digest& key) const { return links_.can_ask(state_.shard_of(key)); }
  // Whether it lacks those, or the leader has been silent for longer than load explains.
  bool is_failing_over(const Digest& key) const;
  // Whether it has had no lease for longer than a change of leader explains.
  bool is_long_cut_off(const Digest& key) const;
  bool lacks_quorum() const { return links_.lacks_quorum(); }

  void on_decided(GroupId id, const protocol::Decided& decided);
  void on_cut_off(GroupId id);
  void on_serving(GroupId id);

 private:
  struct Entry {
    Digest key;
    std::optional<Write> write;
    Done done;
    Time submitted;
    bool ever_sent = false;
    uint8_t window_share = 0;  // Zero unless it is in flight.
    bool predates_reset = false;
  };

  struct Shard {
    std::map<WriteId, Entry> undecided;
    std::set<WriteId> queued;
    size_t window_used = 0;
    bool awaits_flush = false;
    Time serving_since;
    protocol::Generation generation{};
  };

  bool is_shed(GroupId id) const;
  void abort_if_reset(GroupId id);
  void send_at_flush(GroupId id);
  void send_queued(GroupId id);
  static const Write& take_queued(Shard& shard, uint8_t window_share);
  uint64_t floor_of(const Shard& shard) const;

  const LocalState& state_;
  MasterLinks& links_;
  absl::node_hash_map<GroupId, Shard> shards_;
  std::vector<GroupId> to_flush_;
  uint64_t last_sequence_ = 0;
};

}  // namespace poolkv::owner
