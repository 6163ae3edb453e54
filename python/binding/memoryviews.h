// A memoryview gives its buffer back when it is released, by `with` for one. But torch.frombuffer
// goes on using the bytes, and keeps only the released memoryview.
//
// A memoryview, its slices and its casts all refer to one object, released or not: the holder, in
// which the Py_buffer lies. So the lease is kept until nothing else refers to the holder. This goes
// by the `gc` module and reference counts, and reads no field of CPython's objects.
#pragma once

#include <nanobind/nanobind.h>

#include <memory>

namespace poolkv::python {

// At import. Raises unless this Python makes its memoryviews as `find_holder` expects.
void check_memoryviews();

// While `buffer` is being filled, and before anything is allocated. Null if it lies in no object
// that has just been made, as when it is on the stack. The reference is borrowed.
PyObject* find_holder(const Py_buffer* buffer);

// When `buffer` is given back.
void keep_while_referred_to(PyObject* holder, const Py_buffer* buffer, std::shared_ptr<void> lease);

// Ends the kept leases whose memoryviews have all gone. Otherwise a thread does so within 20 ms.
void end_unused_leases();

}  // namespace poolkv::python
