#include "sim/memory_drive.h"

#include "base/checksum.h"
#include "sim/owner_process.h"

namespace poolkv::sim {

using owner::DiskEntry;
using owner::DiskOpId;
using owner::DiskResult;
using owner::kDiskPageBytes;

namespace {

constexpr Duration kSyncInterval = 1s;
constexpr Duration kLookAgainWhileHung = 50ms;

std::vector<uint32_t> pages_of(const DiskEntry& entry) {
  std::vector<uint32_t> pages;
  for (const owner::PageRun run : entry.runs) {
    for (uint32_t page = run.first; page < run.first + run.count; ++page) {
      pages.push_back(page);
    }
  }
  return pages;
}

bool overlap(const DiskEntry& one, const DiskEntry& other) {
  const std::vector<uint32_t> pages = pages_of(one);
  return one.row == other.row || std::ranges::find_first_of(pages, pages_of(other)) != pages.end();
}

}  // namespace

void MemoryDrive::on_kill() {
  under_way_.clear();
  harmed_pages_.clear();
}

// Each page and row that has changed since the sync is kept, lost or torn, whatever their order.
void MemoryDrive::lose_power() {
  for (const auto& [number, row] : contents_.rows) {
    if (world_.chance(0.6)) {
      synced_.rows[number] = row;
    }
  }
  for (const auto& [number, page] : contents_.pages) {
    std::shared_ptr<const Bytes>& kept = synced_.pages[number];
    if (kept == page || world_.chance(0.6)) {
      kept = page;
      continue;
    }
    Bytes torn = kept ? *kept : Bytes(kDiskPageBytes);
    std::copy_n(page->begin(), world_.chance(0.5) ? kDiskPageBytes / 8 : 0, torn.begin());
    kept = std::make_shared<Bytes>(std::move(torn));
  }
  contents_ = synced_;
}

void MemoryDrive::flip_a_bit() {
  if (contents_.pages.empty()) {
    return;
  }
  auto& [number, page] =
      *std::next(contents_.pages.begin(),
                 static_cast<std::ptrdiff_t>(world_.random.below(contents_.pages.size())));
  Bytes flipped = *page;
  flipped[world_.random.below(flipped.size())] ^= std::byte{1};
  synced_.pages[number] = page = std::make_shared<Bytes>(std::move(flipped));
  if (owner_.is_running()) {
    harmed_pages_.insert(number);
  }
}

bool MemoryDrive::is_intact(const DiskEntry& entry) const {
  return crc32c(bytes_of(entry)) == entry.value.checksum;
}

bool MemoryDrive::has_row(const DiskEntry& entry) const {
  const auto row = contents_.rows.find(entry.row);
  return row != contents_.rows.end() && row->second.entry.value == entry.value &&
         pages_of(row->second.entry) == pages_of(entry);
}

bool MemoryDrive::was_harmed(const DiskEntry& entry) const {
  return std::ranges::any_of(pages_of(entry),
                             [&](uint32_t page) { return harmed_pages_.contains(page); });
}

void MemoryDrive::open(protocol::FleetId fleet) {
  step([this, fleet] {
    if (faults.is_unusable) {
      owner_.core().on_disk_opened(std::nullopt, owner_.clock());
      return;
    }
    if (contents_.fleet != fleet) {
      replace({.fleet = fleet});
    }
    std::vector<Row> rows;
    for (const auto& [number, row] : contents_.rows) {
      rows.push_back(row);
    }
    std::ranges::stable_sort(rows, std::greater(), &Row::sequence);
    last_sequence_ = rows.empty() ? 0 : rows.front().sequence;
    std::vector<DiskEntry> entries;
    std::ranges::transform(rows, std::back_inserter(entries), &Row::entry);
    owner_.core().on_disk_opened(std::move(entries), owner_.clock());
    keep_syncing();
  });
}

// The pool is read as late as the interface allows.
void MemoryDrive::write(DiskOpId id, const DiskEntry& entry, Extent from) {
  begin(id, {entry, true, Extent{from.offset, entry.value.size}});
  step([this, id] {
    const Operation& operation = under_way_.at(id);
    if (!operation.extent || faults.is_full) {
      end(id, DiskResult::kFailed);
      return;
    }
    const ByteSpan source = owner_.pool()->bytes(*operation.extent);
    if (crc32c(source) != operation.entry.value.checksum) {
      world_.require(cluster_.oracle.is_rotten(source), "a slot was reused while it was written");
      end(id, DiskResult::kMismatch);
      return;
    }
    step([this, id, bytes = Bytes(source.begin(), source.end())] { write_pages(id, bytes); });
  });
}

void MemoryDrive::read(DiskOpId id, const DiskEntry& entry, std::optional<Extent> into) {
  begin(id, {entry, false, into});
  step([this, id] {
    const Operation& operation = under_way_.at(id);
    const Bytes bytes = bytes_of(operation.entry);
    if (operation.extent) {
      std::ranges::copy(bytes, owner_.pool()->bytes(*operation.extent).begin());
    }
    const bool fails = world_.chance(faults.errors);
    const bool matches = crc32c(bytes) == operation.entry.value.checksum;
    if (fails || (!matches && was_harmed(operation.entry))) {
      cluster_.oracle.on_unreadable(owner_.incarnation(), operation.entry.value.id);
    }
    const DiskResult result = matches ? DiskResult::kDone : DiskResult::kMismatch;
    end(id, fails ? DiskResult::kFailed : result);
  });
}

void MemoryDrive::begin(DiskOpId id, const Operation& operation) {
  for (const auto& [other_id, other] : under_way_) {
    world_.require(
        !(operation.is_write || other.is_write) || !overlap(operation.entry, other.entry),
        "a disk's page or row was written while another operation used it");
  }
  for (const uint32_t page : pages_of(operation.entry)) {
    world_.require(page < owner_.disk_bytes() / kDiskPageBytes, "a page lies beyond the disk");
  }
  under_way_[id] = operation;
}

void MemoryDrive::step(const Action& action) {
  const Duration delay =
      faults.is_hung ? kLookAgainWhileHung : world_.between(10us, faults.longest_step);
  owner_.after(delay, [this, action] { faults.is_hung ? step(action) : action(); });
}

void MemoryDrive::write_pages(DiskOpId id, const Bytes& bytes) {
  ByteSpan rest = bytes;
  for (const uint32_t number : pages_of(under_way_.at(id).entry)) {
    if (world_.chance(faults.errors)) {
      end(id, DiskResult::kFailed);
      return;
    }
    Bytes page(kDiskPageBytes);
    const size_t size = std::min(rest.size(), page.size());
    std::ranges::copy(rest.first(size), page.begin());
    rest = rest.subspan(size);
    if (world_.chance(faults.lost_writes)) {
      harmed_pages_.insert(number);
    } else {
      harmed_pages_.erase(number);
      contents_.pages[number] = std::make_shared<Bytes>(std::move(page));
    }
  }
  step([this, id] { write_row(id); });
}

void MemoryDrive::write_row(DiskOpId id) {
  if (const DiskEntry& entry = under_way_.at(id).entry; !world_.chance(faults.lost_writes)) {
    contents_.rows[entry.row] = {++last_sequence_, entry};
  }
  end(id, DiskResult::kDone);
}

// The core hears of it a little later, and may abandon it meanwhile.
void MemoryDrive::end(DiskOpId id, DiskResult result) {
  owner_.after(world_.between(0us, 100us), [this, id, result] {
    const Operation operation = under_way_.extract(id).mapped();
    if (result == DiskResult::kDone && operation.extent) {
      ++(operation.is_write ? world_.tally.disk_writes : world_.tally.disk_loads);
    }
    owner_.core().on_disk_done(id, result, owner_.clock());
  });
}

void MemoryDrive::keep_syncing() {
  owner_.after(kSyncInterval, [this] {
    if (!faults.is_hung) {
      sync();
    }
    keep_syncing();
  });
}

Bytes MemoryDrive::bytes_of(const DiskEntry& entry) const {
  Bytes bytes;
  for (const uint32_t number : pages_of(entry)) {
    if (const auto page = contents_.pages.find(number); page != contents_.pages.end()) {
      bytes.insert(bytes.end(), page->second->begin(), page->second->end());
    } else {
      bytes.resize(bytes.size() + kDiskPageBytes);
    }
  }
  bytes.resize(entry.value.size);
  return bytes;
}

}  // namespace poolkv::sim
