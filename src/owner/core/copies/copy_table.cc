#include "owner/core/copies/copy_table.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>

#include "base/check.h"
#include "base/checksum.h"
#include "base/pages.h"
#include "pool/shared_index_writer.h"

namespace poolkv::owner {
namespace {

// Raise it with any change to a structure below, or to one that they contain. An owner drops the
// pool of another layout, so a release must go on reading that of the one before.
constexpr uint64_t kTableLayout = 1;

constexpr size_t kLargestCell = 88;
constexpr uint32_t kUnwritten = 0x6e6f6e65;  // Damage is unlikely to make it.

// A process that is killed has made exactly the stores before some instruction, so only the
// compiler could change their order.
void keep_order() {
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// A cell that is right in another place is wrong in this one.
uint32_t checksum_at(uint64_t place, const void* content, size_t size) {
  return crc32c({static_cast<const std::byte*>(content), size}, ~static_cast<uint32_t>(place));
}

Error damaged(const std::string& part) {
  return {ErrorCode::kSystem, "its table of copies is damaged in " + part};
}

bool lies_within_segment(const Row& row, uint64_t end, uint64_t pool_bytes) {
  return row.offset % pool::kPageBytes == 0 && row.offset < pool_bytes && end <= pool_bytes &&
         row.offset / pool::kSegmentBytes == (end - 1) / pool::kSegmentBytes;
}

}  // namespace

template <class Content>
struct CopyTable::Cell {
  static_assert(std::is_trivially_copyable_v<Content>);

  bool is_intact(ByteSpan memory) const {
    const auto place = reinterpret_cast<const std::byte*>(this) - memory.data();
    return checksum == checksum_at(place, &content, sizeof content);
  }

  Content content;
  uint32_t checksum;
  uint32_t hint;  // Unchecked. In every release, a write of a row leaves zero here.
};

// The change that is being made, if `size` is not zero.
struct CopyTable::Journal {
  uint64_t size;
  uint64_t place;
  std::array<std::byte, kLargestCell> cell;
};

struct CopyTable::Header {
  uint64_t layout;  // Comes first in every layout.
  Journal journal;
  uint64_t has_disk_kept_up;
  Cell<Shape> shape;
  std::array<Cell<ObservedCommit>, protocol::kMaxShards + 1> observed_commits;
};

struct CopyTable::Line {
  struct Place {
    Row row;
    bool is_taken = false;
  };

