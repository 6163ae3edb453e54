#include "master/core/shard_state/record_page.h"

#include <algorithm>
#include <bit>
#include <climits>
#include <cstring>
#include <utility>

namespace poolkv::master {

using protocol::Record;

namespace {

// Doubling would waste a third of the master's memory.
constexpr size_t kGrowthStep = 8;
// Without a limit, each page would stay as large as it has ever been, and memory would creep up.
constexpr size_t kMostFreeSlots = kGrowthStep * 3 / 2;
static_assert(kGrowthStep * sizeof(uint16_t) % alignof(Record) == 0);
static_assert(std::is_trivially_copyable_v<Record>);

// The page comes from the low bits of `low`, and the shard from the top of `high`.
uint16_t tag_of(const Digest& key) {
  return static_cast<uint16_t>(key.low >> 48);
}

}  // namespace

std::unique_ptr<RecordPage> RecordPage::make(std::span<const Record> records,
                                             const Ghosts& ghosts) {
  const auto capacity =
      static_cast<uint32_t>((records.size() + kMostFreeSlots) / kGrowthStep * kGrowthStep);
  std::unique_ptr<RecordPage> page(new (capacity) RecordPage(ghosts, capacity));
  std::fill_n(page->tags(), capacity, 0);
  page->size_ = static_cast<uint32_t>(records.size());
  std::ranges::transform(records, page->tags(),
                         [](const Record& record) { return tag_of(record.value.key); });
  std::ranges::copy(records, page->slots());
  return page;
}

void* RecordPage::operator new(size_t bytes, uint32_t capacity) {
  return ::operator new(bytes + capacity * (sizeof(uint16_t) + sizeof(Record)));
}

bool RecordPage::is_oversized() const {
  return capacity_ > size_ + kMostFreeSlots;
}

const Record* RecordPage::find(const Digest& key) const {
  const size_t at = slot_of(key);
  return at < size_ ? &slots()[at] : nullptr;
}

const Record* RecordPage::guess(const Digest& key) const {
  const size_t at = find_tag(key, 0);
  return at < size_ ? &slots()[at] : nullptr;
}

void RecordPage::put(size_t slot, const Record& record) {
  tags()[slot] = tag_of(record.value.key);
  slots()[slot] = record;
  size_ += slot == size_ ? 1 : 0;
}

void RecordPage::erase(size_t slot) {
  --size_;
  tags()[slot] = tags()[size_];
  slots()[slot] = slots()[size_];
}

uint16_t* RecordPage::tags() const {
  return reinterpret_cast<uint16_t*>(const_cast<RecordPage*>(this) + 1);
}

Record* RecordPage::slots() const {
  return reinterpret_cast<Record*>(tags() + capacity_);
}

// The size if there is none. It compares a step's tags at once.
size_t RecordPage::find_tag(const Digest& key, size_t from) const {
  using Tags = uint16_t __attribute__((vector_size(kGrowthStep * sizeof(uint16_t))));
  using Matches = uint8_t __attribute__((vector_size(kGrowthStep)));
  static_assert(std::endian::native == std::endian::little);
  uint64_t wanted = ~uint64_t{0} << (from % kGrowthStep * CHAR_BIT);
  for (size_t first = from / kGrowthStep * kGrowthStep; first < size_; first += kGrowthStep) {
    Tags some;
    std::memcpy(&some, tags() + first, sizeof(some));
    const auto bytes =
        std::bit_cast<uint64_t>(__builtin_convertvector(some == tag_of(key), Matches));
    if (const uint64_t matches = bytes & std::exchange(wanted, ~uint64_t{0}); matches != 0) {
      return std::min<size_t>(first + std::countr_zero(matches) / CHAR_BIT, size_);
    }
  }
  return size_;
}

size_t RecordPage::slot_of(const Digest& key) const {
  size_t at = find_tag(key, 0);
  while (at < size_ && slots()[at].value.key != key) {
    at = find_tag(key, at + 1);
  }
  return at;
}

}  // namespace poolkv::master
