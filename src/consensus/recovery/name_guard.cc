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
    // Of two processes, the one that has the name is given time to speak up.
    const bool has_new_twin = has_twins(master) && twinned_.insert(master).second;
    if (!has_twins(master)) {
      twinned_.erase(master);
    }
    if (is_cut_off || has_new_twin || is_defended(master)) {
      doubted_until_[master] = now + kTimeToReconnect;
    }
  }
}

void NameGuard::trust_own_view() {
  trusted_until_ = now_ + kTimeToReconnect;
}

void NameGuard::on_heard(MasterId master) {
  alive_until_[master] = now_ + kTimeToReconnect;
}

bool NameGuard::is_defended(MasterId master) const {
  return lasts(alive_until_, master) && has_twins(master);
}

bool NameGuard::admits(MasterId master, bool is_on_same_disk) const {
  if (is_defended(master) || (has_twins(master) && !twinned_.contains(master))) {
    return false;
  }
  return is_on_same_disk || !lasts(doubted_until_, master) || now_ < trusted_until_;
}

bool NameGuard::lasts(const std::map<MasterId, Time>& until, MasterId master) const {
  const auto found = until.find(master);
  return found != until.end() && now_ < found->second;
}

}  // namespace poolkv::consensus
