#include "consensus/recovery/name_guard.h"

#include <algorithm>
#include <utility>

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
    if (is_cut_off || may_hold_its_name(master)) {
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

void NameGuard::on_stranger(MasterId master, RunId run) {
  auto& [last, before] = strangers_[master];
  if (run == last) {
    return;
  }
  // Two runs that call in turn are both alive, unlike one that has restarted.
  if (run == before) {
    two_strangers_until_[master] = now_ + kTimeToReconnect;
  }
  before = std::exchange(last, run);
}

bool NameGuard::is_defended(MasterId master) const {
  return lasts(alive_until_, master) && has_twins(master);
}

bool NameGuard::admits(MasterId master, bool is_on_same_disk) const {
  if (is_on_same_disk) {
    return !is_defended(master);
  }
  return !may_hold_its_name(master) && (!lasts(doubted_until_, master) || now_ < trusted_until_);
}

// Silence does not tell: a link across a partition stays up for seconds.
bool NameGuard::may_hold_its_name(MasterId master) const {
  return is_defended(master) || (has_twins(master) && !lasts(two_strangers_until_, master));
}

bool NameGuard::lasts(const std::map<MasterId, Time>& until, MasterId master) const {
  const auto found = until.find(master);
  return found != until.end() && now_ < found->second;
}

}  // namespace poolkv::consensus
