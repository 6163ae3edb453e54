#pragma once

#include <absl/container/btree_map.h>

#include "owner/core/fair_line.h"
#include "owner/core/integrity/revalidator.h"
#include "owner/core/metadata/lookups.h"
#include "owner/core/read/fetcher.h"

namespace poolkv::owner {

// Brings prefixes here ahead of their restores, one batch at a time and a few blocks at once. A
// cached copy counts as free room, so each is held until it is read or its deadline has passed.
// Nothing is tried twice: the restore fetches what is missing.
class Prefetches {
 public:
  Prefetches(Context& context, const Fleet& fleet, Copies& copies, Lookups& lookups,
             Fetcher& fetcher, Revalidator& revalidator)
      : context_(context),
        fleet_(fleet),
        copies_(copies),
        lookups_(lookups),
        fetcher_(fetcher),
        revalidator_(revalidator) {}

  void add(WorkerId worker, const protocol::Prefetch& request);
  void poll();
  bool can_begin() const;
  // Lets go of some of the copies that nobody awaits any more.
  void release_unwanted();
  // For when room is lacking: lets go of all.
  void give_way();

  uint64_t fetched_bytes() const { return fetched_bytes_; }
  uint64_t held_bytes() const { return held_bytes_; }

 private:
  struct Batch {
    protocol::Prefetch request;
    Alarms::Handle expiry;
  };

  // The batch that has its turn.
  struct Run {
    uint64_t batch = 0;
    uint64_t budget_bytes = 0;
    // Empty until its lookup is answered. It is cut off where the prefix or the budget ends.
    std::vector<Hold> blocks;
    size_t admitted = 0;
    size_t started = 0;
    std::shared_ptr<void> lifetime = std::make_shared<bool>();  // Of its lookups.
  };

  struct Held {
    Hold copy;
    Time until;
  };

  uint64_t budget_left() const;
  uint64_t charge_of(const Copy& copy) const;
  void begin(uint64_t id);
  void on_answer(uint64_t id, size_t position, Hold copy);
  void end_prefix_at(uint64_t id, size_t position);
  void admit(Run& run);
  void start_next(Run& run);
  void on_fetched(uint64_t id, size_t position, const Copy* copy, FetchResult result);
  // False if it was held already.
  bool hold(const Hold& copy, Time until);
  void drop(uint64_t id);

  Context& context_;
  const Fleet& fleet_;
  Copies& copies_;
  Lookups& lookups_;
  Fetcher& fetcher_;
  Revalidator& revalidator_;
  std::map<uint64_t, Batch> batches_;
  FairLine<WorkerId> line_;
  std::optional<Run> run_;
  absl::btree_map<SlotId, Held> held_;
  SlotId next_to_review_{};
  uint64_t last_id_ = 0;
  uint64_t fetching_bytes_ = 0;
  uint64_t fetched_bytes_ = 0;
  uint64_t held_bytes_ = 0;
};

}  // namespace poolkv::owner
