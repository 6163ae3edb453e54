#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "owner/space/eviction/quota_order.h"
#include "owner/space/eviction/reuse_class.h"
#include "owner/space/slot_queues.h"

namespace poolkv::owner {

// All that the policy has learnt of one value.
struct Age {
  Time used;
  protocol::ChainPosition position;
  ReuseClass reuse_class = 0;

  bool is_plausible(Time now) const {
    return used > Time{} && used <= now && reuse_class < protocol::kReuseClasses;
  }
};

// Says which saved value should go next. It is LRU within each class of values, and among the
// classes it takes the value that has used up the most of its class's retention. Without a plan
// from the root it is plain LRU. It also counts the uses from which the root makes that plan.
// Quotas come before all of this.
class EvictionPolicy {
 public:
  EvictionPolicy() { retention_seconds_.fill(1); }

  // A value has been saved here. `last_use` is of the key's previous value, if that was evicted.
  void add(SlotId slot, uint32_t size, protocol::ChainPosition position, protocol::LastUse last_use,
           Time now);
  // It was saved with the owner's predecessor.
  void resume(SlotId slot, uint32_t size, const Age& age);
  // After either, and for a pinned value too.
  void set_namespace(SlotId slot, protocol::NamespaceId space) { entries_[slot].space = space; }
  protocol::NamespaceId namespace_of(SlotId slot) const { return entries_[slot].space; }
  Age age(SlotId slot);
  void touch(SlotId slot, Time now);
  Time last_used(SlotId slot) const { return entries_[slot].used; }
  protocol::LastUse pack_last_use(SlotId slot) const;

  // Only a listed value can be a victim. One that is listed again has kept its age.
  void list(SlotId slot);
  void unlist(SlotId slot);
  // In place of `list`, for a value that can soon go. Until then no later tier has a victim.
  void keep_turn(SlotId slot);
  bool empty() const { return oldest_first_.empty(); }
  std::optional<SlotId> next_victim(Time now) const;
  std::optional<SlotId> first_listed(Time now) const;  // The same, whoever keeps a turn.
  // The share of its retention. Victims have about one, if the plan fits and the owners are even.
  double used_up(SlotId slot, Time now) const;
  // For protocol::Room. New copies should go where the fleet's first tier makes way for them.
  double victim_age(Time now) const;

  QuotaOrder& quotas() { return quotas_; }
  const QuotaOrder& quotas() const { return quotas_; }
  protocol::ReuseCounts take_counts();
  void follow(const protocol::RetentionPlan& plan, Time now);
  // How long LRU would keep a value, as last heard.
  Duration lifetime() const { return lifetime_; }

 private:
  struct Entry {
    Time used;
    Time ages_from;
    uint32_t kib = 0;
    protocol::ChainPosition position;
    ReuseClass reuse_class = 0;
    bool is_listed = false;
    bool keeps_turn = false;
    protocol::NamespaceId space{};
  };
  using Group = std::pair<protocol::NamespaceId, ReuseClass>;

  void count_reuse(Entry& entry, Duration pause);
  void restart_age(Entry& entry, Time now) const;
  uint32_t tick_at(Time time) const;

  SlotTable<Entry> entries_;
  absl::btree_map<Group, absl::btree_set<std::pair<Time, SlotId>>> oldest_first_;
  absl::btree_map<protocol::NamespaceId, size_t> turns_kept_;
  QuotaOrder quotas_;

  std::array<double, protocol::kReuseClasses> retention_seconds_{};
  Duration lifetime_ = 2s;
  // A chain that returns after this counts as new. By then the shards have forgotten some of its
  // keys, and blocks in two classes would leave gaps in it.
  Duration longest_pause_ = Duration::max();
  Duration clock_offset_{};  // From this owner's clock to the root's.

  absl::btree_map<ReuseClass, uint32_t> entered_kib_;
  absl::btree_map<std::pair<ReuseClass, uint8_t>, uint32_t> reused_kib_;
};

}  // namespace poolkv::owner
