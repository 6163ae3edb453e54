#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "protocol/backlog.h"

namespace poolkv::owner {

// The backlogs of other owners, as their replies and their answers to probes have told them.
class Backlogs {
 public:
  void hear(Incarnation owner, Duration backlog, Time now);
  // Forgets old news. Returns the slow owners that are due to be asked, since they send no replies
  // while they are avoided.
  std::vector<Incarnation> refresh(Time now);

  bool is_slow(Incarnation owner) const { return of(owner).is_slow; }
  // How long one link would take. Small differences between owners are noise, and are left out.
  Duration time_for(Incarnation owner, uint64_t bytes) const;
  // By how much so many bytes from this owner would hold up a read that has `share` on each of its
  // other links. Zero unless the owner is slow.
  Duration delay(Incarnation owner, uint64_t bytes, uint64_t share) const;

 private:
  struct News {
    Duration backlog{};
    Time heard;
    bool is_slow = false;
  };

  News of(Incarnation owner) const;
  void judge(News& news) const;

  absl::btree_map<Incarnation, News> news_;
  Duration usual_{};
};

}  // namespace poolkv::owner
