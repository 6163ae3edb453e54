#pragma once

#include "master/core/proposals.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// Has the cleared records erased. They cost only memory, so it goes slowly enough that no lookup
// notices.
class Sweeper {
 public:
  void step(const ShardState& state, Proposals<ShardCommand>& proposals) {
    if (state.namespaces().cleared_records() == 0 || proposals.is_overloaded()) {
      return;
    }
    const RecordTable& records = state.records();
    const auto may_sweep = [&](const protocol::Record& record) { return state.may_sweep(record); };
    size_t swept = 0;
    for (size_t read = 0; read < std::min(kPagesRead, records.page_count()) && swept < kPagesSwept;
         ++read) {
      page_ = (page_ + 1) % records.page_count();
      if (std::ranges::any_of(records.page(page_), may_sweep)) {
        proposals.add(Sweep{page_});
        ++swept;
      }
    }
  }

 private:
  // At most, in a step.
  static constexpr size_t kPagesRead = 32;
  static constexpr size_t kPagesSwept = 4;

  uint32_t page_ = 0;
};

}  // namespace poolkv::master
