#pragma once

#include <map>
#include <memory>

#include "owner/core/disk/drive.h"
#include "sim/world.h"

namespace poolkv::sim {

std::vector<uint32_t> pages_of(const owner::DiskRow& row);
std::vector<owner::DiskRowId> places_of(const owner::DiskRow& row);  // In the index.
bool lies_within(const owner::DiskRow& row, uint32_t pages);
// Stands for the real hash. No two values of one run have the same checksum.
owner::DiskHash hash_of(WriteId value, ByteSpan bytes);

// What is on an owner's disk at one moment. Pages are shared and never changed, so a copy is cheap.
struct DiskImage {
  struct Row {
    uint64_t label_id = 0;
    uint64_t sequence = 0;
    owner::DiskRow row;  // A tail has that of its value too, under another id.
  };

  owner::DiskLabel label;
  owner::DiskLabel label_before;
  uint64_t syncs = 0;
  std::map<owner::DiskRowId, Row> rows;             // With the tails.
  std::vector<std::shared_ptr<const Bytes>> pages;  // Null until it is written.

  owner::DiskContents contents() const;
  bool has_tails_of(const Row& written) const;
  Bytes bytes_of(const owner::DiskRow& row) const;
  bool is_intact(const owner::DiskRow& row) const;

  void set_label(const owner::DiskLabel& next) {
    label_before = std::exchange(label, next);
    ++syncs;
  }
  void resize(uint32_t count);
  void damage_label();
  void flip_bit(uint32_t page, World& world);
  // As a power loss does: of the changes up to `later`, any are kept, lost or torn.
  void take_part_of(const DiskImage& later, World& world);
};

}  // namespace poolkv::sim
