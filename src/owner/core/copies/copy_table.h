// What lies where in a pool, written so that the next owner can go on with it. It is in memory that
// outlives the process, and that no worker gets.
//
// The owner may die at any instruction. So each change goes to a journal first, from which the next
// owner makes it again, and a cell that then fails its checksum is damage and never a torn write.
#pragma once

#include <poolkv/result.h>

#include <optional>
#include <vector>

#include "consensus/recovery/commit_history.h"
#include "owner/space/eviction/eviction_policy.h"
#include "protocol/fleet.h"
#include "protocol/value.h"

namespace poolkv::owner {

// Once a value is whole no worker fills it, so its row's `filler` says what the layout has no other
// room for. An owner of release 0.2 leaves zero there, and hands on what it has inherited.
struct WholeValueMark {
  uint32_t ieee_crc = 0;
  bool was_in_place = true;

  static WholeValueMark in(WorkerId filler) {
    const uint64_t word = raw(filler) >= kMark ? raw(filler) : 0;
    return {static_cast<uint32_t>(word), (word & kCopied) == 0};
  }
  WorkerId as_filler() const { return WorkerId{kMark | (was_in_place ? 0 : kCopied) | ieee_crc}; }

  static constexpr uint64_t kCopied = uint64_t{1} << 32;
  static constexpr uint64_t kMark = UINT64_MAX << 33;  // Beyond any worker's id.
};

// A slot that has room in the pool.
struct Row {
  Digest key;
  WriteId value;  // Blank unless its bytes are whole, and a record may name this owner for them.
  uint64_t offset = 0;
  WorkerId filler{};  // Who may still write there.
  uint32_t size = 0;
  uint32_t checksum = 0;  // Its first half. See WholeValueMark.
  bool is_pinned = false;
  bool is_being_sent = false;

  friend bool operator==(const Row&, const Row&) = default;
};

// A view of the table's memory. It does no I/O.
class CopyTable {
 public:
  struct Entry {
    SlotId slot{};
    Row row;
    Age age;
  };

  // Most of them are never touched.
  static uint64_t bytes_for(uint32_t slots);

  // Keeps nothing.
  CopyTable() = default;
  // `memory` is aligned as malloc's is, and holds zeros. `id` is random, and not zero.
  static CopyTable create(MutableByteSpan memory, uint64_t pool_bytes, uint64_t id);
  // Checks all of it. An error says why its pool cannot be trusted.
  static Result<CopyTable> open(MutableByteSpan memory);

  bool keeps() const { return !memory_.empty(); }
  // Leaves it as a kill would. Call it before the owner is taken apart, which would let go of much.
  void close() { *this = {}; }
  // What the masters know the pool by. Zero if it keeps nothing.
  uint64_t id() const { return shape_.id; }
  void set_id(uint64_t id);
  uint64_t pool_bytes() const { return shape_.pool_bytes; }
  void grow_pool(uint64_t bytes);

  // The rows that `open` has found, in the order of their places. None overlaps another.
  const std::vector<Entry>& found() const { return found_; }
  void move_found(size_t index, uint64_t offset);  // But not past another.
  void forget_found() { found_ = {}; }
  // Empty if the slot has no room.
  void set_row(SlotId slot, const std::optional<Row>& row);
  void set_being_sent(SlotId slot, bool is_being_sent);
  // A hint, which nothing checks. It lasts as long as the slot has a row.
  void set_age(SlotId slot, const Age& age);

  // Another hint: see DiskCatchUp. It stands until a run says otherwise, and is false in a new
  // table.
  bool has_disk_kept_up() const;
  void set_disk_has_kept_up(bool has_kept_up);
  // A hint that no run has begun to write the slot's value to a disk. It is false for a new value.
  bool is_unwritten(SlotId slot) const;
  void set_unwritten(SlotId slot, bool is_unwritten);

  protocol::FleetId fleet() const { return shape_.fleet; }  // Zero until an owner has said.
  void set_fleet(protocol::FleetId fleet);
  std::vector<ObservedCommit> observed_commits() const;  // By group.
  void set_observed_commit(GroupId group, const ObservedCommit& observed_commit);

 private:
  struct Shape {
    uint64_t id = 0;
    protocol::FleetId fleet{};
    uint64_t pool_bytes = 0;
    // So many cells have ever been written. Zeros in their place are damage.
    uint32_t rows = 0;
    uint32_t groups = 0;
  };
  template <class Content>
  struct Cell;
  struct Journal;
  struct Header;
  struct Line;

  explicit CopyTable(MutableByteSpan memory) : memory_(memory) {}

  Header& header() const;
  Line& line(uint32_t slot) const;
  template <class Content>
  void write(Cell<Content>& cell, const Content& content);
  void replay();
  Result<> check_header();
  Result<> find_rows();

  MutableByteSpan memory_;
  Shape shape_;
  std::vector<Entry> found_;
};

}  // namespace poolkv::owner
