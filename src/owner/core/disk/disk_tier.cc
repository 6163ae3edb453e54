#include "owner/core/disk/disk_tier.h"

#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

void DiskTier::poll() {
  if (context_.drive == nullptr) {
    return;
  }
  for (const DiskCandidate& candidate : copies_.take_disk_candidates()) {
    write_behind_.offer(candidate);
  }
  write_behind_.poll();
  if (DiskCopy* any = operations_.take_wish_for_read() ? copies_.disk().next_victim() : nullptr) {
    scrubber_.check(*any, [] {});
  }
  if (!loader_.has_line()) {
    scrubber_.poll(pool_scrubber_.rate());
  }
}

void DiskTier::step() {
  if (is_working()) {
    pins_.step();
    offer_what_was_missed();
  }
}

// Or those copies would be given up in their turn, long after the disk has recovered.
void DiskTier::offer_what_was_missed() {
  if (slots_left_ == 0 && lap_is_for_ != operations_.last_mishap()) {
    lap_is_for_ = operations_.last_mishap();
    slots_left_ = copies_.by_slot().size();
  } else if (slots_left_ == 0 && write_behind_.unwritten() == 0) {
    made_up_for_ = lap_is_for_;
  }
  for (size_t left = std::min(slots_left_, kMostDiskRowsPerStep); left > 0; --left) {
    if (const Copy& copy = copies_.by_slot()[--slots_left_];
        copy.role == Role::kSaved && !copy.ended) {
      copies_.offer_to_disk(copy, DiskCandidate::Occasion::kReused);
    }
  }
}

Time DiskTier::out_of_order_until() const {
  using enum protocol::DiskState;
  const protocol::DiskState state = operations_.state();
  if ((state == kStalled || state == kFailing) && !operations_.is_sound()) {
    return Time::max();
  }
  const Time mishap = operations_.last_mishap();
  return mishap == made_up_for_ ? Time::min() : mishap + kPauseAfterWriteError;
}

protocol::Fill DiskTier::complete(protocol::Fill fill) const {
  using enum protocol::DiskHealth;
  const DiskCopies& disk = copies_.disk();
  if (disk.pages() > 0) {
    const bool strands_copies = operations_.is_unreadable() && disk.is_any_alone();
    fill.disk = strands_copies ? kStranding : operations_.is_sound() ? kSound : kUnwritable;
    fill.disk_room = percent_of(disk.free_pages(), disk.pages());
  }
  return fill;
}

protocol::DiskReport DiskTier::report() const {
  const DiskCopies& disk = copies_.disk();
  protocol::DiskReport report = *context_.counters.disk;
  report.state = operations_.state();
  report.size_bytes = disk.pages() * kDiskPageBytes;
  report.saved_bytes = disk.bytes_in(DiskStage::kSaved) + disk.bytes_in(DiskStage::kEvicting);
  report.copies = disk.count(DiskStage::kSaved) + disk.count(DiskStage::kEvicting);
  return report;
}

}  // namespace poolkv::owner
