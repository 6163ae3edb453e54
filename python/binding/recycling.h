// The library's own memory for values' bytes. To fault fresh pages in takes longer than to fill
// them, so memory that nothing refers to any more is kept for the next call, up to a bound.
#pragma once

#include <memory>

namespace poolkv::python {

// At least `bytes`, with anything in them, or null if the process has no memory left. They are used
// again once the last owner is gone. Any thread may take or drop them, with or without the GIL.
std::shared_ptr<std::byte> take_memory(size_t bytes);

}  // namespace poolkv::python
