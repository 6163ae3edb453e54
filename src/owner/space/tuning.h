// The constants of owner/space that were chosen rather than derived. journal/space.md has the trials.
#pragma once

#include <cstdlib>

#include "base/bytes.h"
#include "base/clock.h"

namespace poolkv::owner {

inline double env(const char* n, double d) { auto* s = getenv(n); return s ? atof(s) : d; }
inline Duration envms(const char* n, double d) { return duration_cast<Duration>(env(n, d) * 1ms); }

// ---- Headroom. Shares of the pool are given as divisors.

// It need only last while an eviction commits, so it is a few of the largest blocks, within bounds.
inline const uint64_t kHeadroomBlocks = env("HB", 2);
inline const uint64_t kLeastHeadroom = env("HMIN", 128);
inline const uint64_t kMostHeadroom = env("HMAX", 48);
// How many allocations back the sizes of blocks are remembered.
inline constexpr uint64_t kSizeMemory = 512;
// Fragments beyond the first share are worth moves. Beyond the second, no more is evicted in their
// stead while moves can help.
inline const uint64_t kTolerableFragments = env("TOLF", 32);
inline const uint64_t kMostFragments = env("MOSTF", 24);
// The most that is evicted ahead, for waiters or for a shard that does not answer.
inline constexpr uint64_t kMostEvictedAhead = 8;
// The most that cached copies which are read again may take from saved values.
inline const uint64_t kMostHotCopies = env("HOT", 128);

// ---- Eviction.

// An eviction or a fetch takes less than this, unless a shard fails over or a worker holds on.
inline constexpr Duration kOverdueAfter = 80ms;
// One use may be reported several times: by a match and its restore, or by this owner and a shard.
// So uses count as one if they are closer than both of these. Holders hear of twice as many.
inline constexpr Duration kSameUse = 250ms;
inline const int kUsesPerLifetime = env("UPL", 16);
// The end of a save counts as this much older than its head, so that a chain goes from the tail
// even though the news of one read reaches its blocks at different times.
inline const Duration kTailHandicap = envms("TAIL", 150);

// ---- Compaction.

// Moves that are not needed for a large block must win this many bytes for each byte moved.
inline const double kLeastYield = env("YIELD", 0.1);
// A search looks at windows beside this many fragments, and at as many again along the pool.
inline const int kWindowsToTry = env("WTT", 16);
inline constexpr Duration kSearchAgainAfter = 1ms;

// ---- How long an allocation waits for room.

// Longer than a transfer keeps a block busy, so that only pins and leases are left in the way.
inline constexpr Duration kWaitWhileBlocked = 100ms;
// After a failover the masters may decide nothing for a serving lease or two.
inline constexpr Duration kLongestWait = 3s;

// ---- Placement.

// A writer chooses among this many owners, and asks one more for each such part that it writes.
inline const size_t kPlacementChoices = env("CHOICES", 8);
inline const uint64_t kPoolPerProbe = env("PPP", 256);
inline constexpr uint64_t kMostBytesPerProbe = 16 * kMiB;
// A save goes to the same holders in runs of this size, so that it is evicted as a whole.
inline const uint64_t kPoolPerRun = env("PPR", 16);
inline constexpr uint64_t kLongestRun = 64 * kMiB;
inline const double kAgeWeight = env("AW", 0.3);
// With two copies and even traffic, a host's own puts are half of its pool. Beyond this share they
// stay only if nobody has more room, or a busy writer would evict sooner than the rest.
inline const double kMostOwnShare = env("OWN", 0.6);

// ---- Bounds on the work of one call, which holds up the whole owner.

inline constexpr size_t kMostTries = 64;
inline constexpr size_t kMostBlocksPerCall = 2048;

}  // namespace poolkv::owner
