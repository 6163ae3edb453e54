#pragma once

#include <cstdint>

namespace poolkv::owner {

// How far an owner relies on one of its drives, from best to worst. DriveOperations judges each
// drive, and DiskOperations draws the conclusions for the disk.
//
// Only the last two states change what is kept, and only beside a drive that is better off. If none
// is, the drive stays in service, and is treated as an ailing one for as long as it takes no
// writes.
enum class DriveHealth : uint8_t {
  // It is open, and its writes and syncs succeed in time. It takes new copies, and is *in service*:
  // its room is promised to new copies, and its rows take their turns as victims.
  kSound,

  // It is opening, or an operation is overdue, or a write or a sync has just failed. That mostly
  // passes, so it stays in service, and the sound drives take its writes while they have room.
  // Nobody can tell how much room the disk has, so nothing is evicted for it, and no put waits.
  kAiling,

  // It has ailed for `kDriveIsUnreliableAfter` in all, though it may be well at the moment. To go
  // on waiting for it would let the pool fill with copies that no stop could write. So it is out of
  // service until it has been well for `kDiskFailsFor`. Its rows stay, and it is still written.
  kUnreliable,

  // It is unusable, or has read nothing for `kDiskHangsAfter`, or has not synced or not answered
  // for `kDriveIsLostAfter`. It is out of service, and the Mender moves its copies to other drives.
  kLost,
};

}  // namespace poolkv::owner
