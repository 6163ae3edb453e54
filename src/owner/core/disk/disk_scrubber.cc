#include "owner/core/disk/disk_scrubber.h"

#include "base/sabotage.h"
#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

void DiskScrubber::check(DiskCopy& copy, std::function<void()> done) {
  operations_.read(
      copy, std::nullopt,
      [this, done = std::move(done)](DiskCopy& checked, std::optional<DiskResult> result) {
        if (result != DiskResult::kDone) {
          lost_copy_reports_.on_damaged(checked);
        }
        done();
      });
}

void DiskScrubber::poll(uint64_t rate) {
  if (rate == 0 || is_checking_ || context_.now < resumes_ || !operations_.takes_work() ||
      !enforced(Safeguard::kScrubDisk)) {
    return;
  }
  const size_t end = std::min(disk_.by_row().size(), next_row_ + kMostDiskRowsPerStep);
  while (next_row_ < end && !is_checking_) {
    if (DiskCopy& copy = disk_.at(static_cast<DiskRowId>(next_row_++)); copy.is_saved()) {
      is_checking_ = true;
      check(copy, [this] { is_checking_ = false; });
      const uint64_t cost = std::max<uint64_t>(copy.row.value.size, kLeastDiskCheck);
      rest(std::chrono::microseconds(cost * 1'000'000 / rate));
    }
  }
  if (next_row_ == disk_.by_row().size()) {
    next_row_ = 0;
    rest(kRestBetweenDiskLaps);
  }
}

void DiskScrubber::rest(Duration time) {
  resumes_ = std::max(resumes_, context_.now) + time;
  wake_up_ = context_.alarms.set(resumes_, [] {});  // The poll after it goes on.
}

}  // namespace poolkv::owner
