#include "master/core/frontend/request_batch.h"

#include "base/overloaded.h"
#include "master/core/shard.h"

namespace poolkv::master {
namespace {

GroupId shard_of(const Request& request) {
  const Overloaded shard{
      [](const protocol::Ping&) { return kRootGroup; },  // Which is no shard.
      [](const auto& message) { return message.shard; },
  };
  return std::visit(shard, request.message);
}

}  // namespace

void RequestBatch::serve(Percent admitted_saves, Time now) {
  sort_by_shard();
  for (int step = 0; step < RecordTable::kPrefetchSteps; ++step) {
    for (const GroupId id : shards_) {
      shared_.shard(id)->prefetch(by_shard_[raw(id)], step);
    }
  }
  serve_shards(admitted_saves, now);
  answer_the_rest();
  requests_.clear();
}

void RequestBatch::sort_by_shard() {
  for (const Request& request : requests_) {
    const GroupId id = shard_of(request);
    if (shared_.shard(id) == nullptr) {
      rest_.push_back(&request);
      continue;
    }
    by_shard_.resize(std::max<size_t>(by_shard_.size(), raw(id) + 1));
    if (by_shard_[raw(id)].empty()) {
      shards_.push_back(id);
    }
    by_shard_[raw(id)].push_back(&request);
  }
}

// It waits for a lock only when all that are left are taken.
void RequestBatch::serve_shards(Percent admitted_saves, Time now) {
  for (bool may_wait = false; !shards_.empty();) {
    const size_t served = std::erase_if(shards_, [&](GroupId id) {
      Shard& shard = *shared_.shard(id);
      std::vector<const Request*>& requests = by_shard_[raw(id)];
      if (std::exchange(may_wait, false)) {
        shard.serve(requests, admitted_saves, now);
      } else if (!shard.try_to_serve(requests, admitted_saves, now)) {
        return false;
      }
      requests.clear();
      return true;
    });
    may_wait = served == 0;
  }
}

void RequestBatch::answer_the_rest() {
  for (const Request* request : rest_) {
    const Overloaded answer{
        [](const protocol::ShardRequest&) {},
        [&](const protocol::QuorumLookup& lookup) {
          request->link->send(protocol::QuorumAnswer{.id = lookup.id, .master = shared_.self});
        },
        [&](const protocol::Ping&) { request->link->send(protocol::Pong{}); },
    };
    std::visit(answer, request->message);
  }
  rest_.clear();
}

}  // namespace poolkv::master
