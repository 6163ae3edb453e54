#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "owner/core/integrity/lost_copy_reports.h"

namespace poolkv::owner {

// A lap of a 64 GiB pool then takes 34 minutes, for well under 1% of a core.
inline constexpr uint64_t kDefaultScrubRate = 32 * kMiB;

// Finds the copies whose bytes no longer match their checksum, and ends them. The host reads the
// bytes, one batch at a time.
//
// A routine check takes no Hold, so that it keeps nothing from being evicted or moved. Its bytes
// may be reused while they are read, so a mismatch is only a suspicion, like a peer's. A recheck
// under a Hold gives the verdict.
class Scrubber {
 public:
  Scrubber(Context& context, Copies& copies, LostCopyReports& lost_copy_reports)
      : context_(context), copies_(copies), lost_copy_reports_(lost_copy_reports) {}

  // In bytes a second, for the laps of the whole pool. Zero stops all routine checks.
  void set_rate(uint64_t rate) { rate_ = rate; }
  uint64_t rate() const { return rate_; }

  // A worker here has just committed the value. If it was in place, a device may still write to it.
  void check_soon(WriteId value);
  // Has the value's copy rechecked. False if there is no whole copy.
  bool suspect(WriteId value);
  // Calls `done`, never at once, when the whole copy has been found good or has been ended.
  void recheck(const Hold& copy, std::function<void()> done);
  // The same for a worker's call, which waits behind every other check, and holds nothing in place
  // meanwhile. `done` is dropped if the check has not begun by `expires`.
  void verify(WriteId value, Time expires, std::function<void()> done);

  void poll();
  void on_checked(const std::vector<Checksum>& found);

 private:
  struct Item {
    WriteId value;
    Hold copy;  // A routine check has neither of these two.
    std::function<void()> done;
  };

  // All who wait for one copy share one reading of it.
  struct Wanted {
    std::vector<std::function<void()>> waiters;
    Time expires;
  };

  struct Batch {
    std::vector<Item> items;
    std::vector<Extent> extents;  // One of each for each item.
    std::vector<Checksum> expected;
    uint64_t cost = 0;
    bool is_for_saves = false;

    void add(const Copy& copy, Item item);
    bool is_full() const;
  };

  void add_rechecks();
  void add_next_of_lap();
  void add_fresh();
  void add_wanted();
  void condemn(Copy& copy);

  Context& context_;
  Copies& copies_;
  LostCopyReports& lost_copy_reports_;
  uint64_t rate_ = kDefaultScrubRate;

  std::deque<Item> rechecks_;
  std::deque<std::pair<Time, WriteId>> fresh_;  // With when each is due.
  absl::flat_hash_map<WriteId, Wanted> wanted_;
  std::deque<WriteId> wanted_order_;
  size_t waiters_ = 0;
  size_t next_slot_ = 0;
  Time lap_resumes_;
  Alarms::Handle wake_up_;
  Batch batch_;  // With the host, unless it is empty.
};

}  // namespace poolkv::owner
