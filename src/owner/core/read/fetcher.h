#pragma once

#include <absl/container/node_hash_map.h>

#include "owner/core/copies/allocation_queue.h"
#include "owner/core/disk/loader.h"
#include "owner/core/metadata/retry_budget.h"
#include "owner/core/peers/fleet.h"
#include "owner/core/read/attempts.h"

namespace poolkv::owner {

enum class FetchResult : uint8_t { kWhole, kNoRoom, kNoSource };

// The owners that a get may take bytes from, if this one may have missed a fence.
using OnlyFrom = std::optional<std::vector<Incarnation>>;

// Brings a copy's bytes here, once however many want them, from the first source that delivers.
class Fetcher {
 public:
  using Done = std::function<void(FetchResult)>;

  // The burst covers the pulls that a busy host has open at a source when that stops.
  static constexpr RetryBudget::Limits kBudget{.burst = 200, .attempts_per_retry = 10};

  Fetcher(Context& context, Fleet& fleet, Copies& copies, AllocationQueue& room, Loader& loader)
      : context_(context), fleet_(fleet), copies_(copies), allocations_(room), loader_(loader) {}

  // From this owner's disk, the copy's `sources`, or else its holders. May call `done` at once.
  void fetch(const Hold& copy, transfer::Urgency urgency, Done done,
             const OnlyFrom& only_from = {});
  // From this peer alone, which the fleet may not have heard of yet.
  void fetch_from(const Hold& copy, transfer::Peer source, Done done);
  // For a copy that has ended. Its fetch soon fails, unless a reader has joined it.
  void cancel(const Copy& copy);

  void on_pulled(transfer::PullId id, transfer::PullResult result, transfer::PullTimes times);

  // Whether the budget allows a fetch that has failed to be started again soon.
  bool allows_retry() const { return budget_.allows_retry(); }
  size_t fetches_for_reads() const { return fetches_for_reads_; }

 private:
  struct Fetch {
    Hold copy;
    transfer::Urgency urgency{};
    Attempts attempts;
    transfer::PullId pull{};  // Its latest, if any.
    bool is_from_quorum = false;
    bool is_for_repair = false;
    bool has_readers = false;
    OnlyFrom only_from;  // What all its readers allow.
    Alarms::Handle hedge;
    std::vector<Done> waiters;
  };

  // Null if a fetch was under way already, or none is needed.
  Fetch* join(const Hold& copy, transfer::Urgency urgency, Done done, const OnlyFrom& only_from);
  Attempts plan(const Copy& copy) const;
  bool is_fenced_off(const Fetch& fetch) const;
  void turn_to_peers(SlotId slot);
  void find_room(SlotId slot);
  void pull_next(Fetch& fetch);
  void finish(SlotId slot, FetchResult result);

  Context& context_;
  Fleet& fleet_;
  Copies& copies_;
  AllocationQueue& allocations_;
  Loader& loader_;
  RetryBudget budget_{kBudget};
  absl::node_hash_map<SlotId, Fetch> fetches_;
  absl::flat_hash_map<transfer::PullId, SlotId> pulls_;
  transfer::PullId last_pull_{};
  size_t fetches_for_reads_ = 0;
};

}  // namespace poolkv::owner
