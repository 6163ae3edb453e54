#include "owner/core/copies/evictor.h"

#include "base/sabotage.h"
#include "protocol/timing.h"

namespace poolkv::owner {

bool Evictor::poll(DiskTrouble disk) {
  settle_hand_backs();
  if (copies_.has_cleared()) {
    return false;  // Their room goes first.
  }
  Space& space = copies_.space();
  // Moves come first, since what they cannot give is left to evictions.
  for (const Move& move : space.plan_moves(context_.now)) {
    moving_[move.slot] = copies_.at(move.slot);
    context_.counters.moved_bytes += move.from.size;
    context_.host.start_move(move);
  }
  bool has_made_room = false;
  while (const std::optional<SlotId> victim = space.next_victim(context_.now)) {
    const Hold copy = copies_.at(*victim);
    copy->block_state = BlockState::kLeaving;
    if (copies_.leave_to_disk(*copy)) {
      has_made_room = true;
    } else {
      ask_shard(*copy, disk);
    }
  }
  batch_.send();
  // Not sooner: Space stops naming victims only when enough room is on its way.
  if (has_made_room) {
    copies_.sweep();
  }
  if (space.is_pressed()) {
    std::set<GroupId> hurried;
    for (const auto& [value, shard] : std::exchange(unhurried_, {})) {
      if (hurried.insert(shard).second) {
        links_.send(shard, protocol::Hurry{});
      }
    }
  }
  return has_made_room;
}

void Evictor::shed(WriteId value, DiskTrouble disk) {
  const Hold copy = copies_.is_only_in_memory(value) ? copies_.find(value) : Hold{};
  if (copy && !copy->pinned && !(disk.is_unread && copy->is_inherited)) {
    ask_shard(*copy, disk);
    batch_.send();
    copies_.refresh(*copy);
  }
}

void Evictor::ask_shard(Copy& victim, DiskTrouble disk) {
  const EvictionPolicy& policy = copies_.space().policy();
  const protocol::Value& value = victim.value;
  victim.evicting = true;
  asked_.insert(value.id);
  ++context_.counters.evictions;
  const GroupId shard = context_.shard_of(value.key);
  unhurried_[value.id] = shard;
  const bool is_cold = protocol::is_cold(context_.now - policy.last_used(victim.slot));
  // What a working disk has skipped, those of the other holders have too: see `is_admitted`.
  const bool spares_others = policy.last_used(victim.slot) <= disk.missed_until &&
                             !(victim.is_inherited && disk.has_missed_none_inherited) &&
                             enforced(Safeguard::kSpareSoundCopies);
  const bool was_skipped =
      disk.has_missed_none_inherited && context_.table.is_unwritten(victim.slot);
  const bool hands_back =
      disk.is_unread && victim.is_inherited && !was_skipped && enforced(Safeguard::kHandBackCopies);
  if (hands_back) {
    handed_back_[value.id] = shard;
  }
  batch_.add({value.key, value.id, policy.pack_last_use(victim.slot), context_.self, is_cold,
              spares_others, hands_back});
}

// However one has ended, its record may name a predecessor again.
void Evictor::settle_hand_backs() {
  std::erase_if(handed_back_, [&](const auto& entry) {
    const Copy* copy = copies_.peek(entry.first);
    links_.forget_wholeness(entry.second);
    return copy == nullptr || !copy->evicting;
  });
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
