#pragma once

#include "master/core/crew.h"
#include "master/core/lanes/lane.h"

namespace poolkv::master {

// One shard's lanes, one for each link thread.
class Lanes {
 public:
  // The writer's own end of a lane.
  struct End {
    Errands taken;
    Notices unposted;
  };

  Lanes(GroupId shard, Crew& crew)
      : shard_(shard), crew_(crew), lanes_(crew.threading.link_threads), ends_(lanes_.size()) {}

  Lane& of(size_t link_thread) { return lanes_[link_thread]; }

  // The rest is for the writer.

  // Locks each lane in turn. It posts the notices there, takes the errands, and leaves `named` in
  // the place of the last pass's. Returns the latest time that it has found, or `now`.
  [[nodiscard]] Time pass(const Stripes& named, const View& view, Time now);
  void show_uncovered(const Stripes& uncovered);  // That part of the view, between passes.
  void post();                                    // Only that.
  std::span<End> ends() { return ends_; }

 private:
  void post_locked(size_t thread);

  const GroupId shard_;
  Crew& crew_;
  std::vector<Lane> lanes_;
  std::vector<End> ends_;
};

}  // namespace poolkv::master
