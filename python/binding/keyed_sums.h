// A checksum with a secret key, at the speed of memory. It tells whether weights have changed.
#pragma once

#include <nanobind/nanobind.h>

namespace poolkv::python {

void bind_keyed_sums(nanobind::module_& module);

}  // namespace poolkv::python
