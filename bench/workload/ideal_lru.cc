#include "bench/workload/ideal_lru.h"

#include "bench/workload/lru.h"

namespace poolkv::bench {
namespace {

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
