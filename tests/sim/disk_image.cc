#include "sim/disk_image.h"

#include <algorithm>

#include "base/checksum.h"

namespace poolkv::sim {

using owner::kDiskPageBytes;

namespace {

constexpr size_t kSectorBytes = 512;

}  // namespace

std::vector<uint32_t> pages_of(const owner::DiskRow& row) {
  std::vector<uint32_t> pages;
  for (const owner::PageRun run : row.runs) {
    for (uint32_t page = run.first; page < run.first + run.count; ++page) {
      pages.push_back(page);
    }
  }
  return pages;
}

std::vector<owner::DiskRowId> places_of(const owner::DiskRow& row) {
  std::vector<owner::DiskRowId> places = row.tails;
  places.push_back(row.id);
  return places;
}

bool lies_within(const owner::DiskRow& row, uint32_t pages) {
  return raw(std::ranges::max(places_of(row))) < pages &&
         std::ranges::all_of(pages_of(row), [&](uint32_t page) { return page < pages; });
}

owner::DiskHash hash_of(WriteId value, ByteSpan bytes) {
  return {value.sequence, uint64_t{raw(value.writer)} << 32 | crc32c(bytes)};
}

owner::DiskContents DiskImage::contents() const {
  std::map<uint64_t, const owner::DiskRow*, std::greater<>> newest_first;
  for (const auto& [id, written] : rows) {
    if (written.label_id == label.id && written.row.id == id && has_tails_of(written)) {
      newest_first[written.sequence] = &written.row;
    }
  }
  owner::DiskContents contents{.label = label, .syncs = syncs};
  for (const auto& [sequence, row] : newest_first) {
    contents.rows.push_back(*row);
  }
  return contents;
}

bool DiskImage::has_tails_of(const Row& written) const {
  return std::ranges::all_of(written.row.tails, [&](owner::DiskRowId tail) {
    return rows.contains(tail) && rows.at(tail).sequence == written.sequence;
  });
}

Bytes DiskImage::bytes_of(const owner::DiskRow& row) const {
  Bytes bytes;
  for (const uint32_t number : pages_of(row)) {
    if (const auto& page = pages.at(number)) {
      bytes.insert(bytes.end(), page->begin(), page->end());
    } else {
      bytes.resize(bytes.size() + kDiskPageBytes);
    }
  }
  bytes.resize(row.value.size);
  return bytes;
}

bool DiskImage::is_intact(const owner::DiskRow& row) const {
  return hash_of(row.value.id, bytes_of(row)) == row.hash;
}

void DiskImage::resize(uint32_t count) {
  pages.resize(count);
  std::erase_if(rows, [&](const auto& entry) { return !lies_within(entry.second.row, count); });
}

void DiskImage::damage_label() {
  label = label_before;
  label.is_closed_cleanly = false;
}

void DiskImage::flip_bit(uint32_t page, World& world) {
  if (pages[page]) {
    Bytes flipped = *pages[page];
    flipped[world.random.below(flipped.size())] ^= std::byte{1};
    pages[page] = std::make_shared<Bytes>(std::move(flipped));
  }
}

void DiskImage::take_part_of(const DiskImage& later, World& world) {
  const double share = world.random.fraction();
  std::erase_if(rows, [&](const auto& row) {
    return !later.rows.contains(row.first) && world.chance(share);
  });
  for (const auto& [id, row] : later.rows) {
    if (world.chance(share)) {
      rows[id] = row;
    }
  }
  for (size_t number = 0; number < pages.size(); ++number) {
    if (pages[number] == later.pages[number] || world.chance(share)) {
      pages[number] = later.pages[number];
    } else if (world.chance(0.5)) {
      Bytes torn = pages[number] ? *pages[number] : Bytes(kDiskPageBytes);
      std::copy_n(later.pages[number]->begin(), kSectorBytes, torn.begin());
      pages[number] = std::make_shared<Bytes>(std::move(torn));
    }
  }
}

}  // namespace poolkv::sim
