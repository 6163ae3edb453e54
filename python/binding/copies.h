// Reads into memory of the library's own. They are as direct as reads into the caller's buffers,
// but borrow nothing, so a caller may stop waiting for one at any moment.
#pragma once

#include <poolkv/client.h>

#include "binding/memory.h"

namespace poolkv::python {

class PyCopy : public Memory {
 public:
  PyCopy(const std::shared_ptr<std::byte>& memory, size_t size)
      : Memory(Kind::kCopy, memory, {memory.get(), size}) {}
};

// These need no GIL.
Result<std::vector<PyCopy>> restore_copies(Client& client, Keys keys, Timeout timeout);
std::vector<Result<std::optional<PyCopy>>> get_many_copies(Client& client, Keys keys,
                                                           Timeout timeout);

void bind_copy(nb::module_& module);

}  // namespace poolkv::python
