#include "bench/workload/ideal_lru.h"

#include <list>

namespace poolkv::bench {
namespace {

class Lru {
 public:
  Lru(uint32_t keys, uint64_t capacity) : entries_(keys), capacity_(capacity) {}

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
      erase(evictable_.empty() ? block.key : evictable_.front().key);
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
  uint64_t used_ = 0;
};

// Returns the bytes that hit.
uint64_t apply(const Request& request, Lru& lru) {
  uint64_t hit = 0;
  bool in_prefix = true;
  for (const Block& block : request.blocks) {
    if (request.op == Op::kPut) {
      lru.put(block, request.pin);
    } else if (request.op == Op::kDelete) {
      lru.erase(block.key);
    } else if (lru.touch(block.key)) {
      hit += in_prefix ? block.size : 0;
    } else if (request.op == Op::kRestore) {
      in_prefix = false;
      lru.put(block, request.pin);
    }
  }
  return hit;
}

}  // namespace

double ideal_lru_byte_hit_ratio(const Trace& trace, uint64_t capacity) {
  return ideal_lru_byte_hit_ratio(trace, capacity, {trace.warm_up()});
}

double ideal_lru_byte_hit_ratio(const Trace& trace, uint64_t capacity, Period period) {
  Lru lru(trace.keys, capacity);
  uint64_t asked = 0;
  uint64_t hit = 0;
  for (const Request& request : trace.requests) {
    const uint64_t found = apply(request, lru);
    if (request.due >= period.begin && request.due < period.end && is_read(request.op)) {
      hit += found;
      for (const Block& block : request.blocks) {
        asked += block.size;
      }
    }
  }
  return asked == 0 ? 0 : static_cast<double>(hit) / static_cast<double>(asked);
}

}  // namespace poolkv::bench
