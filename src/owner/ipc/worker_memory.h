#pragma once

#include "pool/lease_table.h"
#include "pool/mailboxes.h"
#include "pool/overhead.h"

namespace poolkv::owner {

// Keeps all workers' lease tables and mailboxes within their allowance. A worker is charged for its
// whole table, and for its mailboxes up to the last that it has named. A client fills them in
// order.
class WorkerMemory {
 public:
  explicit WorkerMemory(uint64_t pool_bytes)
      : allowance_(pool::workers_allowance(pool_bytes)),
        table_bytes_(pool::LeaseTable::bytes_for(pool::slot_limit(pool_bytes))) {}

  bool has_room_for_a_worker() const {
    return used_ + bytes_of(pool::kFirstMailboxes) <= allowance_;
  }
  void add_worker() { used_ += bytes_of(pool::kFirstMailboxes); }
  void remove_worker(uint32_t mailboxes) { used_ -= bytes_of(mailboxes); }

  // Raises a worker's `mailboxes` to cover this one, if that leaves a quarter for new workers.
  bool cover(uint32_t mailbox, uint32_t& mailboxes) {
    if (mailbox < mailboxes) {
      return true;
    }
    const uint64_t used = used_ + pool::Mailboxes::bytes(mailbox + 1 - mailboxes);
    if (used > allowance_ / 4 * 3) {
      return false;
    }
    used_ = used;
    mailboxes = mailbox + 1;
    return true;
  }

 private:
  uint64_t bytes_of(uint32_t mailboxes) const {
    return table_bytes_ + pool::Mailboxes::bytes(mailboxes);
  }

  uint64_t allowance_;
  uint64_t table_bytes_;
  uint64_t used_ = 0;
};

}  // namespace poolkv::owner
