#include "bench/space/model_owner.h"

#include <algorithm>

namespace poolkv::bench {
namespace {

constexpr Duration kRetryInterval = 1ms;
constexpr Duration kTransferPerMib = 400us;
constexpr Duration kMovePerMib = 230us;
constexpr Duration kHandOver = 50us;  // To the thread that moves, and back.

}  // namespace

ModelOwner::ModelOwner(uint64_t pool_bytes, Agenda& agenda, SpaceFigures& figures, Evict evict)
    : agenda_(agenda), figures_(figures), evict_(std::move(evict)), space_(pool_bytes, *this) {}

void ModelOwner::allocate(Block block, owner::BlockState state, Placed placed) {
  waiters_.push_back({block, state, agenda_.now(), std::move(placed)});
  waiting_bytes_ += block.size;
  poll_soon();
}

void ModelOwner::publish(SlotId slot, owner::BlockState state) {
  revoke(copies_[slot].key);
  copies_[slot].published = true;
  published_[copies_[slot].key] = slot;
  space_.set_state(slot, state, agenda_.now());
}

std::optional<SlotId> ModelOwner::find(KeyNumber key) const {
  const auto found = published_.find(key);
  return found == published_.end() ? std::nullopt : std::optional(found->second);
}

void ModelOwner::release(SlotId slot) {
  --copies_[slot].leases;
  free_if_unused(slot);
}

void ModelOwner::revoke(KeyNumber key) {
  if (const auto slot = find(key)) {
    published_.erase(key);
    copies_[*slot].published = false;
    space_.set_state(*slot, owner::BlockState::kLeaving, agenda_.now());
    free_if_unused(*slot);
  }
}

Duration ModelOwner::receive(uint32_t size) {
  link_free_at_ = std::max(link_free_at_, agenda_.now()) + kTransferPerMib * size / kMiB;
  return link_free_at_ - agenda_.now();
}

bool ModelOwner::try_drop(SlotId slot) {
  if (is_busy(slot)) {
    return false;
  }
  published_.erase(copies_[slot].key);
  free_slots_.insert(slot);
  return true;
}

void ModelOwner::poll_soon() {
  if (!std::exchange(will_poll_, true)) {
    agenda_.after(0s, [this] { poll(); });
  }
}

void ModelOwner::poll() {
  will_poll_ = false;
  admit_waiters();
  space_.set_demand(waiting_bytes_, waiters_.empty() ? 0 : waiters_.front().block.size);
  while (const auto victim = space_.next_victim(agenda_.now())) {
    evict_(copies_[*victim].key, space_.uses(*victim));
  }
  start_move();
  if (!waiters_.empty() && !std::exchange(will_retry_, true)) {
    agenda_.after(kRetryInterval, [this] {
      will_retry_ = false;
      poll_soon();
    });
  }
}

void ModelOwner::admit_waiters() {
  while (!waiters_.empty()) {
    const Waiter& first = waiters_.front();
    if (free_slots_.empty()) {
      free_slots_.insert(std::exchange(next_slot_, successor(next_slot_)));
    }
    std::optional<SlotId> slot = *free_slots_.begin();
    if (space_.allocate(*slot, first.block.size, first.state, agenda_.now())) {
      free_slots_.erase(*slot);
      copies_[*slot] = {.key = first.block.key, .leases = 1};
    } else if (space_.can_make_room(first.block.size)) {
      return;
    } else {
      slot.reset();
    }
    (first.state == owner::BlockState::kCached ? figures_.fetch_waits : figures_.put_waits)
        .record(agenda_.now() - first.since);
    waiting_bytes_ -= first.block.size;
    first.placed(slot);
    waiters_.pop_front();
  }
}

void ModelOwner::start_move() {
  const auto move = is_moving_ ? std::nullopt : space_.plan_move(agenda_.now());
  if (!move) {
    return;
  }
  is_moving_ = true;
  copies_[move->slot].moving = true;
  figures_.moved_bytes += move->from.size;
  agenda_.after(kHandOver + kMovePerMib * move->from.size / kMiB, [this, move] {
    is_moving_ = false;
    copies_[move->slot].moving = false;
    space_.finish_move(*move, !is_busy(move->slot));
    free_if_unused(move->slot);
  });
}

void ModelOwner::free_if_unused(SlotId slot) {
  const Copy& copy = copies_[slot];
  if (!copy.published && copy.leases == 0 && !copy.moving) {
    space_.release(slot);
    free_slots_.insert(slot);
  }
  poll_soon();
}

}  // namespace poolkv::bench
