#include "owner/core/cluster/departure.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

// These outlast a failover, yet let an owner stop when its whole fleet is being shut down.
constexpr Duration kPatienceWithRoot = 3s;
constexpr Duration kPatienceWithFleet = 10s;

}  // namespace

void Departure::begin() {
  began_ = context_.now;
  fleet_.leave();
}

// Time in which this owner stood still says nothing about the others.
void Departure::step() {
  if (context_.now - std::exchange(last_step_, context_.now) > protocol::kSilentAfter) {
    heard_of_fleet_ = context_.now;
  }
}

bool Departure::is_complete() const {
  if (fleet_.is_live(context_.self)) {
    return false;
  }
  const Space& space = copies_.space();
  const size_t kept = space.count(BlockState::kSaved) + space.count(BlockState::kPinned) +
                      space.count(BlockState::kPending);
  if (kept == 0 || !fleet_.has_one_that_stays()) {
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
  if (!fleet_.has_one_that_stays() || has_fleet_gone() || !enforced(Safeguard::kKeepLastCopies)) {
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
    return may_be_saved && is_only_here(copy);
  });
}

size_t Departure::last_copies() const {
  return std::ranges::count_if(copies_.by_slot(), [&](const Copy& copy) {
    return copy.role == Role::kSaved && is_only_here(copy);
  });
}

// Masters that are out of reach may come back, and that is worth waiting for while others do.
bool Departure::has_fleet_gone() const {
  Time heard = heard_of_fleet_;
  for (size_t shard = 1; shard <= context_.settings.shards; ++shard) {
    heard = std::max(heard, links_.served_until(static_cast<GroupId>(shard)));
  }
  return last_step_ >= heard + kPatienceWithFleet;
}

// A holder that is silent may be dead, and one that is draining may go first.
bool Departure::is_only_here(const Copy& copy) const {
  return !copy.ended &&
         std::ranges::none_of(protocol::named(copy.holders), [&](Incarnation holder) {
           return holder != context_.self && fleet_.is_live(holder);
         });
}

}  // namespace poolkv::owner
