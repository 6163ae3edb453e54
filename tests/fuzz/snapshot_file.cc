// Real snapshots, damaged in ways that their checksums have missed, and then used.
#include "input.h"
#include "unit/cores/rig.h"

namespace poolkv::fuzz {

void run(Input& input) {
  Rig rig;
  consensus::StateMachine& machine = rig.machine(static_cast<GroupId>(input.byte() % 2));
  Bytes chunk;
  const auto snapshot = machine.snapshot();
  rig.pass(1ms);  // A shard's writer makes it.
  const auto restoration = machine.restore();
  while (snapshot->next(chunk)) {
    for (int count = input.byte() % 8; count > 0; --count) {
      input.damage(chunk);
    }
    if (!restoration->add(chunk)) {
      return;
    }
  }
  if (!restoration->add(input.take(SIZE_MAX))) {
    return;
  }
  machine.follow();
  if (restoration->finish()) {
    machine.lead(Term{3}, rig.now());
    rig.pass(2s);
    rig.put_and_get();
  }
}

}  // namespace poolkv::fuzz
