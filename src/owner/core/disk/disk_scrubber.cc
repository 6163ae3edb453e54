#include "owner/core/disk/disk_scrubber.h"

#include "base/sabotage.h"
#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

void DiskScrubber::check(DiskCopy& copy, std::function<void()> done) {
  operations_.read(
      copy, std::nullopt,
      [this, done = std::move(done)](DiskCopy& checked, std::optional<DiskResult> result) {
        if (result != DiskResult::kDone) {
          lost_copy_reports_.on_bad_read(checked, result.value_or(DiskResult::kFailed));
        }
        done();
      });
}

void DiskScrubber::poll(uint64_t rate, bool do_loads_wait) {
  if (operations_.take_wish_for_read()) {
    const auto any =
        std::ranges::find_if(disk_.by_slot(), std::bind_front(&DiskScrubber::can_probe_with, this));
    if (any != disk_.by_slot().end()) {
      check(disk_.at(any->slot), [] {});
    }
  }
  if (is_checking_ || !operations_.takes_work()) {
    return;
  }
  const bool is_suspect = operations_.evidence().wants_probe() || operations_.has_trouble_syncing();
  if (is_suspect && enforced(Safeguard::kProbeAfterErrors)) {
    probe();
  }
  if (is_checking_ || operations_.has_failed_latest_read()) {
    return;
  }
  const Time resumes = resumes_ + (do_loads_wait ? kDiskScrubYieldsFor : Duration{});
  if (rate == 0 || context_.now < resumes || !enforced(Safeguard::kScrubDisk)) {
    return;
  }
  const size_t end = std::min(disk_.by_slot().size(), next_slot_ + kMostDiskRowsPerStep);
  while (next_slot_ < end && !is_checking_) {
    if (DiskCopy& copy = disk_.at(static_cast<DiskSlot>(next_slot_++)); is_own(copy)) {
      is_checking_ = true;
      check(copy, [this] { is_checking_ = false; });
      const uint64_t cost = std::max<uint64_t>(copy.row.value.size, kLeastDiskCheck);
      rest(std::chrono::microseconds(cost * 1'000'000 / rate));
    }
  }
  if (next_slot_ == disk_.by_slot().size()) {
    next_slot_ = 0;
    rest(kRestBetweenDiskLaps);
  }
}

// Anywhere, since the neighbours of a bad sector tell little of the drive.
void DiskScrubber::probe() {
  const size_t rows = disk_.by_slot().size();
  if (rows == 0 || context_.now < next_probe_) {
    return;
  }
  next_probe_ = context_.now + kRestBetweenDiskProbes;
  const size_t first = context_.random.below(rows);
  for (size_t step = 0; step < std::min(rows, kMostDiskRowsPerStep) && !is_checking_; ++step) {
    if (DiskCopy& copy = disk_.at(static_cast<DiskSlot>((first + step) % rows));
        can_probe_with(copy)) {
      is_checking_ = true;
      check(copy, [this] { is_checking_ = false; });
    }
  }
}

void DiskScrubber::rest(Duration time) {
  resumes_ = std::max(resumes_, context_.now) + time;
  wake_up_ = context_.alarms.set(resumes_, [] {});  // The poll after it goes on.
}

}  // namespace poolkv::owner
