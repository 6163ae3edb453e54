// Tells when a worker's program has gone, though its process may live on, as it does after `exec`.
//
// The worker is given an open file of its lease table that nobody else has, with a lock on it. It
// maps that and closes it, so the lock lasts exactly as long as the mapping. A pipe would not do: a
// forked child would keep one open, and a program that closes all its files would pass for dead.
#pragma once

#include "base/system.h"
#include "pool/lease_table.h"

namespace poolkv::owner {

class MappingWatch {
 public:
  // `file` is the owner's own, also that of a table which a predecessor has handed over.
  MappingWatch(Fd file, pool::LeaseTable& leases) : file_(std::move(file)), leases_(&leases) {}

  const Fd& file() const { return file_; }
  // The file to give the worker, and then to close. There is none without /proc. The worker then
  // gets the owner's own, and only the end of its process is noticed.
  Fd open_for_worker();
  // Never true of a worker that can still read or write the pool.
  bool has_ended() const;

 private:
  Fd file_;
  pool::LeaseTable* leases_;
};

}  // namespace poolkv::owner
