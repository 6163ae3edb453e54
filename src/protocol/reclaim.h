// A pool can outlive its owner's process. The next incarnation is then the heir of those before,
// and takes their places in the records: see spec/owners.md.
#pragma once

#include <string>
#include <vector>

#include "base/digest.h"
#include "base/format.h"
#include "base/ids.h"

namespace poolkv::protocol {

// Drawn when a pool is made, and shared with its disk. Zero if both end with their process.
enum class PoolId : uint64_t {};

// What a run that does without a disk leaves its heirs to look for. All zero in any other run,
// whose heirs look for the disk that it has written itself.
struct UnusedDisk {
  Incarnation writer{};  // This run or a later one has written its label.
  bool is_none = false;  // The pool has no disk.

  friend bool operator==(const UnusedDisk&, const UnusedDisk&) = default;
};

// How far a pool's disk has come. One that falls short of a mark which the disk has once reached is
// an old copy of it.
struct DiskMark {
  Incarnation writer{};  // Of its label.
  uint64_t syncs = 0;

  friend auto operator<=>(const DiskMark&, const DiskMark&) = default;
};

// To any one shard, which commits the mark of the sender's disk and answers with MarkNoted.
struct NoteMark {
  static constexpr Format kSince = Format::k13;

  DiskMark mark;
};

// The furthest mark that the shard has committed of the receiver's disk, by any run. Each epoch of
// an heir begins with one.
struct MarkNoted {
  static constexpr Format kSince = Format::k13;

  DiskMark mark;
};

// Stands for an owner's name, and so for all its runs.
enum class NameDigest : uint64_t {};

inline NameDigest name_digest(std::string_view name) {
  return NameDigest{digest_of(name, DigestSecret{}).low};
}

inline constexpr size_t kMostReadFor = 64;

// Where a pool's keeper listens. A path may lead elsewhere in another container, so the folder is
// also given by its device and inode.
struct KeeperPlace {
  bool is_known = false;  // It has been reported, which takes format 13.
  std::string socket;     // Empty if the run has had no keeper.
  uint64_t device = 0;
  uint64_t folder = 0;

  friend bool operator==(const KeeperPlace&, const KeeperPlace&) = default;
};

// What an owner reports of its pool, until the root has committed it.
struct PoolReport {
  PoolId id{};
  bool is_restarting = false;
  bool has_reclaimed = false;  // Every copy that it inherited is its own now, or given up.
  bool is_shutting_down = false;
  HintSince<Format::k12, bool> is_all_on_disk;
  HintSince<Format::k12, UnusedDisk> unused_disk;  // It counts only with `has_reclaimed`.
  HintSince<Format::k12, DiskMark> disk_mark;      // At the latest sync that has covered a write.
  HintSince<Format::k12, std::vector<NameDigest>> read_for;  // It comes with `is_all_on_disk`.
  HintSince<Format::k12, bool> shares_unread;
  HintSince<Format::k13, KeeperPlace> keeper;
};

// What the root has committed of a member's pool.
struct KeptPool {
  PoolId id{};
  bool is_restarting = false;  // The member has announced a restart, and counts as silent.
  // The fenced incarnations whose copies the member may yet reclaim, oldest first.
  std::vector<Incarnation> awaited;
  // The latest `id` that was not zero. A new keeper has the pool before the root can hear of it.
  PoolId last_id{};
  // It is stopping with its values on its disk. It counts as draining, but only its pins move.
  bool is_shutting_down = false;
  // By the operator's order. It ends with the incarnation, or a backup could bring it back.
  bool may_reclaim_disk = false;
  // It has shut down, and closed its disk with every value whose record names it.
  HintSince<Format::k12, bool> is_all_on_disk;
  // Of the first awaited run, or of the member itself once none is awaited.
  HintSince<Format::k12, UnusedDisk> unused_disk;
  // The furthest of any run. Only heirs need it, so its rise counts as no change of the member.
  HintSince<Format::k12, DiskMark> disk_mark;
  // Before it closed its disk, it read back all that it shared with these owners' pools.
  HintSince<Format::k12, std::vector<NameDigest>> read_for;
  // Repair has since brought its pool a value that it shares with a disk which was so read for it.
  HintSince<Format::k12, bool> shares_unread;
  HintSince<Format::k13, KeeperPlace> keeper;
};

struct Claim {
  Digest key;
  WriteId value;
};

inline constexpr size_t kMostClaims = 256;  // In one Reclaim.

// The sender has a good copy of each value, and takes its predecessor's place wherever the record
// still names that. Each claim is answered with Saved, Retained, Released or Revoke, and may be
// repeated. A former holder claims its row likewise, to learn whether it still is one.
struct Reclaim {
  static constexpr Format kSince = Format::k11;

  std::vector<Claim> claims;
};

// The owner has voided this epoch, and is about to exit. No change need wait for its lease.
struct Resign {
  static constexpr Format kSince = Format::k11;
};

}  // namespace poolkv::protocol
