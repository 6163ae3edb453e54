#pragma once

#include "master/core/shard_state/commands.h"

namespace poolkv::bench::table {

// One shard's puts, numbered from zero. Each follows from its number, so that checking an answer
// takes no memory. Once the shard is full, each put evicts the oldest value.
class ShardTraffic {
 public:
  struct Options {
    uint64_t keys = 0;  // Of this shard.
    uint16_t shards = 0;
    uint32_t owners = 0;
    uint32_t run_blocks = 0;  // So many puts in a row have the same holders and size.
  };

  ShardTraffic(const Options& options, GroupId shard) : options_(options), shard_(shard) {}

  master::Roster roster() const;
  protocol::Put put(uint64_t number) const;
  protocol::Evict eviction(uint64_t number) const;

 private:
  uint64_t draw(uint64_t number, uint64_t purpose) const;
  Digest key(uint64_t number) const;

  Options options_;
  GroupId shard_;
};

}  // namespace poolkv::bench::table
