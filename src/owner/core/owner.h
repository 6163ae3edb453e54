#pragma once

#include "base/ticker.h"
#include "owner/core/cluster/prober.h"
#include "owner/core/copies/evictor.h"
#include "owner/core/disk/disk_tier.h"
#include "owner/core/read/reads.h"
#include "owner/core/read/sender.h"
#include "owner/core/repair/repairs.h"
#include "owner/core/write/deletes.h"
#include "owner/core/write/puts.h"
#include "protocol/timing.h"

namespace poolkv::owner {

// All of an owner's decisions, with no I/O, clock or randomness of its own.
//
// Not thread-safe. The daemon keeps it behind one mutex, and whichever thread has an event runs it,
// which saves a wake-up for each event.
class Owner {
 public:
  Owner(protocol::OwnerIdentity identity, protocol::RunSecret secret, Environment environment,
        uint64_t seed);

  void on_link_up(LinkId link, Time now);
  void on_link_down(LinkId link, Time now);
  // False if the batch is garbage: close the link.
  [[nodiscard]] bool on_master_batch(LinkId link, ByteSpan batch, Time now);

  void on_request(WorkerId worker, const protocol::WorkerRequest& request, Time now);
  // Only once the worker can no longer write to its reservations.
  void on_worker_gone(WorkerId worker, Time now);

  void on_pulled(transfer::PullId id, transfer::PullResult result, Time now,
                 Duration connecting = {});
  void on_asked(transfer::ServeId id, const transfer::Route& route, Time now);
  void on_served(transfer::ServeId id, Time now);
  void on_note(Incarnation sender, ByteSpan note, Time now);
  void on_unreachable(Incarnation peer, Time now);
  void on_moved(const Move& move, Time now);
  // With the indexes of the checks that failed.
  void on_checked(const std::vector<size_t>& mismatches, Time now);
  void on_disk_opened(std::optional<std::vector<DiskEntry>> rows, Time now);
  void on_disk_done(DiskOpId id, DiskResult result, Time now);

  // Every kReviewInterval: the reads that workers have ended since the last call.
  void on_reads_counted(ReadCounts counts) { window_.review(counts); }

  // Does what events have made possible, runs timers, and sends. Call it after each event or batch
  // of events, and again at the time that it returns.
  Time poll(Time now);

  // Writes this owner's values to its disk, and asks the masters to move them away if that cannot
  // keep them all.
  void leave();
  // Asks them to all the same, since time is running out.
  void hurry_leaving() { is_hurried_ = true; }
  // Whether nothing is saved only in memory any more, or nothing that would be lost and can still
  // be moved.
  bool has_left() const;

  void set_least_hedge_delay(Duration delay) { links_.hedge_policy().set_least_delay(delay); }
  void set_scrub_rate(uint64_t bytes_per_second) { scrubber_.set_rate(bytes_per_second); }
  void set_disk_write_limit(uint64_t bytes_per_second) {
    disk_tier_.set_write_limit(bytes_per_second);
  }
  void set_worker_facts(uint32_t workers, uint32_t oldest_lease_pid, uint32_t oldest_lease_seconds);
  // Whether it has a serving lease on every shard.
  bool is_ready(Time now) const;
  // Whether some worker's read waits for a master's answer.
  bool awaits_lookup() const { return lookups_.quorum().is_watching(); }
  bool sheds_saves() const { return window_.is_shrunken(); }
  protocol::OwnerReport report(Time now) const;
  std::vector<LinkId> foreign_links() const { return links_.allegiance().foreign_links(); }
  const Copies& copies() const { return copies_; }
  const DiskCopies& disk_copies() const { return disk_copies_; }

 private:
  void on_shard_reply(const protocol::ShardReply& reply);
  void on_saved(const protocol::Record& record);
  void on_touch(const Digest& key);
  void on_revoked(GroupId shard, WriteId value);
  void on_cut_off(GroupId shard);
  void on_serving(GroupId shard);
  void on_probe(const protocol::Probe& probe);
  void do_chores();
  void send_heartbeat();

  // Each part uses only those above it.
  Context context_;
  MasterLinks links_;
  Fleet fleet_{context_, links_};
  Prober prober_{context_, fleet_};
  DiskCopies disk_copies_{context_};
  Copies copies_{context_, links_, disk_copies_};
  // After `copies_`, since an operation that never ends holds its copy to the last.
  DiskOperations disk_operations_{context_, disk_copies_};
  AllocationQueue allocations_{context_, copies_};
  Evictor evictor_{context_, links_, copies_};
  Lookups lookups_{context_, links_, copies_};
  Auditor auditor_{context_, links_, copies_, lookups_};
  ShardWrites writes_{context_, links_};
  Disowns disowns_{context_, disk_copies_, copies_, lookups_, writes_};
  Scrubber scrubber_{context_, copies_, disowns_};
  DiskTier disk_tier_{context_, links_,  disk_copies_, disk_operations_, copies_,
                      lookups_, writes_, disowns_,     scrubber_};
  Loader loader_{context_, disk_copies_, disk_operations_, copies_, allocations_, disowns_};
  Fetcher fetcher_{context_, fleet_, copies_, allocations_, loader_};
  Sender sender_{context_, copies_, lookups_, loader_, fetcher_};
  Reads reads_{context_, fleet_, copies_, lookups_, fetcher_, auditor_};
  WriteWindow window_{context_};
  Placer placer_{context_.identity.pool_bytes, context_.random};
  Reservations reservations_{context_, fleet_, placer_, copies_, allocations_, window_};
  Puts puts_{context_,      fleet_,  placer_, copies_,  lookups_,
             reservations_, window_, writes_, auditor_, scrubber_};
  Deletes deletes_{context_, writes_};
  Replicas replicas_{context_, fleet_, copies_, fetcher_, writes_};
  Repairs repairs_{context_,  links_,   copies_,  fetcher_,  writes_,
                   replicas_, auditor_, disowns_, scrubber_, disk_tier_};

  bool is_hurried_ = false;
  Ticker chores_{25ms};
  Ticker renewals_{protocol::kRenewalInterval};
};

}  // namespace poolkv::owner
