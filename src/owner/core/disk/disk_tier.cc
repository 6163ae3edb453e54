#include "owner/core/disk/disk_tier.h"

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
  }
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
