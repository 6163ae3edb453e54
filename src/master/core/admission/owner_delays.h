#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/clock.h"
#include "base/ids.h"

namespace poolkv::master {

// The standing delay that each owner sees on its link here. Unlike anything that a master could
// measure itself, it takes in the machine and its network as well.
class OwnerDelays {
 public:
  void note(LinkId link, Duration delay, Time now) { reports_[link] = {delay, now}; }
  // Of so many owners. Those that have said nothing lately see no delay.
  Duration median(size_t owners, Time now);

 private:
  struct Report {
    Duration delay{};
    Time heard;
  };

  absl::flat_hash_map<LinkId, Report> reports_;
};

}  // namespace poolkv::master
