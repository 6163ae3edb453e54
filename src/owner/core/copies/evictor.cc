#include "owner/core/copies/evictor.h"

#include "protocol/timing.h"

namespace poolkv::owner {

bool Evictor::poll() {
  Space& space = copies_.space();
  // Moves come first, since what they cannot give is left to evictions.
  for (const Move& move : space.plan_moves(context_.now)) {
    moving_[move.slot] = copies_.at(move.slot);
    context_.counters.moved_bytes += move.from.size;
    context_.host.start_move(move);
  }
  // All are chosen first, since Space knows when to stop by those that are still on their way.
  std::vector<SlotId> victims;
  while (const std::optional<SlotId> victim = space.next_victim(context_.now)) {
    victims.push_back(*victim);
  }
  bool has_demoted = false;
  for (const SlotId victim : victims) {
    Hold copy = copies_.at(victim);
    copy->block_state = BlockState::kLeaving;
    if (copies_.demote(*copy)) {
      copies_.give_back(std::move(copy));
      has_demoted = true;
    } else {
      ask_shard(*copy);
    }
  }
  if (space.is_pressed()) {
    for (const auto& [value, shard] : std::exchange(unhurried_, {})) {
      links_.send(shard, protocol::Hurry{});
    }
  }
  return has_demoted;
}

void Evictor::ask_shard(Copy& victim) {
  const EvictionPolicy& policy = copies_.space().policy();
  const protocol::Value& value = victim.value;
  const GroupId shard = context_.shard_of(value.key);
  victim.evicting = true;
  asked_.insert(value.id);
  unhurried_[value.id] = shard;
  ++context_.counters.evictions;
  const bool is_cold = context_.now - policy.last_used(victim.slot) > 2 * protocol::kTouchUnderWay;
  links_.send_lazily(shard, protocol::Evict{value.key, value.id, policy.pack_last_use(victim.slot),
                                            context_.self, is_cold});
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
