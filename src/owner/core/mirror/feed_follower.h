#pragma once

#include "owner/core/masters/master_links.h"
#include "owner/core/mirror/mirror.h"

namespace poolkv::owner {

// Follows the feeds of the shards that have enlisted this owner, and decides for how long its
// Mirror may answer for each. It hears of leases and epochs from MasterLinks by itself.
class FeedFollower : private MasterLinks::LeaseObserver {
 public:
  FeedFollower(const LocalState& state, MasterLinks& links, Mirror& mirror);

  // These are for replies of the current epoch.
  void on_enlisted(GroupId shard);
  void on_changes(GroupId shard, const protocol::Changes& changes);
  // Before that revocation is confirmed.
  void on_cleared(GroupId shard, const protocol::Cleared& cleared);

  // With each version of the roster. Without `holders`, they are as they were.
  void on_roster(LogIndex version, std::optional<KnownHolders> holders);

  // Before each flush of MasterLinks.
  void poll();
  // Every few tens of milliseconds. It drops tables while they take more than `allowance` bytes,
  // and for some minutes declines all but those that it has kept.
  void step(uint64_t allowance = UINT64_MAX);

 private:
  enum class Stage : uint8_t {
    kNone,     // It has no table, and ignores all but the beginning of one.
    kLoading,  // The table has never been whole.
    kEarlier,  // It was whole in an earlier epoch.
    kWhole,
  };

  struct Shard {
    Stage stage = Stage::kNone;
    MirrorTable loading;  // The Mirror gets it once it is whole, so no page holds up a question.
    protocol::FeedPosition position;
    bool is_enlisted = false;  // In this epoch.
    bool owes_confirmation = false;
    Time deadline;  // Of this epoch's lease.
    LogIndex roster{};
    Time informed_until;  // Of the latest lease whose roster this owner knows.
    // Of the lease under which the table was whole, while its successor is told that it is kept.
    std::optional<Time> earlier_deadline;
  };

  void on_new_epoch(GroupId id, bool has_later_term) override;
  void on_renewed(GroupId id, Time deadline, LogIndex roster) override;
  bool keeps_earlier_lease(GroupId id) const override;
  bool declines_table(GroupId id) const override;

  Shard& at(GroupId id);
  void apply(GroupId id, const protocol::Changes& changes);
  void report_uses();
  void keep_within(uint64_t allowance);
  uint64_t bytes() const;
  void drop(GroupId id);
  void show(GroupId id);
  void leave_earlier_lease(GroupId id);

  const LocalState& state_;
  MasterLinks& links_;
  Mirror& mirror_;
  LogIndex roster_{};
  std::vector<Shard> shards_;  // By id.
  std::vector<GroupId> owing_;
  std::vector<MirrorTable> dropped_;
  Time lacks_memory_until_;
};

}  // namespace poolkv::owner
