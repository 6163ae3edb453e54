#pragma once

#include <nanobind/nanobind.h>
#include <poolkv/client.h>

namespace poolkv::python {

nanobind::object open_queue(Client client, size_t max_threads, bool is_polled);

void bind_queue(nanobind::module_& module);

}  // namespace poolkv::python
