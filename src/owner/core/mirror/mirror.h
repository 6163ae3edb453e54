#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>

#include "base/spinning_mutex.h"
#include "owner/core/mirror/mirror_table.h"
#include "owner/core/peers/reader_cap.h"
#include "protocol/mirror_feed.h"
#include "protocol/mirror_question.h"
#include "protocol/recent_touches.h"
#include "protocol/shard.h"

namespace poolkv::owner {

// What an owner knows of the fleet's members.
struct KnownHolders {
  Incarnation newest{};  // Any up to this one that is not listed is fenced.
  absl::flat_hash_map<Incarnation, bool> is_present;
};

// The tables of the shards that this owner mirrors, and the answers from them. A FeedFollower keeps
// it current.
//
// Thread-safe, with a lock of its own, so that no question waits for the core's. No call holds that
// lock for longer than one question takes, or one Changes to a whole table.
class Mirror {
 public:
  struct Totals {
    uint64_t shards = 0;  // Those that it answers for.
    uint64_t records = 0;
    uint64_t bytes = 0;
    uint64_t questions = 0;  // Since the start.
  };

  // `now` must be from after the question came.
  protocol::MirrorAnswer answer(const protocol::AskMirror& ask, Time now);
  // The same as it travels. Empty unless it is a question in its sender's own name.
  Bytes answer(Incarnation sender, ByteSpan question, Time now);
  Totals totals(Time now) const;

  // Once. Until then it abstains.
  void start(Incarnation self, uint16_t shards);
  void set_holders(KnownHolders holders);
  // The table is whole, and the holders include every fence that holds, until this time.
  void answer_until(GroupId shard, Time deadline);
  void apply(GroupId shard, const protocol::Changes& changes);
  void begin(GroupId shard, std::span<const protocol::NamespaceGeneration> generations);
  // It abstains until the next `answer_until`.
  MirrorTable exchange_table(GroupId shard, MirrorTable table);
  // The reads that it has answered, by shard, and whether there are any.
  std::map<GroupId, std::vector<protocol::Use>> take_uses();
  bool has_uses() const { return waiting_uses_ > 0; }

 private:
  struct Shard {
    MirrorTable table;
    protocol::Generations generations;
    LogIndex lineup{};
    Time deadline;
    protocol::RecentTouches touches;
  };

  // The keys of a chain mostly have the same holders, which are then judged once.
  struct JudgedHolders {
    protocol::Holders named{};
    protocol::Holders shown{};
    bool is_any_away = false;
    bool are_all_away = true;
  };

  GroupId shard_of(const Digest& key) const;
  protocol::Vote judge(const protocol::AskMirror& ask, const Digest& key, Time now);
  JudgedHolders judge(const protocol::Holders& holders) const;

  mutable SpinningMutex mutex_;
  Incarnation self_{};
  std::vector<Shard> shards_;  // By id.
  KnownHolders holders_;
  JudgedHolders last_judged_;
  ReaderCap pool_readers_;
  std::map<GroupId, std::vector<protocol::Use>> uses_;
  std::atomic<size_t> waiting_uses_ = 0;
  uint64_t questions_ = 0;
};

}  // namespace poolkv::owner
