// The index file: a header of one page, and then rows of one size. Each begins with a checksum of
// the rest of it, and is padded with zeros, where a later format may add fields.
#pragma once

#include <string>

#include "owner/core/disk/drive.h"

namespace poolkv::owner {

// Raise it with any change that makes older rows mean something else. That empties every disk.
inline constexpr uint32_t kDiskFormat = 1;
inline constexpr size_t kIndexHeaderBytes = kDiskPageBytes;
// It divides a sector, so a power loss does not tear a row.
inline constexpr size_t kIndexRowBytes = 128;

struct IndexHeader {
  // These two come first in every format, so that any version can tell whose disk it is.
  uint32_t format = kDiskFormat;
  std::string owner;
  protocol::FleetId fleet{};
  uint64_t disk_bytes = 0;
};

struct IndexRow {
  uint64_t sequence = 0;  // Counts the disk's writes, across runs.
  DiskEntry entry;
};

constexpr uint64_t offset_of(SlotId row) {
  return kIndexHeaderBytes + uint64_t{raw(row)} * kIndexRowBytes;
}

Bytes encode_header(const IndexHeader& header);
std::optional<IndexHeader> decode_header(ByteSpan bytes);

Bytes encode_row(const IndexRow& row);
// Empty unless the row is whole, and has just the pages that it needs, all among the first `pages`.
std::optional<IndexRow> decode_row(ByteSpan bytes, SlotId row, uint64_t pages);

}  // namespace poolkv::owner
