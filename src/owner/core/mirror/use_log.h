#pragma once

#include <vector>

#include "protocol/value.h"

namespace poolkv::owner {

// The reads that a mirror has answered, until the core passes them on.
class UseLog {
 public:
  // Keys of one shard that one reader has asked for in a row, and that have the same holders.
  struct Run {
    GroupId shard{};
    Incarnation reader{};
    protocol::Holders holders{};
    std::vector<Digest> keys;
  };

  void add(GroupId shard, const Digest& key, const protocol::Holders& holders, Incarnation reader) {
    if (keys_ == kMostKeys) {
      return;
    }
    ++keys_;
    if (runs_.empty() || runs_.back().shard != shard || runs_.back().reader != reader ||
        runs_.back().holders != holders) {
      runs_.push_back({shard, reader, holders});
    }
    runs_.back().keys.push_back(key);
  }

  std::vector<Run> take() {
    keys_ = 0;
    return std::exchange(runs_, {});
  }

 private:
  static constexpr size_t kMostKeys = 32768;

  std::vector<Run> runs_;
  size_t keys_ = 0;
};

}  // namespace poolkv::owner
