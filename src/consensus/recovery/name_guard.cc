#include "consensus/recovery/name_guard.h"

#include <algorithm>

#include "consensus/timing.h"

namespace poolkv::consensus {

void NameGuard::observe(const std::vector<MasterId>& masters,
                        const std::vector<MasterId>& root_voters, Time now) {
  now_ = now;
  for (const MasterId master : masters) {
    size_t others = 0;
    size_t in_touch = 0;
    for (const MasterId voter : root_voters) {
      others += voter != master ? 1 : 0;
      in_touch += voter != master && (voter == self_ || is_connected(voter)) ? 1 : 0;
    }
    // The master may be well on the other side of a partition, and no newcomer could catch up here.
    const bool is_cut_off = in_touch < std::min(others, root_voters.size() / 2 + 1);
    if (is_cut_off || has_twins(master)) {
      doubted_until_[master] = now + kTimeToReconnect;
    }
  }
}

void NameGuard::trust_own_view() {
  trusted_until_ = now_ + kTimeToReconnect;
}

bool NameGuard::admits(MasterId master, bool is_on_same_disk) const {
  const auto doubt = doubted_until_.find(master);
  const bool is_in_doubt = doubt != doubted_until_.end() && now_ < doubt->second;
  return !has_twins(master) && (is_on_same_disk || !is_in_doubt || now_ < trusted_until_);
}

}  // namespace poolkv::consensus
