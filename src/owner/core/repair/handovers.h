#pragma once

#include "owner/core/disk/disk_tier.h"
#include "owner/core/reclaim/reclaimer.h"

namespace poolkv::owner {

// This owner's part when a value moves from disk to disk: see master::Handover. As a former holder
// it keeps its row until the shard releases it. As a new one, it says when its own row is durable.
class Handovers {
 public:
  Handovers(const Context& context, MasterLinks& links, Copies& copies, DiskTier& tier,
            LostCopyReports& lost_copy_reports, const Reclaimer& reclaimer)
      : context_(context),
        links_(links),
        copies_(copies),
        tier_(tier),
        lost_copy_reports_(lost_copy_reports),
        reclaimer_(reclaimer),
        claims_(context, links) {}

  void on_asked(GroupId shard, const protocol::AskSynced& question);
  void on_retained(GroupId shard, const protocol::Retained& retained);
  // Call it before the disk takes in the answer to a lookup.
  void on_record(GroupId shard, const protocol::Record& record);
  // The record names this owner. Call it after the copy has taken that in.
  void on_saved(GroupId shard, const protocol::Value& value);
  // The shard has said Released or Revoke, so this owner is no former holder of the value.
  void on_settled(GroupId shard, WriteId value);
  void on_cut_off(GroupId shard) { claims_.on_cut_off(shard); }
  void on_serving(GroupId shard);
  void poll();

 private:
  enum class Standing : uint8_t {
    kRetained,  // The shard has said so, and will say in the same epoch when that ends.
    kClaiming,  // What it has said may be lost, so it is being asked.
  };

  struct Former {
    Digest key;
    Standing standing{};
  };

  std::optional<protocol::RowState> state_as_holder(const protocol::AskSynced& question);
  bool may_disk_yet_work() const;
  void claim(WriteId value, Former& former);

  const Context& context_;
  MasterLinks& links_;
  Copies& copies_;
  DiskTier& tier_;
  LostCopyReports& lost_copy_reports_;
  const Reclaimer& reclaimer_;
  Claims claims_;
  // Those with a row, and those whose row may be on a disk that has not been read.
  absl::btree_map<std::pair<GroupId, WriteId>, Former> formers_;
  std::optional<Time> could_sync_at_;  // Or else when this run began.
};

}  // namespace poolkv::owner
