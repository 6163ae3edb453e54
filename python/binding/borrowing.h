// The bytes of the caller's arrays and tensors, by the buffer protocol or DLPack.
#pragma once

#include <nanobind/nanobind.h>
#include <poolkv/types.h>

#include <memory>

namespace poolkv::python {

namespace nb = nanobind;

// Keeps borrowed memory in place until it is cleared or destroyed, which needs the GIL.
using Loans = std::vector<std::shared_ptr<void>>;

// While `buffer` is being filled. A call keeps it for as long as it uses the bytes.
bool is_borrowed_by_a_call(const Py_buffer* buffer);

// Empty if the object cannot lend its memory so.
std::shared_ptr<Py_buffer> borrow_buffer(nb::handle object, int flags);

// An address says nothing of what is there, and is used again for something else.
bool holds_pointers(nb::handle object);

// Raises, naming `argument`, unless the object's values are exactly one run of bytes in the host's
// memory.
MutableByteSpan borrow_bytes(nb::handle object, bool for_writing, const char* argument,
                             Loans& loans);

}  // namespace poolkv::python
