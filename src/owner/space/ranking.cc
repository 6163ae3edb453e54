#include "owner/space/ranking.h"

#include <algorithm>

namespace poolkv::owner {
namespace {

constexpr int kMostUses = 7;

}  // namespace

void Ranking::describe(SlotId slot, protocol::ChainPosition, uint8_t past_uses) {
  entries_[slot].uses = static_cast<uint8_t>(std::min(kMostUses, past_uses + 1));
}

void Ranking::touch(SlotId slot, Time now) {
  Entry& entry = entries_[slot];
  entry.uses = static_cast<uint8_t>(std::min(kMostUses, entry.uses + 1));
  if (entry.ranked) {
    leave(slot);
    enter(slot, now);
  }
}

uint8_t Ranking::uses(SlotId slot) const {
  return entries_[slot].uses;
}

void Ranking::enter(SlotId slot, Time) {
  entries_[slot].ranked = true;
  queues_.push_back(0, slot);
}

void Ranking::leave(SlotId slot) {
  entries_[slot].ranked = false;
  queues_.remove(0, slot);
}

std::optional<SlotId> Ranking::least_worth(Time) {
  return queues_.front(0);
}

}  // namespace poolkv::owner
