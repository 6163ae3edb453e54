#include "binding/slot.h"

#include <set>

#include "binding/arguments.h"
#include "binding/errors.h"
#include "binding/memoryviews.h"
#include "binding/waiting.h"

namespace poolkv::python {
namespace {

using namespace nb::literals;

void commit_one(nb::pointer_and_handle<PySlot> self, bool pin, bool if_absent, Seconds seconds) {
  const Timeout timeout = to_timeout(seconds);
  Client client = self.p->reservation()->client;
  Commit commit(nb::make_tuple(self.h), /*may_borrow=*/true);
  Result<> result;
  wait_without_gil([&] { result = commit.run(client, {pin, if_absent}, timeout).front(); });
  value_or_raise(std::move(result));
}

}  // namespace

Commit::Commit(nb::handle slots, bool may_borrow) {
  // All are checked before any is taken, so that a mistake loses nothing.
  const nb::list listed(slots);
  end_unused_leases();
  std::set<PySlot*> distinct;
  for (const nb::handle slot : listed) {
    if (!nb::isinstance<PySlot>(slot)) {
      nb::raise_type_error("slots must be Slots, not %s", nb::inst_name(slot).c_str());
    }
    if (!distinct.insert(&nb::cast<PySlot&>(slot)).second) {
      raise_invalid("slots has the same Slot twice; give each once");
    }
    if (!may_borrow && nb::cast<PySlot&>(slot).is_referred_to()) {
      raise_invalid(
          "a memoryview, array or tensor still refers to this slot, and could change it while its "
          "commit is awaited; make them from `slot.buffer`, and `del` them first");
    }
    reservations_.push_back(nb::cast<PySlot&>(slot).reservation());
  }
  for (PySlot* slot : distinct) {
    slot->release();
  }
  for (const std::shared_ptr<Reservation>& reservation : reservations_) {
    if (reservation.use_count() > 1) {
      reservation->slot.keep_after_commit();
    }
  }
}

std::vector<Result<>> Commit::run(Client& client, PutOptions options, Timeout timeout) {
  std::vector<Slot> slots;
  for (const std::shared_ptr<Reservation>& reservation : reservations_) {
    slots.push_back(std::move(reservation->slot));
  }
  std::vector<Result<>> results = client.commit_many(slots, options, timeout);
  // The buffers that were kept go back to the arrays that refer to them.
  for (size_t i = 0; i < slots.size(); ++i) {
    reservations_[i]->slot = std::move(slots[i]);
  }
  return results;
}

void bind_slot(nb::module_& module) {
  nb::class_<PySlot, Memory> slot(module, "Slot",
                                  R"(Room in the pool for one value, and a buffer to write it in.

Leaving `with` without a commit aborts it.)");
  slot.def_prop_ro(
      "buffer", [](nb::handle self) { return nb::memoryview(self); },
      "A writable memoryview of the slot.");
  // PutOptions in poolkv/types.h explains `pin` and `if_absent`.
  slot.def("commit", &commit_one, "pin"_a = false, "if_absent"_a = false, timeout_argument(),
           R"(Returns once the value is saved. Whatever the result, the slot is used up.

If a memoryview, array or tensor still refers to the slot, it keeps the buffer, and what it writes
there afterwards changes no value.)");
  slot.def("abort", &PySlot::release, "Gives the room back, once nothing refers to it.");
  bind_context_manager(slot, &PySlot::release);
}

}  // namespace poolkv::python
