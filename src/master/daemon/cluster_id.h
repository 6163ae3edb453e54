// Masters that were formatted at different times have the same names, addresses and log positions,
// and maybe the same credentials. Raft would take the better log of the two fleets, group by group.
// So masters compare their cluster ids before anything else: see journal/origins.md.
#pragma once

#include <poolkv/result.h>

#include <optional>

#include "consensus/storage/folder.h"
#include "master/core/membership/bootstrap.h"

namespace poolkv::master {

inline constexpr const char* kClusterIdFile = "cluster-id";

// Which founding a disk descends from. A disk that started empty has none until it meets a master.
struct ClusterId {
  uint32_t charter = 0;  // A checksum of the settings, the founders and the first shard map.
  // What each founder drew when it was formatted, in the order of their names. Zero if not known.
  std::vector<uint64_t> lots;

  bool is_known() const { return !lots.empty(); }
  friend bool operator==(const ClusterId&, const ClusterId&) = default;
};

ClusterId draw_cluster_id(const std::vector<BootstrapGroup>& groups,
                          const std::vector<protocol::MasterInfo>& founders,
                          const std::string& self);

// All that the two know together. Empty if they contradict each other.
std::optional<ClusterId> merge(ClusterId ours, const ClusterId& theirs);

ClusterId read_cluster_id(const consensus::Folder& folder);
Result<> write_cluster_id(const consensus::Folder& folder, const ClusterId& id);

}  // namespace poolkv::master
