#include "master/core/shard_state/record_page.h"

#include <algorithm>

namespace poolkv::master {

using protocol::Record;

namespace {

// Doubling would waste a third of the master's memory.
constexpr size_t kGrowthStep = 8;
static_assert(kGrowthStep * sizeof(uint16_t) % alignof(Record) == 0);
static_assert(std::is_trivially_copyable_v<Record>);

// The page comes from the low bits of `low`, and the shard from the top of `high`.
uint16_t tag_of(const Digest& key) {
  return static_cast<uint16_t>(key.low >> 48);
}

}  // namespace

std::shared_ptr<RecordPage> RecordPage::make(std::span<const Record> records, const Ghosts& ghosts,
                                             uint64_t generation) {
  const size_t capacity = (records.size() + kGrowthStep * 3 / 2) / kGrowthStep * kGrowthStep;
  const size_t bytes = sizeof(RecordPage) + capacity * (sizeof(uint16_t) + sizeof(Record));
  const auto memory = std::make_shared_for_overwrite<uint64_t[]>(bytes / sizeof(uint64_t));
  auto* page = new (memory.get()) RecordPage(ghosts, generation, static_cast<uint32_t>(capacity));
  page->size_ = static_cast<uint32_t>(records.size());
  std::ranges::transform(records, page->tags(),
                         [](const Record& record) { return tag_of(record.value.key); });
  std::ranges::copy(records, page->slots());
  return {memory, page};
}

const Record* RecordPage::find(const Digest& key) const {
  const size_t at = position_of(key);
  return at < size_ ? &slots()[at] : nullptr;
}

const Record* RecordPage::guess(const Digest& key) const {
  const size_t at = find_tag(key, 0);
  return at < size_ ? &slots()[at] : nullptr;
}

bool RecordPage::put(const Record& record) {
  const size_t at = position_of(record.value.key);
  tags()[at] = tag_of(record.value.key);
  slots()[at] = record;
  const bool is_new = at == size_;
  size_ += is_new ? 1 : 0;
  return is_new;
}

bool RecordPage::erase(const Digest& key) {
  const size_t at = position_of(key);
  if (at == size_) {
    return false;
  }
  --size_;
  tags()[at] = tags()[size_];
  slots()[at] = slots()[size_];
  return true;
}

uint16_t* RecordPage::tags() const {
  return reinterpret_cast<uint16_t*>(const_cast<RecordPage*>(this) + 1);
}

Record* RecordPage::slots() const {
  return reinterpret_cast<Record*>(tags() + capacity_);
}

size_t RecordPage::find_tag(const Digest& key, size_t from) const {
  return std::find(tags() + from, tags() + size_, tag_of(key)) - tags();
}

// The size if the key is not here.
size_t RecordPage::position_of(const Digest& key) const {
  size_t at = find_tag(key, 0);
  while (at < size_ && slots()[at].value.key != key) {
    at = find_tag(key, at + 1);
  }
  return at;
}

}  // namespace poolkv::master
