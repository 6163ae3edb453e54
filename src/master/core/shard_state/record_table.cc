#include "master/core/shard_state/record_table.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace poolkv::master {

using protocol::Record;

namespace {

constexpr size_t kMeanRecordsPerPage = 128;
constexpr size_t kGrowthStep = 16;  // Doubling would waste a third of the master's memory.

// The page comes from the low bits of `low`, and the shard from the top of `high`.
uint16_t tag_of(const Digest& key) {
  return static_cast<uint16_t>(key.low >> 48);
}

// A key's ghost lies in a short queue, newest first, so that all are forgotten at about the same
// age. Forgetting at random would leave a gap in nearly every long chain.
constexpr size_t kGhostsPerQueue = 16;

size_t ghost_index(const Digest& key) {
  return (key.high >> 16) * kGhostsPerQueue % RecordTable::Ghosts::kCount;
}

uint16_t ghost_tag(const Digest& key) {
  return static_cast<uint16_t>(key.high);
}

// The first position from `at` on with this tag, or the size. memchr does it with vectors.
size_t find_tag(std::span<const uint16_t> tags, uint16_t tag, size_t at) {
  for (; at < tags.size(); ++at) {
    const void* byte = std::memchr(&tags[at], tag & 0xff, tags.subspan(at).size_bytes());
    if (byte == nullptr) {
      break;
    }
    at = (static_cast<const std::byte*>(byte) - std::as_bytes(tags).data()) / sizeof tag;
    if (tags[at] == tag) {
      return at;
    }
  }
  return tags.size();
}

// The page's size if the key is not in it.
size_t position_in(const RecordTable::Page& page, const Digest& key) {
  size_t at = find_tag(page.tags, tag_of(key), 0);
  while (at < page.tags.size() && page.records[at].value.key != key) {
    at = find_tag(page.tags, tag_of(key), at + 1);
  }
  return at;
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

void RecordTable::prefetch(const Digest& key, int step) const {
  constexpr size_t kTagsPerLine = 64 / sizeof(uint16_t);
  const Page& page = *pages_[page_of(key)];
  if (step == 0) {
    __builtin_prefetch(&page.tags);
    __builtin_prefetch(&page.ghosts);  // The line in which `records` ends.
  } else if (step == 1) {
    for (size_t at = 0; at < page.tags.size() + kTagsPerLine - 1; at += kTagsPerLine) {
      __builtin_prefetch(page.tags.data() + std::min(at, page.tags.size()));
    }
  } else if (const size_t at = find_tag(page.tags, tag_of(key), 0); at < page.records.size()) {
    const Record* record = &page.records[at];
    __builtin_prefetch(record);
    __builtin_prefetch(reinterpret_cast<const std::byte*>(record) + sizeof(Record) - 1);
  }
}

void RecordTable::prefetch_for_change(const Digest& key, int step) const {
  const Page& page = *pages_[page_of(key)];
  if (step == 0) {
    __builtin_prefetch(&page.ghosts.tags[ghost_index(key)]);
    __builtin_prefetch(&page.ghosts.last_uses[ghost_index(key)]);
  } else if (step == 1 && !page.records.empty()) {
    // A put adds after the last record, and an erase moves that.
    const Record* end = page.records.data() + page.records.size();
    __builtin_prefetch(end - 1);
    __builtin_prefetch(end);
    __builtin_prefetch(reinterpret_cast<const std::byte*>(end) + sizeof(Record) - 1);
  }
}

void RecordTable::remember_evicted(const Digest& key, protocol::LastUse last_use) {
  const auto push = [&](auto& all, auto newest) {
    const auto queue = std::span(all).subspan(ghost_index(key), kGhostsPerQueue);
    std::shift_right(queue.begin(), queue.end(), 1);
    queue.front() = newest;
  };
  Ghosts& ghosts = writable(page_of(key)).ghosts;
  push(ghosts.tags, ghost_tag(key));
  push(ghosts.last_uses, last_use);
}

protocol::LastUse RecordTable::last_use_of_evicted(const Digest& key) const {
  const Ghosts& ghosts = pages_[page_of(key)]->ghosts;
  for (size_t index = ghost_index(key); index < ghost_index(key) + kGhostsPerQueue; ++index) {
    if (ghosts.tags[index] == ghost_tag(key)) {
      return ghosts.last_uses[index];
    }
  }
  return protocol::LastUse::kUnknown;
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
  staying.reserve(page.records.size());
  moving.reserve(page.records.size());
  for (const Record& record : page.records) {
    ((record.value.key.low & bit) != 0 ? moving : staying).push_back(record);
  }
  size_ -= moving.size();
  fill(page, std::move(staying));
  append_page(std::move(moving), page.ghosts);
}

}  // namespace poolkv::master
