#include "master/core/frontend/load_shedder.h"

#include <algorithm>
#include <utility>

namespace poolkv::master {

static_assert(LoadShedder::kNoSavesFrom < LoadShedder::kLongestWait);

void LoadShedder::on_wait(Duration wait, Time now) {
  shortest_ = std::min(shortest_, wait);
  if (now < interval_began_ + kInterval) {
    return;
  }
  interval_began_ = now;
  const Duration standing = std::clamp(std::exchange(shortest_, wait), kAllSavesUpTo, kNoSavesFrom);
  const Percent bearable = kAll * (kNoSavesFrom - standing) / (kNoSavesFrom - kAllSavesUpTo);
  if (!std::exchange(has_refused_, false)) {
    admitted_saves_ = std::min<Percent>(bearable, admitted_saves_ + kRecoveryPerInterval);
  }
}

void LoadShedder::on_refused_read() {
  has_refused_ = true;
  admitted_saves_ = 0;
}

}  // namespace poolkv::master
