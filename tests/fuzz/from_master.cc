// Anything that a master could send, to an owner of a working fleet and to the tool.
#include "admin/json.h"
#include "input.h"
#include "unit/cores/rig.h"

namespace poolkv::fuzz {

void run(Input& input) {
  Rig rig;
  while (!input.done()) {
    const Bytes batch = input.message<protocol::FromMaster>();
    (void)rig.owner(0).on_master_batch(LinkId{1}, batch, rig.now());
    rig.pass(input.byte() * 1ms);
    (void)decode_each<protocol::FromMaster>(batch, [](const protocol::FromMaster& message) {
      if (const auto* status = std::get_if<protocol::MasterStatus>(&message)) {
        admin::to_json(admin::combine({*status}));
      } else if (const auto* event = std::get_if<protocol::Event>(&message)) {
        admin::to_json(*event);
      }
    });
  }
  rig.put_and_get();
}

}  // namespace poolkv::fuzz
