#pragma once

#include <poolkv/client.h>

#include "binding/memory.h"

namespace poolkv::python {

struct Reservation {
  Client client;
  Slot slot;
};

class PySlot : public Memory {
 public:
  explicit PySlot(Reservation reservation)
      : PySlot(std::make_shared<Reservation>(std::move(reservation))) {}

  std::shared_ptr<Reservation> reservation() const {
    return std::static_pointer_cast<Reservation>(lease());
  }

  // Whether a memoryview, array or tensor has a share of it.
  bool is_referred_to() const { return lease().use_count() > 1; }

 private:
  explicit PySlot(const std::shared_ptr<Reservation>& reservation)
      : Memory(Kind::kSlot, reservation, reservation->slot.buffer()) {}
};

// Slots taken from Python, to be committed without the GIL.
//
// An array that outlives the commit would fault. So a buffer that something still refers to is kept
// until that is gone.
class Commit {
 public:
  // Unless it `may_borrow`, it raises if something could still write to one of the slots.
  Commit(nb::handle slots, bool may_borrow);

  std::vector<Result<>> run(Client& client, PutOptions options, Timeout timeout);

 private:
  std::vector<std::shared_ptr<Reservation>> reservations_;
};

void bind_slot(nb::module_& module);

}  // namespace poolkv::python
