#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "master/core/shard_state/record_page.h"

namespace poolkv::master {

// One shard's records, in small pages, so that nothing ever touches all of them in one step. It
// grows by linear hashing, one page at a time, and a snapshot shares the pages until they change.
class RecordTable {
 public:
  using Ghosts = RecordPage::Ghosts;

  RecordTable() { append_page({}, {}); }
  // With no pages, for a restoration to append them.
  static RecordTable blank();

  size_t size() const { return size_; }

  // The pointer lasts until the next change.
  const protocol::Record* find(const Digest& key) const;
  // False only if a worker has chosen digests that all fall into the key's page. Every search of a
  // page reads all of it, so a new key must then be refused.
  bool has_room_for(const Digest& key) const;
  void put(const protocol::Record& record);
  void erase(const Digest& key);

  // Finding a record takes two cache misses in a row: its page's tags, and then itself. Prefetching
  // each step for several keys before the next lets their misses overlap.
  static constexpr int kPrefetchSteps = 2;
  static constexpr size_t kPrefetchKeys = 16;
  MemoryRange to_prefetch(const Digest& key, int step) const;
  // With what a change touches besides.
  void prefetch_for_change(const Digest& key, int step) const;

  void remember_evicted(const Digest& key, protocol::LastUse last_use);
  protocol::LastUse last_use_of_evicted(const Digest& key) const;

  // Growth moves records only to a later page, so a walk in order misses none.
  size_t page_count() const { return pages_.size(); }
  std::span<const protocol::Record> page(size_t index) const { return pages_[index]->records(); }

  // The pages as they are now, which will never change again.
  std::vector<std::shared_ptr<const RecordPage>> freeze();
  void append_page(std::span<const protocol::Record> records, const Ghosts& ghosts);

 private:
  size_t page_of(const Digest& key) const;
  RecordPage& writable(size_t index);
  void split_next_page();

  std::vector<std::shared_ptr<RecordPage>> pages_;
  uint64_t generation_ = 0;  // A page from before the last `freeze` is copied to be changed.
  size_t size_ = 0;
};

}  // namespace poolkv::master
