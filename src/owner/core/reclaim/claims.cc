#include "owner/core/reclaim/claims.h"

namespace poolkv::owner {

namespace {

// A leader that sheds saves leaves an heir its share of the window, but never less than this.
constexpr size_t kLeastWindow = 16;

}  // namespace

void Claims::add(const protocol::Claim& claim, bool is_urgent) {
  const GroupId id = state_.shard_of(claim.key);
  std::deque<protocol::Claim>& queued = shards_[id].queued;
  if (is_urgent) {
    std::erase(turns_, id);
    turns_.push_front(id);
    queued.push_front(claim);
    return;
  }
  if (queued.empty()) {
    turns_.push_back(id);
  }
  queued.push_back(claim);
}

void Claims::hurry(const Digest& key) {
  if (turns_.empty()) {
    return;
  }
  std::deque<protocol::Claim>& queued = shards_[state_.shard_of(key)].queued;
  if (const auto found = std::ranges::find(queued, key, &protocol::Claim::key);
      found != queued.end()) {
    const protocol::Claim claim = *found;
    queued.erase(found);
    add(claim, /*is_urgent=*/true);
  }
}

bool Claims::on_answer(GroupId id, WriteId value) {
  const auto shard = shards_.find(id);
  return shard != shards_.end() && shard->second.sent.erase(value) > 0;
}

void Claims::on_cut_off(GroupId id) {
  if (const auto shard = shards_.find(id); shard != shards_.end()) {
    for (const auto& [value, key] : std::exchange(shard->second.sent, {})) {
      add({key, value}, /*is_urgent=*/true);
    }
  }
}

void Claims::poll() {
  if (turns_.empty()) {
    return;
  }
  size_t under_way = 0;
  for (const auto& [id, shard] : shards_) {
    under_way += links_.can_ask(id) ? shard.sent.size() : 0;
  }
  for (size_t left = turns_.size(); left > 0; --left) {
    const GroupId id = turns_.front();
    Shard& shard = shards_.at(id);
    const size_t window =
        std::max(kLeastWindow, protocol::kMostClaims * links_.admitted_saves(id) / kAll);
    if (under_way > window / 2) {
      return;
    }
    turns_.pop_front();
    if (links_.can_ask(id)) {
      const size_t count = std::min(shard.queued.size(), window - under_way);
      send(id, shard, count);
      under_way += count;
    }
    if (!shard.queued.empty()) {
      turns_.push_back(id);
    }
  }
}

void Claims::send(GroupId id, Shard& shard, size_t count) {
  protocol::Reclaim reclaim;
  for (; reclaim.claims.size() < count; shard.queued.pop_front()) {
    const protocol::Claim& claim = reclaim.claims.emplace_back(shard.queued.front());
    shard.sent[claim.value] = claim.key;
  }
  links_.send(id, reclaim);
}

size_t Claims::backlog() const {
  size_t count = 0;
  for (const GroupId id : turns_) {
    count += links_.can_ask(id) ? shards_.at(id).queued.size() : 0;
  }
  return count;
}

}  // namespace poolkv::owner
