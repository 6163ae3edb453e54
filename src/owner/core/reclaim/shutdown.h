#pragma once

#include "owner/core/reclaim/kept_disk.h"
#include "owner/core/reclaim/read_backs.h"
#include "owner/core/repair/graceful_stop.h"

namespace poolkv::owner {

// A stop that the pool does not outlive. Without a disk it is a drain. With one, the owner writes
// out what is only in memory, and leaves its values there for its successor.
//
// The same signal comes when a machine goes for good. So pins are drained all the same, and are
// left to the disk only if no other machine takes them.
//
// While the disk takes nothing it is *bypassed*: all values are drained. That is never final, since
// the others may be stopping too. The writing goes on, and the owner takes whichever way out opens.
class Shutdown {
 public:
  Shutdown(Context& context, MasterLinks& links, Fleet& fleet, const Copies& copies,
           WriteBehind& write_behind, KeptDisk& disk, GracefulStop& drain, ReadBacks& read_backs)
      : context_(context),
        links_(links),
        fleet_(fleet),
        copies_(copies),
        write_behind_(write_behind),
        disk_(disk),
        drain_(drain),
        read_backs_(read_backs) {}

  void begin();
  // Call it several times a second. `is_overdue` says that the time for moving values is over. Once
  // it is true, the owner must stop.
  bool try_to_go(bool is_overdue);
  // It has closed its disk with every copy, and will not serve again.
  bool is_all_on_disk() const { return is_all_on_disk_; }

 private:
  enum class Stage : uint8_t { kServing, kStopping, kClosing, kTelling, kGone };

  // Tells when a count of finished work has ceased to rise.
  class Progress {
   public:
    bool is_stuck(bool is_expected, uint64_t finished, Time now);

   private:
    std::optional<uint64_t> finished_;
    Time since_;
  };

  void resume();
  void step(bool is_overdue);
  void write_more();
  bool are_pins_seen_to(bool is_overdue, bool does_nobody_take) const;
  void close();
  void await_closing();
  bool can_values_move() const;
  bool is_fleet_stopping() const;
  bool is_announced() const;

  Context& context_;
  MasterLinks& links_;
  Fleet& fleet_;
  const Copies& copies_;
  WriteBehind& write_behind_;
  KeptDisk& disk_;
  GracefulStop& drain_;
  ReadBacks& read_backs_;

  Stage stage_ = Stage::kServing;
  Time announced_by_;
  Progress writing_;
  Progress moving_;
  Time until_;  // When the read-backs, the closing or the telling end.
  bool is_all_on_disk_ = false;
  Time next_closing_;
  int failed_closings_ = 0;
};

}  // namespace poolkv::owner
