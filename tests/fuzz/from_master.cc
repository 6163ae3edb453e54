// Anything that a master could send, to an owner of a working fleet and to the tool.
#include "admin/json.h"
#include "busy_fleet.h"

namespace poolkv::fuzz {

void run(Input& input) {
  BusyFleet fleet(input);
  while (!input.done()) {
    const Bytes batch = input.message<protocol::FromMaster>();
    (void)fleet.owner(0).on_master_batch(LinkId{1}, batch, fleet.now());
    fleet.go_on();
    (void)decode_each<protocol::FromMaster>(batch, [](const protocol::FromMaster& message) {
      if (const auto* status = std::get_if<protocol::MasterStatus>(&message)) {
        admin::to_json(admin::combine({*status}));
      } else if (const auto* event = std::get_if<protocol::Event>(&message)) {
        admin::to_json(*event);
      }
    });
  }
  fleet.put_and_get();
}

}  // namespace poolkv::fuzz