  Cell<Place> cell;
  Age age;
};

uint64_t CopyTable::bytes_for(uint32_t slots) {
  static_assert(sizeof(Line) == 96 && sizeof(ObservedCommit) == 72, "see kTableLayout");
  static_assert(offsetof(Header, shape) == 120, "see kTableLayout");
  static_assert(offsetof(Cell<Line::Place>, hint) == offsetof(Cell<ObservedCommit>, hint),
                "or the journal would carry another cell's bytes into a row's hint");
  return sizeof(Header) + uint64_t{slots} * sizeof(Line);
}

CopyTable CopyTable::create(MutableByteSpan memory, uint64_t pool_bytes, uint64_t id) {
  POOLKV_CHECK(id != 0 && memory.size() >= bytes_for(pool::slot_limit(pool_bytes)));
  CopyTable table(memory);
  table.shape_.id = id;
  table.grow_pool(pool_bytes);
  table.header().layout = kTableLayout;
  return table;
}

Result<CopyTable> CopyTable::open(MutableByteSpan memory) {
  CopyTable table(memory);
  if (memory.size() < sizeof(Header) || table.header().layout != kTableLayout) {
    return Error{ErrorCode::kSystem, "its table of copies is damaged, or has another layout"};
  }
  table.replay();
  Result<> checked = table.check_header();
  if (checked) {
    checked = table.find_rows();
  }
  if (!checked) {
    return checked.error();
  }
  return table;
}

bool CopyTable::has_disk_kept_up() const {
  return keeps() && header().has_disk_kept_up == 1;
}

void CopyTable::set_disk_has_kept_up(bool has_kept_up) {
  if (keeps()) {
    header().has_disk_kept_up = has_kept_up ? 1 : 0;
  }
}

bool CopyTable::is_unwritten(SlotId slot) const {
  return keeps() && line(raw(slot)).cell.hint == kUnwritten;
}

void CopyTable::set_unwritten(SlotId slot, bool is_unwritten) {
  if (keeps()) {
    line(raw(slot)).cell.hint = is_unwritten ? kUnwritten : 0;
  }
}

CopyTable::Header& CopyTable::header() const {
  return *reinterpret_cast<Header*>(memory_.data());
}

CopyTable::Line& CopyTable::line(uint32_t slot) const {
  POOLKV_CHECK(bytes_for(slot + 1) <= memory_.size());
  return reinterpret_cast<Line*>(memory_.data() + sizeof(Header))[slot];
}

template <class Content>
void CopyTable::write(Cell<Content>& cell, const Content& content) {
  static_assert(sizeof cell <= kLargestCell);
  Journal& journal = header().journal;
  journal.place = reinterpret_cast<std::byte*>(&cell) - memory_.data();
  std::memcpy(journal.cell.data(), &content, sizeof content);
  const uint32_t checksum = checksum_at(journal.place, journal.cell.data(), sizeof content);
  std::memcpy(&journal.cell[offsetof(Cell<Content>, checksum)], &checksum, sizeof checksum);
  keep_order();
  journal.size = sizeof cell;
  keep_order();
  std::memcpy(static_cast<void*>(&cell), journal.cell.data(), sizeof cell);
  keep_order();
  journal.size = 0;
  keep_order();
}

// What a damaged journal writes fails the checksum of the cell that it lands in.
void CopyTable::replay() {
  Journal& journal = header().journal;
  if (journal.size <= kLargestCell && journal.place >= offsetof(Header, shape) &&
      journal.place <= memory_.size() - journal.size) {
    std::memcpy(&memory_[journal.place], journal.cell.data(), journal.size);
  }
  keep_order();
  journal.size = 0;
}

Result<> CopyTable::check_header() {
  const Header& cells = header();
  shape_ = cells.shape.content;
  if (!cells.shape.is_intact(memory_) || shape_.groups > cells.observed_commits.size() ||
      bytes_for(shape_.rows) > memory_.size()) {
    return damaged("its header");
  }
  for (const Cell<ObservedCommit>& observed_commit :
       std::span(cells.observed_commits).first(shape_.groups)) {
    if (!observed_commit.is_intact(memory_)) {
      return damaged("its sightings");
    }
  }
  return {};
}

Result<> CopyTable::find_rows() {
  size_t taken = 0;
  for (uint32_t slot = 0; slot < shape_.rows; ++slot) {
    if (!line(slot).cell.is_intact(memory_)) {
      return damaged("row " + std::to_string(slot));
    }
    taken += line(slot).cell.content.is_taken ? 1 : 0;
  }
  found_.reserve(taken);
  prefer_huge_pages(found_, taken);
  for (uint32_t slot = 0; slot < shape_.rows; ++slot) {
    const auto& [cell, age] = line(slot);
    if (cell.content.is_taken) {
      found_.push_back({SlotId{slot}, cell.content.row, age});
    }
  }
  std::ranges::sort(found_, {}, [](const Entry& entry) { return entry.row.offset; });
  uint64_t end = 0;
  for (const auto& [slot, row, age] : found_) {
    const bool overlaps = row.offset < std::exchange(end, row.offset + std::max(row.size, 1U));
    if (overlaps || !lies_within_segment(row, end, shape_.pool_bytes)) {
      return damaged("the place of row " + std::to_string(raw(slot)));
    }
  }
  return {};
}

void CopyTable::grow_pool(uint64_t bytes) {
  shape_.pool_bytes = bytes;
  write(header().shape, shape_);
}

void CopyTable::move_found(size_t index, uint64_t offset) {
  found_[index].row.offset = offset;
  set_row(found_[index].slot, found_[index].row);
}

void CopyTable::set_row(SlotId slot, const std::optional<Row>& row) {
  if (!keeps() || (!row && raw(slot) >= shape_.rows)) {
    return;
  }
  if (raw(slot) >= shape_.rows) {
    for (; shape_.rows <= raw(slot); ++shape_.rows) {
      write(line(shape_.rows).cell, {});
    }
    write(header().shape, shape_);
  }
  auto& [cell, age] = line(raw(slot));
  if (!cell.content.is_taken) {
    age = {};
  }
  if (cell.content.is_taken != row.has_value() || (row && cell.content.row != *row)) {
    const uint32_t hint = row && row->value == cell.content.row.value ? cell.hint : 0;
    write(cell, {row.value_or(Row{}), row.has_value()});
    cell.hint = hint;
  }
}

void CopyTable::set_being_sent(SlotId slot, bool is_being_sent) {
  if (keeps()) {
    Row row = line(raw(slot)).cell.content.row;
    row.is_being_sent = is_being_sent;
    set_row(slot, row);
  }
}

void CopyTable::set_age(SlotId slot, const Age& age) {
  if (keeps()) {
    line(raw(slot)).age = age;
  }
}

void CopyTable::set_id(uint64_t id) {
  if (keeps()) {
    shape_.id = id;
    write(header().shape, shape_);
  }
}

void CopyTable::set_fleet(protocol::FleetId fleet) {
  if (keeps()) {
    shape_.fleet = fleet;
    write(header().shape, shape_);
  }
}

std::vector<ObservedCommit> CopyTable::observed_commits() const {
  std::vector<ObservedCommit> observed_commits;
  for (uint32_t group = 0; group < shape_.groups; ++group) {
    observed_commits.push_back(header().observed_commits[group].content);
  }
  return observed_commits;
}

void CopyTable::set_observed_commit(GroupId group, const ObservedCommit& observed_commit) {
  if (!keeps() || raw(group) > protocol::kMaxShards) {
    return;
  }
  write(header().observed_commits[raw(group)], observed_commit);
  if (raw(group) >= shape_.groups) {
    for (uint32_t unseen = shape_.groups; unseen < raw(group); ++unseen) {
      write(header().observed_commits[unseen], {});
    }
    shape_.groups = raw(group) + 1;
    write(header().shape, shape_);
  }
}

}  // namespace poolkv::owner
