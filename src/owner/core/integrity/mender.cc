#include "owner/core/integrity/mender.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

constexpr size_t kMostSuspects = 1024;  // The scrub comes upon the others again.
constexpr size_t kMostMendsAtOnce = 4;

}  // namespace

// A row is at fault only if it fails again after another has been read. A disk that reads nothing
// is left to the masters.
void Mender::poll() {
  for (const WriteId value : lost_copy_reports_.take_unreadable()) {
    if (!under_way_.contains(value) && suspects_.size() < kMostSuspects) {
      suspects_.insert(value);
    }
  }
  // Only now, or the failure of a mend's own load would begin the next.
  for (const WriteId value : std::exchange(finished_, {})) {
    under_way_.erase(value);
  }
  const DiskOperations& operations = disk_.operations();
  while (!suspects_.empty() && under_way_.size() < kMostMendsAtOnce && operations.is_sound() &&
         !operations.has_failed_latest_read() && enforced(Safeguard::kMendUnreadable)) {
    const WriteId value = suspects_.extract(suspects_.begin()).value();
    if (DiskCopy* copy = copies_.disk().find(value); copy != nullptr && copy->is_saved()) {
      under_way_.insert(value);
      disk_.check(*copy, [this, value] { start(value); });
    }
  }
}

void Mender::start(WriteId value) {
  const DiskCopy* on_disk = copies_.disk().find(value);
  const bool is_bad = on_disk != nullptr && on_disk->is_unreadable;
  const Hold copy = is_bad ? copies_.find_or_add(on_disk->row.value) : Hold{};
  if (!copy) {
    finished_.push_back(value);
    return;
  }
  if (copy->whole) {
    scrubber_.recheck(copy, [this, copy] { finish(*copy); });
    return;
  }
  copy->holders = on_disk->holders;
  fetcher_.fetch(copy, transfer::Urgency::kRepair,
                 [this, copy](FetchResult /*result*/) { finish(*copy); });
}

void Mender::finish(Copy& copy) {
  const WriteId value = copy.value.id;
  finished_.push_back(value);
  if (!copy.whole || copy.ended) {
    return;
  }
  copies_.on_loaded(copy);
  copies_.note_use_on_disk(value);  // So it is no mere cache.
  if (DiskCopy* on_disk = copies_.disk().find(value);
      on_disk != nullptr && on_disk->is_unreadable && copies_.is_saved_in_memory(value)) {
    lost_copy_reports_.give_up(*on_disk);
  }
}

}  // namespace poolkv::owner
