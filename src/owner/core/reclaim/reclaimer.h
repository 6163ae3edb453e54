#pragma once

#include "owner/core/copies/kept_line.h"
#include "owner/core/integrity/scrubber.h"
#include "owner/core/peers/fleet.h"
#include "owner/core/reclaim/claims.h"

namespace poolkv::owner {

// Takes back the copies that a predecessor has left in the pool: first those that are being read,
// then the pinned ones. Nothing can find a copy until it has been checked, it is served only under
// a new grant, and it stays only if its record comes to name this owner.
class Reclaimer {
 public:
  Reclaimer(Context& context, MasterLinks& links, const Fleet& fleet, Copies& copies,
            Scrubber& scrubber, KeptLine line);

  void on_wanted(const Digest& key);
  // Call it after the copy has taken in the shard's Saved, Released or Revoke.
  void on_answer(GroupId shard, WriteId value);
  void on_cut_off(GroupId shard) { claims_.on_cut_off(shard); }
  void poll();

  size_t unreclaimed() const {
    return line_.size() + checking_ + blocked_.size() + claimed_.size();
  }
  // Whether the masters need await its predecessors no longer.
  bool is_over() const;

 private:
  void begin();
  void check_some();
  void check(KeptCopy kept);
  void claim(KeptCopy kept);

  Context& context_;
  const Fleet& fleet_;
  Copies& copies_;
  Scrubber& scrubber_;
  Claims claims_;

  bool has_begun_ = false;
  KeptLine line_;
  std::vector<Digest> wanted_;
  size_t checking_ = 0;
  std::vector<KeptCopy> blocked_;  // By an undecided write of the same value.
  absl::flat_hash_map<WriteId, KeptCopy> claimed_;
};

}  // namespace poolkv::owner
