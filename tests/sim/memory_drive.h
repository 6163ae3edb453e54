#pragma once

#include <map>
#include <memory>
#include <set>

#include "owner/core/disk/drive.h"
#include "sim/cluster.h"

namespace poolkv::sim {

// An owner's disk. What is on it outlasts the process, and what was not synced may not outlast the
// power. It also holds the core to its side of the interface.
class MemoryDrive : public owner::Drive {
 public:
  struct Row {
    uint64_t sequence = 0;
    owner::DiskEntry entry;
  };

  // Pages are shared and never changed, so that a copy is cheap.
  struct Contents {
    protocol::FleetId fleet{};
    std::map<SlotId, Row> rows;
    std::map<uint32_t, std::shared_ptr<const Bytes>> pages;
  };

  // The nemesis sets these.
  struct Faults {
    bool is_unusable = false;  // From the next start.
    bool is_hung = false;
    bool is_full = false;
    Duration longest_step = 500us;
    double errors = 0;       // The chance of each.
    double lost_writes = 0;  // They seem to succeed.
  };

  MemoryDrive(Cluster& cluster, OwnerProcess& owner)
      : cluster_(cluster), world_(cluster.world), owner_(owner) {}

  void on_kill();
  void sync() { synced_ = contents_; }
  // These two are for while the owner is down.
  void lose_power();
  void replace(const Contents& contents) { contents_ = synced_ = contents; }
  void flip_a_bit();

  const Contents& contents() const { return contents_; }
  bool is_intact(const owner::DiskEntry& entry) const;
  bool has_row(const owner::DiskEntry& entry) const;
  // In this run, so that the owner cannot have known when it checked or wrote the bytes.
  bool was_harmed(const owner::DiskEntry& entry) const;
  bool is_idle() const { return under_way_.empty(); }

  Faults faults;

 private:
  struct Operation {
    owner::DiskEntry entry;
    bool is_write = false;
    std::optional<Extent> extent;  // Empty once it is abandoned.
  };

  void open(protocol::FleetId fleet) override;
  void write(owner::DiskOpId id, const owner::DiskEntry& entry, Extent from) override;
  void read(owner::DiskOpId id, const owner::DiskEntry& entry, std::optional<Extent> into) override;
  void abandon(owner::DiskOpId id) override { under_way_.at(id).extent.reset(); }

  void begin(owner::DiskOpId id, const Operation& operation);
  // After some time, and not while the disk hangs.
  void step(const Action& action);
  void write_pages(owner::DiskOpId id, const Bytes& bytes);
  void write_row(owner::DiskOpId id);
  void end(owner::DiskOpId id, owner::DiskResult result);
  void keep_syncing();
  Bytes bytes_of(const owner::DiskEntry& entry) const;

  Cluster& cluster_;
  World& world_;
  OwnerProcess& owner_;
  Contents contents_;
  Contents synced_;
  uint64_t last_sequence_ = 0;
  std::set<uint32_t> harmed_pages_;
  std::map<owner::DiskOpId, Operation> under_way_;
};

}  // namespace poolkv::sim
