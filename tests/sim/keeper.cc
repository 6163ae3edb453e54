#include "sim/keeper.h"

#include "base/checksum.h"

namespace poolkv::sim {

using owner::CopyTable;

Keeper::Pool Keeper::hand_over() {
  rotten_.clear();
  if (Result<CopyTable> table = CopyTable::open(table_)) {
    memory_ = std::make_shared<MemoryPool>(memory_->for_successor());
    is_damaged_ = false;  // So it has hit nothing that matters.
    for (const auto& [slot, row, age] : table->found()) {
      if (crc32c(memory_->bytes({row.offset, row.size})) != row.checksum) {
        rotten_.insert(row.checksum);
      }
    }
    return {memory_, std::move(*table), {writers_.begin(), writers_.end()}};
  }
  world_.require(table_.empty() || is_damaged_, "a table that nothing had harmed was refused");
  drop_pool();
  memory_ = std::make_shared<MemoryPool>(pool_bytes_, shards_);
  table_.resize(CopyTable::bytes_for(pool::slot_limit(pool_bytes_)));
  return {memory_, CopyTable::create(table_, pool_bytes_, world_.random.next() | 1)};
}

// An owner may have given it that of its disk.
protocol::PoolId Keeper::pool_id() const {
  Bytes copy = is_damaged_ ? Bytes() : table_;
  const Result<CopyTable> table = CopyTable::open(copy);
  return protocol::PoolId{table ? table->id() : 0};
}

void Keeper::drop_pool() {
  table_.clear();
  is_damaged_ = false;
  runs_.clear();
  writers_.clear();
}

// Only the beginnings of its header and of its rows have ever been written.
void Keeper::damage_table() {
  if (!table_.empty()) {
    const uint64_t place = world_.chance(0.3) ? world_.random.below(512)
                                              : CopyTable::bytes_for(0) + world_.random.below(2048);
    table_.at(place) ^= std::byte{1} << world_.random.below(8);
    is_damaged_ = true;
  }
}

}  // namespace poolkv::sim
