#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "owner/core/masters/master_links.h"

namespace poolkv::owner {

// The claims of an heir or a former holder on their way through the shards, in batches. Each is
// sent again in every epoch until it is answered. It knows nothing of where the copies lie.
//
// Only a window of them is under way, so the masters' own pace sets that of all heirs together.
class Claims {
 public:
  Claims(const LocalState& state, MasterLinks& links) : state_(state), links_(links) {}

  void add(const protocol::Claim& claim, bool is_urgent);
  void hurry(const Digest& key);  // If its claim is yet to be sent.
  // The shard has said Saved, Retained, Released or Revoke. True if that answers a claim.
  bool on_answer(GroupId id, WriteId value);
  void on_cut_off(GroupId id);
  void poll();

  // How many wait for the window, and not for a leader.
  size_t backlog() const;

 private:
  struct Shard {
    std::deque<protocol::Claim> queued;
    absl::btree_map<WriteId, Digest> sent;
  };

  void send(GroupId id, Shard& shard, size_t count);

  const LocalState& state_;
  MasterLinks& links_;
  absl::btree_map<GroupId, Shard> shards_;
  std::deque<GroupId> turns_;  // Each shard that has any queued, once.
};

}  // namespace poolkv::owner
