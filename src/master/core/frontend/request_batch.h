#pragma once

#include <vector>

#include "master/core/frontend/request.h"
#include "master/core/shared.h"

namespace poolkv::master {

// Requests from many links, which are served shard by shard. Each lock is then taken once for many
// of them, they wait for memory together, and a shard that is in use can be left until last.
// Those for one shard keep their order.
class RequestBatch {
 public:
  explicit RequestBatch(Shared& shared) : shared_(shared) {}

  size_t size() const { return requests_.size(); }
  void add(Request request) { requests_.push_back(std::move(request)); }
  // Leaves it empty. `now` is read after the last of them arrived.
  void serve(Percent admitted_saves, Time now);

 private:
  void sort_by_shard();
  void serve_shards(Percent admitted_saves, Time now);
  void answer_the_rest();

  Shared& shared_;
  std::vector<Request> requests_;

  // These are empty between calls, and kept for their memory.
  std::vector<std::vector<const Request*>> by_shard_;
  std::vector<GroupId> shards_;       // Those that have some.
  std::vector<const Request*> rest_;  // For no shard that this master has.
};

}  // namespace poolkv::master
