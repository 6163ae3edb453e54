#include "master/core/shard_state/record_table.h"

#include <algorithm>
#include <bit>

namespace poolkv::master {

using protocol::Record;

namespace {

constexpr size_t kMeanRecordsPerPage = 64;
constexpr size_t kMostRecordsPerPage = 1024;  // A page that is next to be split has about 128.
constexpr size_t kUsualTagBytes = 160;

// A key's ghost lies in a short queue, newest first, so that all are forgotten at about the same
// age. Forgetting at random would leave a gap in nearly every long chain.
constexpr size_t kGhostsPerQueue = 16;

size_t ghost_index(const Digest& key) {
  return (key.high >> 16) * kGhostsPerQueue % RecordTable::Ghosts::kCount;
}

uint16_t ghost_tag(const Digest& key) {
  return static_cast<uint16_t>(key.high);
}

}  // namespace

RecordTable RecordTable::blank() {
  RecordTable table;
  table.pages_.clear();
  return table;
}

const Record* RecordTable::find(const Digest& key) const {
  return pages_[page_of(key)]->find(key);
}

bool RecordTable::has_room_for(const Digest& key) const {
  return pages_[page_of(key)]->records().size() < kMostRecordsPerPage;
}

void RecordTable::put(const Record& record) {
  const size_t index = page_of(record.value.key);
  if (std::shared_ptr<RecordPage>& page = pages_[index]; page->is_full()) {
    page = RecordPage::make(page->records(), page->ghosts(), generation_);
  }
  if (writable(index).put(record) && ++size_ > pages_.size() * kMeanRecordsPerPage) {
    split_next_page();
  }
}

void RecordTable::erase(const Digest& key) {
  size_ -= writable(page_of(key)).erase(key) ? 1 : 0;
}

MemoryRange RecordTable::to_prefetch(const Digest& key, int step) const {
  const RecordPage& page = *pages_[page_of(key)];
  if (step == 0) {
    return {page.front(), kUsualTagBytes};
  }
  const Record* record = page.guess(key);
  return {record, record != nullptr ? sizeof(Record) : 0};
}

void RecordTable::prefetch_for_change(const Digest& key, int step) const {
  prefetch(to_prefetch(key, step));
  const RecordPage& page = *pages_[page_of(key)];
  if (step == 0) {
    __builtin_prefetch(&page.ghosts().tags[ghost_index(key)]);
    __builtin_prefetch(&page.ghosts().last_uses[ghost_index(key)]);
  } else if (!page.records().empty()) {
    // A put adds after the last record, and an erase moves that.
    prefetch({&page.records().back(), 2 * sizeof(Record)});
  }
}

void RecordTable::remember_evicted(const Digest& key, protocol::LastUse last_use) {
  const auto push = [&](auto& all, auto newest) {
    const auto queue = std::span(all).subspan(ghost_index(key), kGhostsPerQueue);
    std::shift_right(queue.begin(), queue.end(), 1);
    queue.front() = newest;
  };
  Ghosts& ghosts = writable(page_of(key)).ghosts();
  push(ghosts.tags, ghost_tag(key));
  push(ghosts.last_uses, last_use);
}

protocol::LastUse RecordTable::last_use_of_evicted(const Digest& key) const {
  const Ghosts& ghosts = pages_[page_of(key)]->ghosts();
  for (size_t index = ghost_index(key); index < ghost_index(key) + kGhostsPerQueue; ++index) {
    if (ghosts.tags[index] == ghost_tag(key)) {
      return ghosts.last_uses[index];
    }
  }
  return protocol::LastUse::kUnknown;
}

std::vector<std::shared_ptr<const RecordPage>> RecordTable::freeze() {
  ++generation_;
  return {pages_.begin(), pages_.end()};
}

void RecordTable::append_page(std::span<const Record> records, const Ghosts& ghosts) {
  size_ += records.size();
  pages_.push_back(RecordPage::make(records, ghosts, generation_));
}

size_t RecordTable::page_of(const Digest& key) const {
  const size_t mask = std::bit_ceil(pages_.size()) - 1;
  const size_t index = key.low & mask;
  return index < pages_.size() ? index : index & (mask >> 1);
}

RecordPage& RecordTable::writable(size_t index) {
  std::shared_ptr<RecordPage>& page = pages_[index];
  if (page->generation() != generation_) {
    page = RecordPage::make(page->records(), page->ghosts(), generation_);
  }
  return *page;
}

void RecordTable::split_next_page() {
  const size_t bit = std::bit_floor(pages_.size());
  const size_t index = pages_.size() - bit;
  const std::shared_ptr<const RecordPage> old = pages_[index];
  std::vector<Record> staying;
  std::vector<Record> moving;
  for (const Record& record : old->records()) {
    ((record.value.key.low & bit) != 0 ? moving : staying).push_back(record);
  }
  pages_[index] = RecordPage::make(staying, old->ghosts(), generation_);
  pages_.push_back(RecordPage::make(moving, old->ghosts(), generation_));
}

}  // namespace poolkv::master
