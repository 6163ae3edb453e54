// A memoryview gives its buffer back when it is released, by `with` for one. But torch.frombuffer
// goes on using the bytes, and keeps only the released memoryview object. No interface of Python
// tells an exporter when that object goes, so this is the one place that relies on CPython's
// insides.
#pragma once

#include <nanobind/nanobind.h>

namespace poolkv::python {

// At import. Unless this Python behaves as expected, it warns, and the next function does nothing.
void probe_memoryviews();

// If `buffer` is being filled for a memoryview, it is given back only once that object, and every
// slice and cast of it, is destroyed.
void keep_while_memoryviews_exist(Py_buffer* buffer);

}  // namespace poolkv::python
