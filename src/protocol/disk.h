// What an owner reports of its disk.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/format.h"

namespace poolkv::protocol {

inline constexpr size_t kMostDrives = 32;  // Of one owner.

enum class DiskState : uint8_t {
  kNone,
  kOpening,
  kWorking,
  kFailing,   // It has lately given an error or wrong bytes.
  kStalled,   // An operation is overdue, and no other begins until that has ended.
  kUnusable,  // For as long as this owner runs. Its log says why.
};

inline constexpr auto kDiskStates = std::to_array<std::string_view>(
    {"none", "opening", "working", "failing", "stalled", "unusable"});

constexpr std::string_view name_of(DiskState state) {
  const auto number = static_cast<size_t>(state);
  return number < kDiskStates.size() ? kDiskStates[number] : "unknown";
}

// A heartbeat lists the owner's `state_dir` as a drive of this name while that is out of order. It
// is stalled until the witness record has been read, and failing while that does not sync.
inline constexpr const char* kStateDir = "state_dir";

struct DriveReport {
  std::string folder;
  DiskState state = DiskState::kNone;
  uint64_t size_bytes = 0;
  uint64_t saved_bytes = 0;
  uint64_t errors = 0;

  bool is_state_dir() const { return size_bytes == 0 && folder == kStateDir; }
};

// Of all its drives together.
struct DiskReport {
  DiskState state = DiskState::kNone;
  uint64_t size_bytes = 0;
  uint64_t saved_bytes = 0;
  uint64_t copies = 0;
  // These count from the start of the incarnation.
  uint64_t hits = 0;  // Loads for a reader on any host.
  uint64_t hit_bytes = 0;
  uint64_t read_bytes = 0;  // With those for saves and for the scrub.
  uint64_t written_bytes = 0;
  uint64_t skipped_bytes = 0;  // Saved here, and not written for lack of budget, speed or room.
  uint64_t evictions = 0;
  uint64_t errors = 0;
  // It lacks a drive that the owner's last run had, whose copies are still awaited.
  HintSince<Format::k12, bool> is_stand_in;
  HintSince<Format::k12, uint64_t> shared_bytes;  // Of `saved_bytes`, those that the pool has too.
  HintSince<Format::k13, std::vector<DriveReport>> drives;  // Only if there are several.

  bool lacks_kept_disk() const { return state == DiskState::kUnusable || *is_stand_in; }
  DiskState state_dir() const {
    const auto entry = std::ranges::find_if(*drives, &DriveReport::is_state_dir);
    return entry != drives->end() ? entry->state : DiskState::kWorking;
  }
};

}  // namespace poolkv::protocol
