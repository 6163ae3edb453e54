#pragma once

#include "owner/core/reclaim/kept_disk.h"
#include "owner/core/repair/graceful_stop.h"

namespace poolkv::owner {

// A stop that the pool does not outlive. Without a disk it is a drain. With one, the owner writes
// out what is only in memory, and leaves its values there for its successor.
//
// The same signal comes when a machine goes for good. So pins are drained all the same, and are
// left to the disk only if no other machine takes them. If the disk fails, everything is drained.
class Shutdown {
 public:
  Shutdown(const Context& context, const MasterLinks& links, Fleet& fleet, const Copies& copies,
           WriteBehind& write_behind, KeptDisk& disk, GracefulStop& drain)
      : context_(context),
        links_(links),
        fleet_(fleet),
        copies_(copies),
        write_behind_(write_behind),
        disk_(disk),
        drain_(drain) {}

  void begin();
  // Call it several times a second. `is_overdue` says that the time for moving values is over. Once
  // it is true, the owner must stop.
  bool try_to_go(bool is_overdue);

 private:
  // Tells when a count has ceased to fall.
  class Progress {
   public:
    bool is_stuck(size_t left, Time now);

   private:
    size_t least_ = SIZE_MAX;
    Time since_;
  };

  void choose();
  void write_out();
  void drain_all();
  bool are_pins_seen_to(bool is_overdue);
  bool is_announced() const;
  size_t unwritten() const;

  const Context& context_;
  const MasterLinks& links_;
  Fleet& fleet_;
  const Copies& copies_;
  WriteBehind& write_behind_;
  KeptDisk& disk_;
  GracefulStop& drain_;

  std::optional<Time> chosen_by_;
  Time announced_by_;
  uint64_t written_bytes_ = 0;
  Progress writing_;
  Progress moving_;
  std::optional<Time> closed_by_;
};

}  // namespace poolkv::owner
