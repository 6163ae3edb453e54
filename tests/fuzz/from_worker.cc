// Anything that a worker could send or write in shared memory. Others must still be served.
#include "input.h"
#include "owner/ipc/worker.h"
#include "unit/cores/rig.h"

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
  Rig rig;
  while (!input.done()) {
    const size_t host = input.byte() % Rig::kOwners;
    if (input.byte() == 255) {
      scribble_on_leases(input, rig.hits(host));
    } else if (const auto request =
                   owner::parse_request(input.message<protocol::WorkerRequest>())) {
      rig.owner(host).on_request(kHostile, *request, rig.now());
    }
    if (const uint8_t time = input.byte(); time > 0) {
      rig.pass(time * 1ms);
    }
  }
  for (size_t host = 0; host < Rig::kOwners; ++host) {
    rig.owner(host).on_worker_gone(kHostile, rig.now());
  }
  POOLKV_CHECK(rig.put_and_get() || rig.is_full_of_pins());
}

}  // namespace poolkv::fuzz
