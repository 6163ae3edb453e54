#include "owner/core/disk/catch_up.h"

#include "base/sabotage.h"

namespace poolkv::owner {

DiskCatchUp::DiskCatchUp(Context& context, Copies& copies, const DiskOperations& operations,
                         WriteBehind& write_behind)
    : context_(context), copies_(copies), operations_(operations), write_behind_(write_behind) {
  if (!context.has_disk()) {
    context.table.set_disk_has_kept_up(false);  // An heir may have it again.
  }
}

void DiskCatchUp::poll(bool is_reclaiming) {
  if (!open_by_) {
    open_by_ = context_.now + kDiskTimeout;
    has_kept_pool_ = is_reclaiming && enforced(Safeguard::kFillNewDisk);
    has_missed_none_inherited_ = context_.table.has_disk_kept_up();
  }
  if (has_kept_pool_ && context_.self == Incarnation{}) {
    open_by_ = context_.now + kDiskTimeout;  // No disk is taken over yet, and no value is saved.
  }
  if (operations_.takes_work() && !std::exchange(has_worked_, true)) {
    is_new_ = (has_kept_pool_ || missed_until_ != made_up_for_) &&
              copies_.disk().by_slot().empty() && enforced(Safeguard::kFillNewDisk);
  }
  const bool misses_more = is_out_of_order() || (is_new_ && slots_left_ == 0);
  missed_until_ = misses_more ? context_.now : std::max(missed_until_, operations_.last_mishap());
  if (operations_.state() == protocol::DiskState::kOpening) {
    has_opened_late_ = context_.now >= open_by_;
  } else if (misses_more || operations_.last_mishap() != Time::min()) {
    has_missed_none_inherited_ = false;
  }
  // Every heir goes a lap. To end before it is over says nothing against the disk.
  context_.table.set_disk_has_kept_up(missed_until_ == made_up_for_ ||
                                      (has_missed_none_inherited_ && !has_opened_late_));
  // A lap would pass over the kept copies that have yet to be claimed.
  if (missed_until_ == made_up_for_ || !operations_.takes_work() || is_reclaiming) {
    return;
  }
  if (slots_left_ == 0 && lap_is_for_ != missed_until_ && context_.now >= next_lap_) {
    lap_is_for_ = missed_until_;
    next_lap_ = context_.now + kPauseAfterWriteError;
    slots_left_ = copies_.by_slot().size();
  }
  if (slots_left_ > 0) {
    offer_some();
  } else if (write_behind_.unwritten() == 0) {
    made_up_for_ = lap_is_for_;
  }
}

Time DiskCatchUp::missed_until() const {
  return missed_until_ == made_up_for_ ? Time::min() : missed_until_ + kPauseAfterWriteError;
}

bool DiskCatchUp::is_out_of_order() const {
  const bool may_open_in_time = operations_.state() == protocol::DiskState::kOpening &&
                                context_.now < open_by_ && !has_kept_pool_;
  return !operations_.can_write() && !may_open_in_time;
}

// No faster than the disk takes them, or most would be turned away for the backlog. To fill a new
// disk is a repair, and other repairs wait for it, since they would push the pool's copies out.
void DiskCatchUp::offer_some() {
  using enum DiskCandidate::Occasion;
  const auto has_room = [&] {
    return is_new_ ? !write_behind_.has_repaired_waiting()
                   : write_behind_.unwritten() <= kWriteBehindDepth.operations &&
                         write_behind_.backlog() < 0.5;
  };
  for (size_t left = std::min(slots_left_, kMostDiskRowsPerStep); left > 0 && has_room(); --left) {
    const Copy& copy = copies_.by_slot()[--slots_left_];
    if (copy.role == Role::kSaved && !copy.ended) {
      write_behind_.offer(
          {copy.value, copies_.age_of(copy).position, is_new_ ? kRepaired : kReused});
      write_behind_.poll();
    }
  }
  is_new_ = is_new_ && slots_left_ > 0;
}

}  // namespace poolkv::owner
