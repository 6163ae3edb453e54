#include "owner/core/cluster/departure.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

// Only masters can move a value. These outlast a failover and a master's restart, yet let an owner
// stop when its whole fleet is being shut down.
constexpr Duration kPatienceWithRoot = 3s;
constexpr Duration kPatienceWithShard = 10s;

}  // namespace

void Departure::begin() {
  began_ = context_.now;
  fleet_.leave();
}

bool Departure::is_complete() const {
  if (fleet_.is_live(context_.self)) {
    return false;
  }
  const Space& space = copies_.space();
  const size_t kept = space.count(BlockState::kSaved) + space.count(BlockState::kPinned) +
                      space.count(BlockState::kPending);
  if (kept == 0 || fleet_.live_machines() == 0) {
    return true;
  }
  // With fewer than R machines left not every copy can move, but each value's last one can.
  const auto is_last = [&](const Copy& copy) {
    return copy.role == Role::kSaved && is_only_here(copy);
  };
  return fleet_.live_machines() < context_.settings.replicas &&
         std::ranges::none_of(copies_.by_slot(), is_last);
}

bool Departure::must_stay() const {
  if (fleet_.live_machines() == 0 || !enforced(Safeguard::kKeepLastCopies)) {
    return false;
  }
  // Of two holders that leave at once, the one that the root records second knows of the other.
  if (fleet_.is_live(context_.self) && context_.now < began_ + kPatienceWithRoot) {
    return true;
  }
  return std::ranges::any_of(copies_.by_slot(), [&](const Copy& copy) {
    // Another owner's put may have been committed with this copy, and the news be on its way.
    const bool may_be_saved =
        copy.role == Role::kSaved ||
        (copy.role == Role::kPending && copy.whole && copy.value.id.writer != context_.self);
    return may_be_saved && is_only_here(copy) &&
           context_.now <
               links_.served_until(context_.shard_of(copy.value.key)) + kPatienceWithShard;
  });
}

size_t Departure::last_copies() const {
  return std::ranges::count_if(copies_.by_slot(), [&](const Copy& copy) {
    return copy.role == Role::kSaved && is_only_here(copy);
  });
}

// A holder that is silent may be dead, and one that is draining may go first.
bool Departure::is_only_here(const Copy& copy) const {
  return !copy.ended &&
         std::ranges::none_of(protocol::named(copy.holders), [&](Incarnation holder) {
           return holder != context_.self && fleet_.is_live(holder);
         });
}

}  // namespace poolkv::owner
