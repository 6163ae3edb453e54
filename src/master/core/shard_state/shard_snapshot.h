#pragma once

#include <functional>

#include "consensus/groups.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

class ShardSnapshot : public consensus::Snapshot {
 public:
  explicit ShardSnapshot(ShardState& state);

  bool next(Bytes& chunk) override;

 private:
  Format format_;
  // All but the records, encoded at once: it is as large as the traffic in flight, not the shard.
  std::deque<Bytes> chunks_;
  std::vector<std::shared_ptr<const RecordPage>> pages_;
  size_t next_page_ = 0;
};

class ShardRestoration : public consensus::Restoration {
 public:
  using Install = std::function<void(ShardState& state)>;

  explicit ShardRestoration(Install install);

  bool add(ByteSpan chunk) override;
  bool finish() override;

 private:
  Install install_;
  ShardState state_;
  uint64_t expected_pages_ = 0;
};

}  // namespace poolkv::master
