// What eviction goes by. Owners count how soon values of each class are used again, the root adds
// up the counts, and every owner gets the same plan back. All of it is a hint: see
// docs/internals/space.md.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <vector>

#include "base/clock.h"
#include "base/format.h"
#include "base/percent.h"

namespace poolkv::protocol {

// Values that are alike in all that is known of them. First come the classes of new keys. Keys in
// their second use follow, and then those in a later one, each by the pause before it, shortest
// first.
using ReuseClass = uint8_t;
inline constexpr size_t kPauseClasses = 16;
inline constexpr size_t kFirstOfSecondUse = 64;
inline constexpr size_t kFirstOfLaterUse = kFirstOfSecondUse + kPauseClasses;
inline constexpr size_t kReuseClasses = kFirstOfLaterUse + kPauseClasses;

// Times since a value's last use are counted in buckets, two to a doubling, from 26 ms to 18 hours.
inline constexpr size_t kAgeBuckets = 40;
inline constexpr double kAgeUnitSeconds = 1.0 / 16;

inline size_t age_bucket(Duration age) {
  const double units = std::max(0.0, in_seconds(age)) / kAgeUnitSeconds;
  return std::min(kAgeBuckets - 1, static_cast<size_t>(2 * std::log2(1 + units)));
}

inline double age_bucket_start_seconds(size_t bucket) {
  const double doublings = 1U << bucket / 2;
  return (doublings * (bucket % 2 == 0 ? 1 : std::numbers::sqrt2) - 1) * kAgeUnitSeconds;
}

// What a shard remembers of an evicted key, for its next put. Owners pack it.
enum class LastUse : uint32_t { kUnknown = 0 };

// An owner's counts since its last heartbeat, in KiB.
struct ReuseCounts {
  struct Entered {
    ReuseClass reuse_class = 0;
    uint32_t kib = 0;
  };
  struct Reused {
    ReuseClass reuse_class = 0;
    uint8_t age_bucket = 0;
    uint32_t kib = 0;
  };

  std::vector<Entered> entered;  // A put or a read has put values in the class.
  std::vector<Reused> reused;    // Values of the class were wanted again, even if too late.
};

// In lifetimes under LRU. Shards remember evicted keys for about as long.
inline constexpr int kLongestRetention = 4;

// How long a value of each class should be kept unread. Only the ratios matter for the order.
struct RetentionPlan {
  Time clock;             // The root's. Owners share no other, and last uses are stamped with it.
  float lru_seconds = 0;  // How long LRU would keep every value. Zero while there is no plan.
  std::array<float, kReuseClasses> seconds{};
};

// How well an owner could take in new values.
struct Room {
  int64_t surplus_bytes = 0;  // Without evicting.
  float victim_age = 0;       // The share of its retention that the next victim has had.
};

enum class DiskHealth : uint8_t {
  kNone,
  kSound,
  kUnwritable,
  kStranding,  // It does not read, and has copies that are not in memory.
};

// How soon an owner's pins are safe from a power cut.
enum class Durability : uint8_t {
  kNone,  // It has no disk, or that is out of order.
  kSlow,
  kPrompt,
};

// What a shard's leader needs to know of an owner's pool and disk, to choose where copies go.
struct Fill {
  Percent room = 0;  // Without evicting.
  Percent pinned = 0;
  Percent saved = 0;  // Pinned or not.
  HintSince<Format::k12, DiskHealth> disk;
  HintSince<Format::k12, Percent> disk_room;
  // It has claimed all that it can, and cannot use the disk that may have its predecessor's others.
  HintSince<Format::k12, bool> lacks_kept_disk;
  // An operator has drained it. Any other drain may be the first half of a restart.
  HintSince<Format::k12, bool> is_retiring;
  // It cannot stop, since nobody takes its copies. So it takes those of others like it.
  HintSince<Format::k12, bool> is_stuck;
  // A value of up to this size would end no other there.
  HintSince<Format::k12, uint64_t> spare_bytes;
  HintSince<Format::k12, Durability> durability;
  HintSince<Format::k12, bool> is_told_to_stop;
  // It can exchange values with hardly any other owner: see owner/core/peers/reachability.h.
  HintSince<Format::k13, bool> is_cut_off;
  HintSince<Format::k13, bool> declines_tables;  // This shard should not make it a mirror.
  // One of its drives has failed its latest read, so any of its copies may be out of reach. If that
  // lasts it fetches them again by itself, since only it knows which they are, or is `kStranding`.
  HintSince<Format::k13, bool> is_mending;

  bool writes_pins() const { return *durability != Durability::kNone; }
};

// Less than this comes and goes with every eviction.
inline constexpr Percent kRoomOfAFullPool = 5;
// All shards order by the same old news, so what can wait stops well short of a full pool or disk.
inline constexpr Percent kAmpleRoom = 25;

}  // namespace poolkv::protocol
