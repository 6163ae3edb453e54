#pragma once

#include "binding/calls.h"

namespace poolkv::python {

nb::object watch_mappings(Calls& calls);

void bind_mappings(nb::module_& module);

}  // namespace poolkv::python
