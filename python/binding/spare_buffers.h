#pragma once

#include "binding/arguments.h"

namespace poolkv::python {

// As `borrow_values`, but nothing that the caller does afterwards can change them. It takes its
// time from `timeout`, and gives nothing if that is too short.
std::optional<BufferList<ByteSpan>> copy_values(nb::handle values, const KeyList& keys,
                                                const char* argument, Loans& loans,
                                                Timeout& timeout);

}  // namespace poolkv::python
