#pragma once

#include <nanobind/nanobind.h>
#include <poolkv/stream.h>

#include "binding/calls.h"

namespace poolkv::python {

// A Stream, or on a Queue a Pending of one.
nb::object open_stream(Calls& calls, nb::handle keys, Seconds seconds);

void bind_stream(nb::module_& module);

}  // namespace poolkv::python
