#include "owner/core/disk/disk_scrubber.h"

#include "base/sabotage.h"
#include "protocol/timing.h"

namespace poolkv::owner {

void DiskScrubber::poll(uint64_t rate) {
  if (is_checking_ || context_.now < resumes_ || operations_.is_stalled()) {
    return;
  }
  const size_t end = std::min(disk_.by_row().size(), next_row_ + kMostRowsPerPoll);
  while (next_row_ < end && context_.now >= resumes_) {
    DiskCopy& copy = disk_.at(static_cast<SlotId>(next_row_++));
    if (copy.stage == DiskStage::kPinned && enforced(Safeguard::kAuditDiskPins)) {
      audit(copy.entry.value);
      resumes_ = context_.now + protocol::kRenewalInterval;
    }
    if (copy.is_saved() && rate > 0 && enforced(Safeguard::kScrubDisk)) {
      check(copy);
      const uint64_t cost = std::max<uint64_t>(copy.entry.value.size, kLeastDiskCheck);
      resumes_ = context_.now + std::chrono::microseconds(cost * 1'000'000 / rate);
    }
  }
  if (next_row_ == disk_.by_row().size()) {
    next_row_ = 0;
    resumes_ = context_.now + kRestBetweenDiskLaps;
  }
  if (resumes_ > context_.now) {
    wake_up_ = context_.alarms.set(resumes_, [] {});  // The poll after it goes on.
  }
}

void DiskScrubber::check(DiskCopy& copy) {
  is_checking_ = true;
  operations_.read(copy, std::nullopt, [this](DiskCopy& checked, std::optional<DiskResult> result) {
    is_checking_ = false;
    if (result != DiskResult::kDone) {
      disowns_.on_bad_disk_copy(checked);
    }
  });
}

// A pin is never the oldest, so one that has missed its revocation would stay for ever.
void DiskScrubber::audit(const protocol::Value& value) {
  lookups_.ask({value.key}, context_.now + protocol::kServingLease,
               [this, id = value.id](const Answer& answer) {
                 if (!answer.is_refused && !(answer.found && answer.found->record.value.id == id)) {
                   disk_.end(id);
                 }
               });
}

}  // namespace poolkv::owner
