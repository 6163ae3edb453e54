#pragma once

#include <functional>
#include <list>

#include "bench/workload/trace.h"

namespace poolkv::bench {

// A cache of so many bytes that wastes none.
class Lru {
 public:
  using Evicted = std::function<void(Block)>;

  Lru(
      uint32_t keys, uint64_t capacity, Evicted evicted = [](Block) {})
      : entries_(keys), capacity_(capacity), evicted_(std::move(evicted)) {}

  bool contains(KeyNumber key) const { return entries_[key].list != nullptr; }

  bool touch(KeyNumber key) {
    const Entry& entry = entries_[key];
    if (entry.list != nullptr) {
      entry.list->splice(entry.list->end(), *entry.list, entry.place);
    }
    return entry.list != nullptr;
  }

  void put(Block block, bool pin) {
    erase(block.key);
    std::list<Block>& list = pin ? pinned_ : evictable_;
    entries_[block.key] = {&list, list.insert(list.end(), block)};
    used_ += block.size;
    while (used_ > capacity_) {
      const Block victim = evictable_.empty() ? block : evictable_.front();
      erase(victim.key);
      evicted_(victim);
    }
  }

  void erase(KeyNumber key) {
    Entry& entry = entries_[key];
    if (entry.list != nullptr) {
      used_ -= entry.place->size;
      entry.list->erase(entry.place);
      entry = {};
    }
  }

 private:
  struct Entry {
    std::list<Block>* list = nullptr;
    std::list<Block>::iterator place;
  };

  std::vector<Entry> entries_;
  std::list<Block> evictable_;  // The least recently used comes first.
  std::list<Block> pinned_;
  uint64_t capacity_;
  Evicted evicted_;
  uint64_t used_ = 0;
};

}  // namespace poolkv::bench
