#include "owner/core/copies/evictor.h"

#include "protocol/timing.h"

namespace poolkv::owner {

void Evictor::poll() {
  if (copies_.has_cleared()) {
    return;  // Their room goes first.
  }
  Space& space = copies_.space();
  // Moves come first, since what they cannot give is left to evictions.
  for (const Move& move : space.plan_moves(context_.now)) {
    moving_[move.slot] = copies_.at(move.slot);
    context_.counters.moved_bytes += move.from.size;
    context_.host.start_move(move);
  }
  while (const std::optional<SlotId> victim = space.next_victim(context_.now)) {
    const Hold copy = copies_.at(*victim);
    copy->evicting = true;
    copy->block_state = BlockState::kLeaving;
    asked_.insert(copy->value.id);
    ++context_.counters.evictions;
    const GroupId shard = context_.shard_of(copy->value.key);
    unhurried_[copy->value.id] = shard;
    const bool is_cold =
        context_.now - space.policy().last_used(*victim) > 2 * protocol::kTouchUnderWay;
    links_.send_lazily(
        shard, protocol::Evict{copy->value.key, copy->value.id,
                               space.policy().pack_last_use(*victim), context_.self, is_cold});
  }
  if (space.is_pressed()) {
    std::set<GroupId> hurried;
    for (const auto& [value, shard] : std::exchange(unhurried_, {})) {
      if (hurried.insert(shard).second) {
        links_.send(shard, protocol::Hurry{});
      }
    }
  }
}

void Evictor::on_moved(const Move& move) {
  const auto moving = moving_.extract(move.slot);
  copies_.space().finish_move(move, copies_.relocate(*moving.mapped(), move.to));
}

void Evictor::on_gone(WriteId value) {
  asked_.erase(value);
  unhurried_.erase(value);
}

void Evictor::on_spared(WriteId value) {
  on_gone(value);
  if (const Hold copy = copies_.find(value); copy && std::exchange(copy->evicting, false)) {
    copies_.note_read(*copy, false);
    copies_.refresh(*copy);
  }
}

void Evictor::on_cut_off(GroupId shard) {
  std::erase_if(unhurried_, [&](const auto& eviction) { return eviction.second == shard; });
  for (auto value = asked_.begin(); value != asked_.end();) {
    const Hold copy = copies_.find(*value);
    if (copy && context_.shard_of(copy->value.key) == shard) {
      copy->evicting = false;
      copies_.refresh(*copy);
    }
    value = copy && copy->evicting ? std::next(value) : asked_.erase(value);
  }
}

}  // namespace poolkv::owner
