#pragma once

#include <nanobind/nanobind.h>

namespace poolkv::python {

void bind_client(nanobind::module_& module);

}  // namespace poolkv::python
