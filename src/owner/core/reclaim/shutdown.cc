#include "owner/core/reclaim/shutdown.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

constexpr Duration kStuckAfter = 10s;
constexpr Duration kTimeToAnnounce = 1500ms;  // Enough for an election.

}  // namespace

bool Shutdown::Progress::is_stuck(size_t left, Time now) {
  if (left < least_ || least_ == 0) {
    least_ = left;
    since_ = now;
  }
  return now >= since_ + kStuckAfter;
}

void Shutdown::begin() {
  if (fleet_.is_shutting_down() || closed_by_) {
    return;
  }
  chosen_by_ = chosen_by_.value_or(context_.now + kStuckAfter);
  choose();
}

// A drain is never called off. So it waits for a disk that is being opened, or of which the root
// has yet to hear.
void Shutdown::choose() {
  const bool may_have_heir = context_.format >= Format::k11 || context_.self == Incarnation{};
  if (disk_.outlives_run() && !fleet_.is_leaving()) {
    write_out();
  } else if (fleet_.is_leaving() || !disk_.is_sound() || !may_have_heir ||
             context_.now >= *chosen_by_) {
    drain_all();
  }
}

void Shutdown::write_out() {
  chosen_by_.reset();
  announced_by_ = context_.now + kTimeToAnnounce;
  disk_.reopen();
  fleet_.shut_down();
  drain_.begin();
  write_behind_.write_out();
}

void Shutdown::drain_all() {
  chosen_by_.reset();
  closed_by_.reset();
  disk_.reopen();
  fleet_.leave();
  drain_.begin();
}

bool Shutdown::try_to_go(bool is_overdue) {
  if (chosen_by_ && context_.self == Incarnation{}) {
    drain_all();  // It has not joined, so it has nothing to move.
  } else if (chosen_by_) {
    choose();
    return false;
  }
  if (!fleet_.is_shutting_down()) {
    if (drain_.may_go(is_overdue)) {
      drain_.go();
    }
    return drain_.is_gone();
  }
  if (closed_by_) {
    if (!disk_.is_closed() && (!disk_.is_closing() || context_.now >= *closed_by_)) {
      drain_all();
    }
    return disk_.is_closed();
  }
  const size_t left = enforced(Safeguard::kWriteOutBeforeGoing) ? unwritten() : 0;
  if (const uint64_t written = context_.counters.disk->written_bytes;
      std::exchange(written_bytes_, written) != written) {
    writing_ = {};  // A large value may have displaced many small ones.
  }
  if (writing_.is_stuck(left, context_.now) || !disk_.outlives_run()) {
    drain_all();
  } else if (are_pins_seen_to(is_overdue) && left == 0 && is_announced()) {
    drain_.go();
    fleet_.resign();
    disk_.close();
    closed_by_ = context_.now + kStuckAfter;
  }
  return false;
}

// An offer may become a saved copy. One that is being evicted or cleared is of no use to anybody.
size_t Shutdown::unwritten() const {
  const auto is_unwritten = [&](const Copy& copy) {
    const DiskCopy* twin = copies_.disk().find(copy.value.id);
    const bool is_wanted = copy.role == Role::kSaved && !copy.evicting;
    return !copy.ended &&
           (copy.offers > 0 || (is_wanted && (twin == nullptr || !twin->is_saved())));
  };
  return std::ranges::count_if(copies_.by_slot(), is_unwritten);
}

// Without masters nothing shows that no machine would take them.
bool Shutdown::are_pins_seen_to(bool is_overdue) {
  if (drain_.may_go(is_overdue) || !enforced(Safeguard::kMovePinsAtShutdown)) {
    return true;
  }
  if (!links_.has_every_lease(context_.now) || fleet_.is_live(context_.self)) {
    moving_ = {};
    return drain_.copies_to_move() == 0;
  }
  const bool is_stuck = moving_.is_stuck(drain_.copies_to_move(), context_.now);
  return fleet_.live_machines() == 0 || (is_stuck && is_overdue);
}

// It only makes repairs wait longer.
bool Shutdown::is_announced() const {
  return !fleet_.is_live(context_.self) || context_.now >= announced_by_;
}

}  // namespace poolkv::owner
