#include "owner/core/copies/pin_room.h"

#include "base/sabotage.h"
#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

// The last pin may end beyond the allowance, or one that is larger than a share would never fit.
PinRoom::Promise PinRoom::promise(uint32_t size) {
  const uint64_t taken = bytes() + promised_;
  const uint64_t wanted = space_.footprint(size);
  const uint64_t usable = pool_bytes_ - pool_bytes_ / kPoolPerSlackForPins;
  const bool shuts_out_others =
      awaited_bytes() > 0 && taken + wanted > usable && enforced(Safeguard::kReserveForPins);
  if (!is_known() || shuts_out_others || taken >= allowed_) {
    return {};
  }
  promised_ += wanted;
  return {this, Release{wanted}};
}

void PinRoom::set_owed(uint64_t bytes, bool is_known) {
  owed_ = bytes;
  is_owed_known_ = is_known || !enforced(Safeguard::kAwaitEveryDebt);
}

void PinRoom::follow(const protocol::PinAllowance& allowance) {
  allowed_ = allowance.is_known ? allowance.bytes : allowed_;
}

}  // namespace poolkv::owner
