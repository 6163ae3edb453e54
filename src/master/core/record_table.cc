#include "master/core/record_table.h"

#include <bit>

namespace poolkv::master {

using protocol::Record;

namespace {

constexpr size_t kMeanRecordsPerPage = 128;
constexpr size_t kGrowthStep = 16;  // Doubling would waste a third of the master's memory.
constexpr uint16_t kUsesMask = 7;

// The page comes from the low bits of `low`, and the shard from the top of `high`.
uint16_t tag_of(const Digest& key) {
  return static_cast<uint16_t>(key.low >> 48);
}

size_t ghost_index(const Digest& key) {
  return (key.high >> 16) % std::tuple_size_v<RecordTable::Ghosts>;
}

uint16_t ghost_tag(const Digest& key) {
  return static_cast<uint16_t>(key.high) & ~kUsesMask;
}

// The page's size if the key is not in it.
size_t position_in(const RecordTable::Page& page, const Digest& key) {
  const uint16_t tag = tag_of(key);
  for (size_t at = 0; at < page.tags.size(); ++at) {
    if (page.tags[at] == tag && page.records[at].value.key == key) {
      return at;
    }
  }
  return page.tags.size();
}

void fill(RecordTable::Page& page, std::vector<Record> records) {
  page.records = std::move(records);
  page.records.shrink_to_fit();
  page.tags.clear();
  for (const Record& record : page.records) {
    page.tags.push_back(tag_of(record.value.key));
  }
}

}  // namespace

RecordTable RecordTable::blank() {
  RecordTable table;
  table.pages_.clear();
  return table;
}

const Record* RecordTable::find(const Digest& key) const {
  const Page& page = *pages_[page_of(key)];
  const size_t at = position_in(page, key);
  return at < page.records.size() ? &page.records[at] : nullptr;
}

void RecordTable::put(const Record& record) {
  const Digest& key = record.value.key;
  Page& page = writable(page_of(key));
  const size_t at = position_in(page, key);
  if (at < page.records.size()) {
    page.records[at] = record;
    return;
  }
  if (page.records.size() == page.records.capacity()) {
    page.records.reserve(page.records.size() + kGrowthStep);
  }
  page.records.push_back(record);
  page.tags.push_back(tag_of(key));
  if (++size_ > pages_.size() * kMeanRecordsPerPage) {
    split_next_page();
  }
}

void RecordTable::erase(const Digest& key) {
  Page& page = writable(page_of(key));
  const size_t at = position_in(page, key);
  if (at == page.records.size()) {
    return;
  }
  page.records[at] = page.records.back();
  page.records.pop_back();
  page.tags[at] = page.tags.back();
  page.tags.pop_back();
  --size_;
}

void RecordTable::remember_evicted(const Digest& key, uint8_t uses) {
  writable(page_of(key)).ghosts[ghost_index(key)] =
      ghost_tag(key) | std::min<uint16_t>(uses, kUsesMask);
}

uint8_t RecordTable::evicted_uses(const Digest& key) const {
  const uint16_t ghost = pages_[page_of(key)]->ghosts[ghost_index(key)];
  return (ghost & ~kUsesMask) == ghost_tag(key) ? ghost & kUsesMask : 0;
}

std::vector<std::shared_ptr<const RecordTable::Page>> RecordTable::freeze() {
  ++generation_;
  return {pages_.begin(), pages_.end()};
}

void RecordTable::append_page(std::vector<Record> records, const Ghosts& ghosts) {
  size_ += records.size();
  auto page = std::make_shared<Page>(Page{.generation = generation_, .ghosts = ghosts});
  fill(*page, std::move(records));
  pages_.push_back(std::move(page));
}

size_t RecordTable::page_of(const Digest& key) const {
  const size_t mask = std::bit_ceil(pages_.size()) - 1;
  const size_t index = key.low & mask;
  return index < pages_.size() ? index : index & (mask >> 1);
}

RecordTable::Page& RecordTable::writable(size_t index) {
  std::shared_ptr<Page>& page = pages_[index];
  if (page->generation != generation_) {
    page = std::make_shared<Page>(*page);
    page->generation = generation_;
  }
  return *page;
}

void RecordTable::split_next_page() {
  const size_t bit = std::bit_floor(pages_.size());
  Page& page = writable(pages_.size() - bit);
  std::vector<Record> staying;
  std::vector<Record> moving;
  for (const Record& record : page.records) {
    ((record.value.key.low & bit) != 0 ? moving : staying).push_back(record);
  }
  size_ -= moving.size();
  fill(page, std::move(staying));
  append_page(std::move(moving), page.ghosts);
}

}  // namespace poolkv::master
