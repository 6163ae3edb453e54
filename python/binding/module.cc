#include "binding/calls.h"
#include "binding/client.h"
#include "binding/copies.h"
#include "binding/keyed_sums.h"
#include "binding/queue.h"
#include "binding/slot.h"
#include "binding/stream.h"

NB_MODULE(_core, module) {
  using namespace poolkv::python;

  // A daemon thread's objects are never destroyed, and that is not a leak worth a report at exit.
  nb::set_leak_warnings(false);

  bind_memory(module);
  bind_copy(module);
  bind_slot(module);
  bind_calls(module);
  bind_stream(module);
  bind_queue(module);
  bind_client(module);
  bind_keyed_sums(module);
}
