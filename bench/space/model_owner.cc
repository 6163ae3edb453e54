#include "bench/space/model_owner.h"

#include <algorithm>

#include "protocol/timing.h"

namespace poolkv::bench {
namespace {

using owner::BlockState;

constexpr Duration kRetryInterval = 1ms;
constexpr Duration kWaitForARide = 5ms;  // Of a message that nobody is pressed for.
constexpr Duration kTransferPerMib = 300us;
constexpr Duration kMovePerMib = 230us;
constexpr Duration kHandOver = 20us;  // From the thread that moves.

}  // namespace

ModelOwner::ModelOwner(uint64_t pool_bytes, Agenda& agenda, Random& random, SpaceFigures& figures,
                       Evict evict)
    : pool_bytes_(pool_bytes),
      agenda_(agenda),
      figures_(figures),
      evict_(std::move(evict)),
      space_(pool_bytes, *this),
      placer_(pool_bytes, random) {}

void ModelOwner::allocate(Block block, BlockState state, Placed placed) {
  Waiter waiter{block, state, agenda_.now(), std::move(placed)};
  if (!try_to_place(waiter)) {
    const auto is_fetch = [](const Waiter& each) { return each.state == BlockState::kCached; };
    waiters_.insert(
        is_fetch(waiter) ? std::ranges::partition_point(waiters_, is_fetch) : waiters_.end(),
        std::move(waiter));
  }
  poll_soon();
}

void ModelOwner::publish(SlotId slot, BlockState state) {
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
    space_.set_state(*slot, BlockState::kLeaving, agenda_.now());
    free_if_unused(*slot);
  }
}

void ModelOwner::spare(KeyNumber key) {
  if (const auto slot = find(key); slot && std::exchange(copies_[*slot].evicting, false)) {
    space_.touch(*slot, agenda_.now());
    space_.set_state(*slot, BlockState::kSaved, agenda_.now());
    poll_soon();
  }
}

void ModelOwner::enter_window(uint64_t bytes, std::function<void()> write) {
  writes_.emplace_back(bytes, std::move(write));
  poll_soon();
}

void ModelOwner::leave_window(uint64_t bytes) {
  window_bytes_ -= bytes;
  poll_soon();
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
  free_slots_.push_back(slot);
  return true;
}

bool ModelOwner::try_slide(SlotId slot, Extent to) {
  figures_.moved_bytes += is_busy(slot) ? 0 : to.size;
  return !is_busy(slot);
}

void ModelOwner::poll_soon() {
  if (!std::exchange(will_poll_, true)) {
    agenda_.after(0s, [this] { poll(); });
  }
}

void ModelOwner::poll() {
  while (!writes_.empty() && window_bytes_ <= std::min(pool_bytes_ / 32, 128 * kMiB)) {
    window_bytes_ += writes_.front().first;
    writes_.front().second();
    writes_.pop_front();
  }
  will_poll_ = false;
  admit_waiters();
  for (const owner::Move& move : space_.plan_moves(agenda_.now())) {
    start_move(move);
  }
  ask_for_evictions();
  if (!waiters_.empty() && !std::exchange(will_retry_, true)) {
    agenda_.after(kRetryInterval, [this] {
      will_retry_ = false;
      poll_soon();
    });
  }
}

bool ModelOwner::try_to_place(const Waiter& waiter) {
  if (free_slots_.empty()) {
    free_slots_.push_back(std::exchange(next_slot_, successor(next_slot_)));
  }
  const SlotId slot = free_slots_.back();
  free_slots_.pop_back();
  if (!space_.allocate(slot, waiter.block.size, waiter.state, agenda_.now())) {
    free_slots_.push_back(slot);
    return false;
  }
  copies_[slot] = {.key = waiter.block.key, .leases = 1};
  (waiter.state == BlockState::kCached ? figures_.fetch_waits : figures_.put_waits)
      .record(agenda_.now() - waiter.since);
  waiter.placed(slot);
  return true;
}

void ModelOwner::admit_waiters() {
  owner::Demand demand;
  uint32_t smallest_failed = UINT32_MAX;
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const uint32_t size = waiter.block.size;
    if (size < smallest_failed && try_to_place(waiter)) {
      continue;
    }
    if (agenda_.now() - waiter.since >= space_.longest_wait(size)) {
      waiter.placed(std::nullopt);
    } else {
      smallest_failed = std::min(smallest_failed, size);
      demand.add(space_.footprint(size));
      waiters_.push_back(std::move(waiter));
    }
  }
  space_.set_demand(demand);
}

void ModelOwner::ask_for_evictions() {
  const auto send = [this] {
    std::ranges::for_each(std::exchange(unsent_evictions_, {}), [](auto& evict) { evict(); });
  };
  while (const auto victim = space_.next_victim(agenda_.now())) {
    if (unsent_evictions_.empty()) {
      agenda_.after(kWaitForARide, send);
    }
    copies_[*victim].evicting = true;
    const owner::EvictionPolicy& policy = space_.policy();
    const bool is_cold = agenda_.now() - policy.last_used(*victim) > 2 * protocol::kTouchUnderWay;
    unsent_evictions_.emplace_back(
        std::bind_front(evict_, copies_[*victim].key, policy.pack_last_use(*victim), is_cold));
  }
  if (space_.is_pressed()) {
    send();
  }
}

void ModelOwner::start_move(const owner::Move& move) {
  copies_[move.slot].moving = true;
  figures_.moved_bytes += move.from.size;
  mover_free_at_ =
      std::max(mover_free_at_, agenda_.now()) + kHandOver + kMovePerMib * move.from.size / kMiB;
  agenda_.after(mover_free_at_ - agenda_.now(), [this, move] {
    copies_[move.slot].moving = false;
    space_.finish_move(move, !is_busy(move.slot));
    free_if_unused(move.slot);
  });
}

void ModelOwner::free_if_unused(SlotId slot) {
  const Copy& copy = copies_[slot];
  if (!copy.published && copy.leases == 0 && !copy.moving) {
    space_.release(slot);
    free_slots_.push_back(slot);
  }
  poll_soon();
}

}  // namespace poolkv::bench
