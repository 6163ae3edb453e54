// The constants of owner/space that were chosen rather than derived. journal/space.md has the
// trials.
#pragma once

#include "base/bytes.h"
#include "base/clock.h"

namespace poolkv::owner {

// ---- Headroom. Shares of the pool are given as divisors.

// It must last while an eviction commits, which takes a few milliseconds, and through a burst. So
// it is what was lately allocated in this time, and what reads have taken at once, within bounds.
inline constexpr Duration kHeadroomLasts = 25ms;
inline constexpr Duration kRateMemory = 500ms;
inline constexpr uint64_t kLeastHeadroom = 128;
inline constexpr uint64_t kMostHeadroom = 24;
// How many allocations back the sizes of blocks are remembered.
inline constexpr uint64_t kSizeMemory = 512;
// Fragments beyond this share are worth moves, unless blocks come so fast that the cores are
// scarcer.
inline constexpr uint64_t kTolerableFragments = 32;
// The most that is evicted ahead, for waiters or for a shard that does not answer.
inline constexpr uint64_t kMostEvictedAhead = 8;
// The most that undecided puts beyond a quota may take from values that have none. It is one
// client's budget of slots, or a batch would wait for its own commit.
inline constexpr uint64_t kMostUndecidedOverQuota = 3;
// The most that cached copies which are read again may take from saved values.
inline constexpr uint64_t kMostHotCopies = 64;

// ---- Eviction.

// An eviction or a fetch takes less than this, unless a shard fails over or a worker holds on.
inline constexpr Duration kOverdueAfter = 80ms;
// One use may be reported several times: by a match and its restore, or by this owner and a shard.
// So uses count as one if they are closer than both of these. Holders hear of twice as many.
inline constexpr Duration kSameUse = 250ms;
inline constexpr int kUsesPerLifetime = 16;
// The end of a save counts as this much older than its head, so that a chain goes from the tail
// even though the news of one read reaches its blocks at different times.
inline constexpr Duration kTailHandicap = 150ms;
// An owner judges a namespace's growth by the copies that it gets. In a large fleet those are too
// few to go by, but its pools also take far longer to fill than the next plan takes to come.
inline constexpr double kMostValuesPerCopy = 8;
// A victim that waits for a failover or a transfer keeps its turn for this long, against values
// that a quota protects.
inline constexpr Duration kVictimKeepsTurn = 2s;

// ---- Compaction.

// Half of the headroom is kept in ranges for the largest blocks, but no more than this many.
inline constexpr uint64_t kMostLargeRanges = 4;
// A search costs more than moving a small block, so one search plans windows up to this sum.
inline constexpr uint64_t kMostWonAtOnce = 4 * kMiB;
// Moves that are not needed for a large block must win this many bytes for each byte moved.
inline constexpr double kLeastYield = 0.1;
// A search looks at windows beside this many fragments, and at as many again along the pool.
inline constexpr int kWindowsToTry = 16;
inline constexpr Duration kSearchAgainAfter = 1ms;
// Sliding is tried before more is evicted if it should win a waiter its room within this many
// bytes, which take about a tenth of a second. It has twice as many to do so.
inline constexpr uint64_t kShortSlide = 256 * kMiB;
// If that fails, each round of evictions adds this share to the free bytes. So the number of rounds
// does not grow with the pool.
inline constexpr uint64_t kGrowthAmongPins = 4;

// ---- How long an allocation waits for room.

// Longer than a transfer keeps a block busy, so that only pins and leases are left in the way.
inline constexpr Duration kWaitWhileBlocked = 100ms;
// After a failover the masters may decide nothing for a serving lease or two.
inline constexpr Duration kLongestWait = 3s;

// ---- Placement.

// A writer chooses among this many owners, and asks one more for each such part that it writes.
inline constexpr size_t kPlacementChoices = 8;
inline constexpr uint64_t kPoolPerProbe = 256;
inline constexpr uint64_t kMostBytesPerProbe = 16 * kMiB;
// A save goes to the same holders in runs of this size, so that it is evicted as a whole. Longer
// runs gain no hits, and leave a save or a restore too few links.
inline constexpr uint64_t kRunBytes = 16 * kMiB;
// One answer draws no more than this from a writer, or the whole fleet would bury an empty owner.
// That owner then gets four times its share: the bytes of an answer, over those of a probe.
inline constexpr uint64_t kPoolPerAnswer = 8;
inline constexpr uint64_t kMostBytesPerAnswer = 64 * kMiB;
// An owner whose victims are e times as old as another's counts as having this share of that more
// room. More would even out the ages sooner, but leave room unused.
inline constexpr double kWeightOfAge = 0.3;
// With two copies and even traffic, a host's own puts are half of its pool. Beyond this share they
// stay only if nobody has more room, or a busy writer would evict sooner than the rest.
inline constexpr double kMostOwnShare = 0.6;

// ---- Bounds on the work of one call, which holds up the whole owner.

inline constexpr size_t kMostTries = 64;
inline constexpr size_t kMostBlocksPerCall = 2048;
// About half a millisecond of copying. A larger block slides by itself.
inline constexpr uint64_t kMostSlidAtOnce = 4 * kMiB;

}  // namespace poolkv::owner
