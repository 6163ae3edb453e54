// Anything that a worker could send or write in shared memory. Others must still be served.
#include "busy_fleet.h"
#include "owner/ipc/worker.h"

namespace poolkv::fuzz {

namespace {

void scribble_on_leases(Input& input, std::vector<SlotId>& hits) {
  const uint32_t slots = pool::slot_limit(Rig::kPoolBytes);
  auto memory =
      pool::share_memory("fuzz", pool::LeaseTable::bytes_for(slots), pool::Writers::kAnyone);
  const MutableByteSpan bytes = memory->mapping.bytes();
  pool::LeaseTable table(std::move(memory->mapping), slots);
  while (input.byte() % 8 != 0) {
    table.record_hit(input.make<SlotId>());
    input.damage(bytes.first(256));
    input.damage(bytes);
  }
  table.collect_hits(hits);
}

}  // namespace

void run(Input& input) {
  constexpr WorkerId kHostile{99};
  BusyFleet fleet(input);
  bool has_cleared = false;
  while (!input.done()) {
    const size_t host = fleet.any_host();
    if (const uint8_t choice = input.byte(); choice == 255) {
      scribble_on_leases(input, fleet.hits(host));
    } else if (choice >= 240) {
      fleet.leases(host).insert(input.make<SlotId>());
    } else if (const auto request =
                   owner::parse_request(input.message<protocol::WorkerRequest>(), kNewestFormat)) {
      fleet.owner(host).on_request(kHostile, *request, fleet.now());
      has_cleared |= std::holds_alternative<protocol::Clear>(*request);
    }
    fleet.go_on();
  }
  for (size_t host = 0; host < BusyFleet::kHosts; ++host) {
    fleet.leases(host).clear();
    fleet.owner(host).on_worker_gone(kHostile, fleet.now());
  }
  fleet.heal();
  if (has_cleared) {
    fleet.pass(1s);  // A clear that is still under way may rightly end the next value.
  }
  POOLKV_CHECK(fleet.put_and_get() || fleet.is_full_of_pins());
}

}  // namespace poolkv::fuzz
