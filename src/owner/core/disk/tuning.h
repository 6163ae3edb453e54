// The constants of the disk tier. Shares are given as divisors. journal/disk-tier.md has the
// trials.
#pragma once

#include "base/bytes.h"
#include "base/clock.h"

namespace poolkv::owner {

// ---- Operations.

// How much of one kind of work may be with the disk at once. One value always may.
struct DiskWindow {
  size_t operations = 0;
  uint64_t bytes = 0;
};
// Loads are what readers wait for, so they get enough to keep a fast drive busy.
inline constexpr DiskWindow kLoadWindow{32, 32 * kMiB};
inline constexpr DiskWindow kWriteBehindWindow{16, 16 * kMiB};
inline constexpr DiskWindow kCheckWindow{16, 8 * kMiB};
// A slow disk keeps no more of the pool than this from puts, for each kind of work.
inline constexpr uint64_t kPoolPerDiskWindow = 16;
// A drive that is collecting garbage may pause for some hundreds of milliseconds.
inline constexpr Duration kDiskTimeout = 2s;
// Beyond that, an operation has the time that all those under way would take at this rate.
inline constexpr uint64_t kSlowestDiskRate = 64 * kMiB;
// Its reader has gone elsewhere by then, and it would only hold up those that still wait.
inline constexpr Duration kLongestWaitForLoad = 4s;
inline constexpr Duration kPauseAfterWriteError = 1s;
// A disk is reported as failing for this long after an error, so that monitoring sees it.
inline constexpr Duration kFailingFor = 60s;

// ---- Room.

// This share is kept free, so that a write finds long runs of pages while evictions commit.
inline constexpr uint64_t kDiskPerHeadroom = 64;
// A larger value would push out too many others before its pages were free.
inline constexpr uint64_t kDiskPerLargestValue = 4;
// By then its shard has failed over, and the eviction may be lost.
inline constexpr Duration kDiskEvictionTimeout = 1s;

// ---- What is written.

// The write limit is an average over about this time, which spans many saves.
inline constexpr Duration kWriteBurst = 10s;
// A value that waited behind more than this would be evicted from memory before its turn.
inline constexpr uint64_t kPoolPerBacklog = 2;

// ---- A restart.

// Each owner's share of the masters' commits, when a whole fleet restarts at once.
inline constexpr size_t kMostReclaims = 32;
// A reclaim that takes longer has a shard that is failing over, and holds up no other.
inline constexpr Duration kReclaimOverdue = 1s;
inline constexpr Duration kLongestFailover = 3s;
// Values are short of a copy while their owner recovers. So repairs go on beside it after the
// first of these, or once its disk has hung for the second.
inline constexpr Duration kRecoveryGrace = 3600s;
inline constexpr Duration kStalledRecoveryGrace = 30s;

// ---- The scrub.

// A check is one request to the drive, however small its value.
inline constexpr uint64_t kLeastDiskCheck = 256 * kKiB;
inline constexpr Duration kRestBetweenDiskLaps = 10s;

// ---- Bounds on the work of one poll, which holds up the whole owner.

inline constexpr size_t kMostRowsPerPoll = 2048;
inline constexpr Duration kPauseBetweenRows = 100us;  // For other threads to have the core.
inline constexpr Duration kPauseBetweenPins = 100ms;  // A pool of blocks takes seconds.
inline constexpr size_t kMostDiskTries = 64;

}  // namespace poolkv::owner
