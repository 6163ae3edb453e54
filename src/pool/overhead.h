// The memory that an owner can come to need beside its pool, whatever its workers do.
#pragma once

#include "pool/shared_index_writer.h"

namespace poolkv::pool {

// A copy's records and its entry in the index. They were measured at about 470 bytes, and hash
// tables take more while they grow.
inline constexpr uint64_t kRecordBytesPerSlot = 640;

// For all workers' lease tables and mailboxes, whose pages the owner may be the first to touch. The
// gateway keeps to it.
constexpr uint64_t workers_allowance(uint64_t pool_bytes) {
  return 512 * kMiB + pool_bytes / 32;
}

// For the tables of the shards that it mirrors, at 72 bytes a record. In a fleet of few hosts those
// have about as many records as it has copies, and at 600 hosts six times as many. So beside their
// own share they may take what empty slots leave of `overhead`, and some for each row of its disk.
constexpr uint64_t mirror_allowance(uint64_t pool_bytes, uint64_t copies, uint64_t disk_rows) {
  constexpr uint64_t kBytesPerDiskRow = 150;
  const uint64_t empty_slots =
      slot_limit(pool_bytes) - std::min<uint64_t>(copies, slot_limit(pool_bytes));
  return 32 * kMiB + pool_bytes / 144 + empty_slots * kRecordBytesPerSlot +
         disk_rows * kBytesPerDiskRow;
}

inline constexpr uint64_t kMostSpoolBytes = 64 * kMiB;  // See transfer/tcp/spool.h.

constexpr uint64_t overhead(uint64_t pool_bytes) {
  const uint64_t page_tables = pool_bytes / 256;
  const uint64_t slots = slot_limit(pool_bytes);
  return page_tables + slots * kRecordBytesPerSlot + mirror_allowance(pool_bytes, slots, 0) +
         workers_allowance(pool_bytes) + kMostSpoolBytes;
}

// The Helm chart allows a sixteenth and 1 GiB, and accepts no limit below that less 192 MiB. The
// program itself needs some of either.
constexpr bool fits_the_chart(uint64_t pool_bytes) {
  return overhead(pool_bytes) + 256 * kMiB <= pool_bytes / 16 + kGiB &&
         overhead(pool_bytes) + 64 * kMiB <= pool_bytes / 16 + 832 * kMiB;
}
static_assert(fits_the_chart(kMiB) && fits_the_chart(kGiB) && fits_the_chart(8 * kGiB) &&
              fits_the_chart(64 * kGiB) && fits_the_chart(8192 * kGiB));

}  // namespace poolkv::pool
