#include "binding/slot.h"

#include <algorithm>

#include "binding/arguments.h"
#include "binding/errors.h"
#include "binding/waiting.h"

namespace poolkv::python {
namespace {

using namespace nb::literals;

Result<Slot> copy_of(Reservation& original, Timeout timeout) {
  const ByteSpan bytes = original.slot.buffer();
  Result<Slot> copy = original.client.reserve(original.key, bytes.size(), timeout);
  if (copy) {
    std::copy_n(bytes.data(), bytes.size(), copy->buffer().data());
  }
  return copy;
}

void commit_one(nb::pointer_and_handle<PySlot> self, bool pin, bool if_absent, Seconds seconds) {
  const Timeout timeout = to_timeout(seconds);
  Client client = self.p->reservation()->client;
  Commit commit(nb::make_tuple(self.h));
  Result<> result;
  wait_without_gil([&] { result = commit.run(client, {pin, if_absent}, timeout).front(); });
  value_or_raise(std::move(result));
}

}  // namespace

Commit::Commit(nb::handle slots) {
  // All are checked before any is taken, so that a mistake loses nothing.
  const nb::list listed(slots);
  for (const nb::handle slot : listed) {
    if (!nb::isinstance<PySlot>(slot)) {
      nb::raise_type_error("slots must be Slots, not %s", nb::inst_name(slot).c_str());
    }
    taken_.push_back({nb::cast<PySlot&>(slot).reservation()});
  }
  for (size_t i = 0; i < taken_.size(); ++i) {
    nb::cast<PySlot&>(listed[i]).release();
    taken_[i].is_referred_to = taken_[i].reservation.use_count() > 1;
  }
}

std::vector<Result<>> Commit::run(Client& client, PutOptions options, Timeout timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const auto left = [deadline] {
    return std::max<Timeout>(deadline - std::chrono::steady_clock::now(), Timeout::zero());
  };

  std::vector<Result<>> results(taken_.size());
  std::vector<Slot> slots;
  std::vector<size_t> positions;
  for (size_t i = 0; i < taken_.size(); ++i) {
    Reservation& reservation = *taken_[i].reservation;
    Result<Slot> slot =
        taken_[i].is_referred_to ? copy_of(reservation, left()) : std::move(reservation.slot);
    if (slot) {
      slots.push_back(*std::move(slot));
      positions.push_back(i);
    } else {
      results[i] = slot.error();
    }
  }

  std::vector<Result<>> committed = client.commit_many(slots, options, left());
  for (size_t i = 0; i < positions.size(); ++i) {
    results[positions[i]] = std::move(committed[i]);
  }
  return results;
}

void bind_slot(nb::module_& module) {
  nb::class_<PySlot, Memory> slot(
      module, "Slot", "Room in the pool for one value. Leaving `with` without a commit aborts it.");
  slot.def_prop_ro(
      "buffer", [](nb::handle self) { return nb::memoryview(self); },
      "A writable memoryview of the slot.");
  slot.def("commit", &commit_one, "pin"_a = false, "if_absent"_a = false, timeout_argument(),
           R"(Returns once the value is saved. Whatever the result, the slot is used up.

If a memoryview, array or tensor still refers to the slot, this costs a copy, and that object is
left with bytes of its own. Drop such objects first to avoid the copy.)");
  slot.def("abort", &PySlot::release, "Gives the room back, once nothing refers to it.");
  bind_context_manager(slot, &PySlot::release);
}

}  // namespace poolkv::python
