#pragma once

#include <vector>

#include "owner/core/copies/copy_table.h"
#include "owner/core/disk/drive.h"
#include "owner/space/space.h"
#include "pool/shared_index_writer.h"
#include "protocol/control.h"
#include "protocol/worker.h"
#include "transfer/transport.h"

namespace poolkv::owner {

enum class BadCopy : uint8_t {
  kDamaged,        // Its bytes have changed.
  kDamagedOnDisk,  // Which says nothing of the memory.
  kDisowned,       // It counted towards R, and was damaged or missing.
};

// The rest of what the owner's core asks of its process. No call blocks or calls the core back.
class Host {
 public:
  virtual ~Host() = default;

  // A batch of protocol::ToMaster. It arrives in order, or the link goes down.
  virtual void send_to_master(LinkId link, ByteSpan batch) = 0;
  // Keep a link to each of these, and to the addresses that the owner was started with. End every
  // link that is not at one of these, though: it may have served until now.
  virtual void set_masters(const std::vector<protocol::MasterInfo>& masters) = 0;

  virtual void reply(WorkerId worker, const protocol::WorkerReply& reply) = 0;
  // One write of a request is decided, while the reply still waits for others.
  virtual void on_partly_done(WorkerId /*worker*/, protocol::RequestId /*id*/, size_t /*index*/,
                              protocol::WriteOutcome /*outcome*/) {}
  // With the sockets of its links, and ahead of any later reply. False if the worker gets nothing.
  [[nodiscard]] virtual bool lend_links(WorkerId worker, const protocol::Lent& lent) = 0;

  // Copies the bytes, then calls Owner::on_moved.
  virtual void start_move(const Move& move) = 0;
  // Copies the bytes before it returns. Here the two places may overlap.
  virtual void slide(Extent from, Extent to) = 0;
  // Takes their checksums, then calls Owner::on_checked.
  virtual void start_checks(const std::vector<Extent>& extents) = 0;
  // If so, only a copy that was written in place is expected to change.
  virtual bool trusts_memory() const { return false; }
  // For the operator's log.
  virtual void on_bad_copy(const protocol::Value& value, BadCopy what) = 0;
  // For that too: the values of a kept pool are given up.
  virtual void on_pool_dropped(std::string_view /*reason*/) {}
  virtual void on_disk_dropped(std::string_view /*reason*/) {}  // Or those of a disk.
  virtual void on_drive_news(std::string_view /*news*/) {}      // Of one drive among several.

  // For that too: why the root does not let this run join yet.
  virtual void on_refused(std::string_view /*reason*/) {}
  // Until it has joined: whether a keeper that this run has not asked may hold that member's pool.
  virtual bool may_leave_pool_of(const protocol::Member& /*predecessor*/) { return false; }

  // Once, before anything is published. Workers and peers may be let in from now on.
  virtual void on_registered(Incarnation incarnation, const protocol::Settings& settings) = 0;
  // Before the core first uses anything of that format. Older programs are of no use any more.
  virtual void on_format_raised(Format /*format*/) {}
  // A successor has registered, or an operator has removed this owner. The process should end.
  virtual void on_fenced() = 0;
  // Another fleet has taken the place of this one. The core serves nothing any more, and the
  // process should start afresh, in that fleet.
  virtual void on_fleet_replaced(const protocol::CheckInReply& successor) = 0;
};

// Everything outside the core. The daemon gives it the real ones, and the simulator its own.
struct Environment {
  Host& host;
  pool::SharedIndexWriter& shared_index;
  transfer::Transport& transport;

  // For a pool that outlives its owner.
  CopyTable table;
  std::vector<WorkerId> former_workers;  // Each may write the pool until Owner::on_worker_gone.
  Time former_hits_end;                  // When the predecessor's index gives no more.
  Time former_transfers_end;             // When no receiver believes its bytes any more.

  std::vector<Drive*> drives;  // Those of its disk, by DriveId.

  bool has_disk() const { return !drives.empty(); }
};

}  // namespace poolkv::owner
