#pragma once

#include <map>

#include "owner/core/cluster/fleet.h"
#include "owner/core/copies/allocation_queue.h"
#include "owner/core/write/existing_values.h"
#include "owner/core/write/write_window.h"
#include "owner/space/placement/placer.h"

namespace poolkv::owner {

// Slots that workers are writing. No clock ends one: a stopped writer could still write to it.
//
// A request passes the window, then has its keys sifted if it is for a save, and then takes room.
class Reservations {
 public:
  Reservations(Context& context, Fleet& fleet, Placer& placer, Copies& copies,
               AllocationQueue& room, WriteWindow& window, ExistingValues& existing)
      : context_(context),
        fleet_(fleet),
        placer_(placer),
        copies_(copies),
        allocations_(room),
        window_(window),
        existing_(existing) {}

  void reserve(WorkerId worker, const protocol::Reserve& message);
  // Ends the reservation. Empty if the worker has no such slot.
  Hold take(WorkerId id, SlotId slot);
  void on_worker_gone(WorkerId id);

 private:
  struct Slot {
    Hold copy;
    WriteWindow::Share share;  // Until the worker has had time to fill it.
    Alarms::Handle filled;
  };

  struct Worker {
    std::map<SlotId, Slot> slots;  // Those that wait for room too.
    uint64_t bytes = 0;
  };

  struct Request {
    WorkerId worker{};
    protocol::Reserve message;
    protocol::Reserved reply;
    size_t open = 0;
    std::vector<WriteWindow::Share> shares;  // While its keys are sifted, unless that takes long.
    Alarms::Handle sifting_is_slow;
  };

  void refuse(Request& request);
  void sift(const std::shared_ptr<Request>& request);
  void find_room(const std::shared_ptr<Request>& request, const std::vector<bool>& is_there);
  void probe_holders(uint64_t bytes);
  uint64_t budget_charge(uint32_t size) const;
  protocol::WriteOutcome admit(Worker& worker, uint32_t size, Hold& copy);
  void on_room(Request& request, size_t index, const Copy* copy);
  void start_filling(WorkerId id, SlotId slot_id);
  void close_one(Request& request);

  Context& context_;
  Fleet& fleet_;
  Placer& placer_;
  Copies& copies_;
  AllocationQueue& allocations_;
  WriteWindow& window_;
  ExistingValues& existing_;
  std::map<WorkerId, Worker> workers_;
};

}  // namespace poolkv::owner
