#include "master/daemon/cluster_id.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "consensus/storage/record_file.h"

namespace poolkv::master {

ClusterId draw_cluster_id(const std::vector<BootstrapGroup>& groups,
                          const std::vector<protocol::MasterInfo>& founders,
                          const std::string& self) {
  std::vector<std::string> names;
  for (const protocol::MasterInfo& founder : founders) {
    names.push_back(founder.name);
  }
  std::ranges::sort(names);
  ClusterId id;
  for (const BootstrapGroup& group : groups) {
    id.charter = crc32c(group.first_entry, id.charter);
  }
  for (const std::string& name : names) {
    id.lots.push_back(name == self ? entropy() | 1 : 0);
  }
  return id;
}

std::optional<ClusterId> merge(ClusterId ours, const ClusterId& theirs) {
  if (!ours.is_known() || !theirs.is_known()) {
    return ours.is_known() ? ours : theirs;
  }
  if (ours.charter != theirs.charter || ours.lots.size() != theirs.lots.size()) {
    return std::nullopt;
  }
  for (size_t founder = 0; founder < ours.lots.size(); ++founder) {
    uint64_t& lot = ours.lots[founder];
    if (lot == 0) {
      lot = theirs.lots[founder];
    } else if (theirs.lots[founder] != 0 && theirs.lots[founder] != lot) {
      return std::nullopt;
    }
  }
  return ours;
}

ClusterId read_cluster_id(const consensus::Folder& folder) {
  consensus::RecordReader reader(folder / kClusterIdFile);
  const auto record = reader.next(0);
  return record ? decode<ClusterId>(*record).value_or(ClusterId{}) : ClusterId{};
}

Result<> write_cluster_id(const consensus::Folder& folder, const ClusterId& id) {
  return consensus::replace_file(folder / kClusterIdFile, encode(id));
}

}  // namespace poolkv::master
