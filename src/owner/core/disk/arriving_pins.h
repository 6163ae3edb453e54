#pragma once

#include "owner/core/disk/write_behind.h"

namespace poolkv::owner {

// Makes a pin durable here before this owner takes another's place in its record. From then on the
// other's row is of no use to any heir, so a power cut would find neither.
class ArrivingPins {
 public:
  using Done = std::function<void(bool has_failed)>;

  ArrivingPins(const Context& context, DiskCopies& disk, const DiskOperations& operations,
               WriteBehind& write_behind)
      : context_(context), disk_(disk), operations_(operations), write_behind_(write_behind) {}

  // Calls `done`, perhaps at once, when the copy is durable. It has failed if the disk is out of
  // order or full of pins. A value that is too large for the disk is never waited for.
  void prepare(Hold copy, const protocol::Record& record, Done done);
  // Its repair is over. The row ends unless the copy has been saved.
  void conclude(const Copy& copy);
  void poll();
  bool awaits_sync() const;
  protocol::Durability durability() const;

 private:
  enum class Progress : uint8_t { kWaiting, kDone, kFailed };

  struct Arrival {
    Hold copy;
    protocol::Record record;
    Time since;
    Done done;
  };

  bool can_count_on_disk() const;
  Progress advance(const Arrival& arrival, bool& may_write);

  const Context& context_;
  DiskCopies& disk_;
  const DiskOperations& operations_;
  WriteBehind& write_behind_;
  std::vector<Arrival> arrivals_;  // The shards' leaders bound their orders.
  Time last_written_;
  Time last_failed_ = Time::min();
};

}  // namespace poolkv::owner
