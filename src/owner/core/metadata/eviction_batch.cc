#include "owner/core/metadata/eviction_batch.h"

#include "protocol/runs.h"

namespace poolkv::owner {

void EvictionBatch::send() {
  std::ranges::stable_sort(evictions_, {}, [&](const protocol::Evict& evict) {
    return std::pair(state_.shard_of(evict.key), evict.value);
  });
  for (auto next = evictions_.begin(); next != evictions_.end();) {
    const auto first = next;
    const GroupId shard = state_.shard_of(first->key);
    protocol::EvictRun run;
    while (next != evictions_.end() && state_.shard_of(next->key) == shard && join(run, *next)) {
      ++next;
    }
    if (run.blocks.size() > 1) {
      links_.send_lazily(shard, run);
    } else {
      links_.send_lazily(shard, *first);
      next = first + 1;
    }
  }
  evictions_.clear();
}

}  // namespace poolkv::owner
