// How far a rolling upgrade has come.
#pragma once

#include "admin/status.h"

namespace poolkv::admin {

struct UpgradeStatus {
  protocol::FormatStatus formats;
  // Only the root's leader knows that no `finish` has been accepted.
  bool can_go_back = false;
  // Those that have yet to take up the fleet's format, or to say so.
  uint32_t lagging_shards = 0;
  std::vector<std::string> lagging_owners;

  bool is_finished() const { return formats.fleet >= kNewestFormat; }
  bool is_taken_up() const { return lagging_shards == 0 && lagging_owners.empty(); }
  std::string obstacles() const {
    return is_finished() ? "" : obstacles_to(kNewestFormat, formats);
  }
  std::string next_step() const;  // While it is not finished.
};

Result<UpgradeStatus> fetch_upgrade_status(const Access& access);

// Raises the fleet's format to this program's newest, and waits until every shard and every linked
// owner has taken it up. It may be repeated. Returns the status that showed so, since a later one
// would miss a shard that is between leaders.
Result<UpgradeStatus> finish_upgrade(const Access& access, Duration patience);

}  // namespace poolkv::admin
