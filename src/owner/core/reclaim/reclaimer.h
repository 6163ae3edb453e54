#pragma once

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
            Scrubber& scrubber, const std::vector<Hold>& kept);

  void on_wanted(const Digest& key);
  // Call it after the copy has taken in the shard's Saved, Released or Revoke.
  void on_answer(GroupId shard, WriteId value);
  void on_cut_off(GroupId shard) { claims_.on_cut_off(shard); }
  void poll();

  size_t unreclaimed() const { return unchecked_ + checking_ + blocked_.size() + claimed_.size(); }
  // Whether the masters need await its predecessors no longer.
  bool is_over() const;

 private:
  // To a stopping owner each counts as a value's last copy.
  struct Kept {
    Hold copy;
    Offer offer;
    bool is_urgent = false;
  };

  void begin();
  void check_some();
  void check(Kept kept);
  void claim(Kept kept);

  Context& context_;
  const Fleet& fleet_;
  Copies& copies_;
  Scrubber& scrubber_;
  Claims claims_;

  bool has_begun_ = false;
  std::vector<Kept> line_;  // The last is next. Those that were wanted have left gaps.
  size_t unchecked_ = 0;
  absl::flat_hash_map<Digest, size_t> places_;  // In the line.
  std::vector<Digest> wanted_;
  size_t checking_ = 0;
  std::vector<Kept> blocked_;  // By an undecided write of the same value.
  absl::flat_hash_map<WriteId, Kept> claimed_;
};

}  // namespace poolkv::owner
