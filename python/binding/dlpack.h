#pragma once

#include "binding/borrowing.h"

namespace poolkv::python {

// The bytes of an object with `__dlpack__`, whatever its dtype. An error's message goes on from the
// object's name: "is read-only".
//
// nanobind's own import will not do. It ignores lanes and padding, takes copies for the original,
// and exports by other means what PyTorch has refused to.
Result<MutableByteSpan> borrow_by_dlpack(nb::handle object, bool for_writing, Loans& loans);

}  // namespace poolkv::python
