#pragma once

#include <map>

#include "owner/core/copies/allocation_queue.h"
#include "owner/core/metadata/shard_writes.h"
#include "owner/core/peers/fleet.h"
#include "owner/core/write/existing_values.h"
#include "owner/core/write/save_credits.h"
#include "owner/core/write/twins.h"
#include "owner/space/placement/placer.h"

namespace poolkv::owner {

// Slots that workers are writing. No clock ends one: a stopped writer could still write to it.
//
// A request waits for credit, unless it is shed. One for a save then waits for its twins, and has
// its keys sifted. Last it takes room.
class Reservations {
 public:
  struct Taken {
    Hold copy;
    Twins::Claim claim;
    bool had_credit = false;  // If not, the slot has been open for too long to count.
  };

  Reservations(Context& context, Fleet& fleet, Placer& placer, Copies& copies,
               AllocationQueue& room, SaveCredits& credits, Twins& twins, ExistingValues& existing,
               ShardWrites& writes)
      : context_(context),
        fleet_(fleet),
        placer_(placer),
        copies_(copies),
        allocations_(room),
        credits_(credits),
        twins_(twins),
        existing_(existing),
        writes_(writes) {}

  void reserve(WorkerId worker, const protocol::Reserve& message);
  // Ends the reservation. Empty if the worker has no such slot.
  Taken take(WorkerId id, SlotId slot);
  // Those whose rooms it may have given to its caller, as it never does a save's.
  std::vector<SlotId> slots_of(WorkerId id) const;
  void on_worker_gone(WorkerId id);

 private:
  // What others may be waiting for.
  struct Stake {
    SaveCredit::Share share;
    Twins::Claim claim;
  };

  struct Slot {
    Hold copy;
    Stake stake;
    Alarms::Handle overdue;
  };

  struct Worker {
    std::map<SlotId, Slot> slots;  // Those that wait for room too.
    uint64_t bytes = 0;
    bool keeps_slots = false;  // One is overdue, and it has ended none since. So will the next be.
  };

  struct Request {
    WorkerId worker{};
    protocol::Reserve message;
    protocol::Reserved reply;
    size_t open = 0;
    std::vector<Stake> stakes;  // While its keys are sifted, unless that stalls.
    Alarms::Handle watch;
    Time patience_ends = Time::max();  // From then on it waits for no twin.
    Duration time_to_search{};         // And as much for its twins, each from when that begins.
  };

  void await_credit(const std::shared_ptr<Request>& request);
  void refuse(Request& request);
  void sift(const std::shared_ptr<Request>& request);
  void find_room(const std::shared_ptr<Request>& request, const std::vector<bool>& is_there);
  bool is_shed_by_master(const Request& request, size_t index);
  void count_refusals(size_t count);
  void probe_holders(uint64_t bytes);
  uint64_t budget_charge(uint32_t size) const;
  protocol::WriteOutcome admit(WorkerId id, uint32_t size, Hold& copy);
  void on_room(Request& request, size_t index, const Copy* copy);
  void start_filling(WorkerId id, SlotId slot_id);
  void close_one(Request& request);

  Context& context_;
  Fleet& fleet_;
  Placer& placer_;
  Copies& copies_;
  AllocationQueue& allocations_;
  SaveCredits& credits_;
  Twins& twins_;
  ExistingValues& existing_;
  ShardWrites& writes_;
  std::map<WorkerId, Worker> workers_;
};

}  // namespace poolkv::owner
