#include "binding/copies.h"

#include <map>

#include "binding/recycling.h"

namespace poolkv::python {
namespace {

// The memory of one read. A key has more than one piece only if its value changes meanwhile.
class Destinations {
 public:
  BuffersFor buffers_for() {
    return [this](size_t index, size_t size) -> Result<Scatter> {
      std::shared_ptr<std::byte>& memory = by_index_and_size_[{index, size}];
      memory = memory ? memory : take_memory(size);
      if (!memory) {
        return Error{ErrorCode::kSystem,
                     "there is no memory for a copy of the value; release earlier copies"};
      }
      return Scatter{{memory.get(), size}};
    };
  }

  PyCopy copy_of(size_t index, size_t size) const {
    return {by_index_and_size_.at({index, size}), size};
  }

 private:
  std::map<std::pair<size_t, size_t>, std::shared_ptr<std::byte>> by_index_and_size_;
};

}  // namespace

Result<std::vector<PyCopy>> restore_copies(Client& client, Keys keys, Timeout timeout) {
  Destinations destinations;
  const auto sizes = client.restore_into(keys, destinations.buffers_for(), timeout);
  if (!sizes) {
    return sizes.error();
  }
  std::vector<PyCopy> copies;
  for (const size_t size : *sizes) {
    copies.push_back(destinations.copy_of(copies.size(), size));
  }
  return copies;
}

std::vector<Result<std::optional<PyCopy>>> get_many_copies(Client& client, Keys keys,
                                                           Timeout timeout) {
  Destinations destinations;
  std::vector<Result<std::optional<PyCopy>>> copies;
  for (const auto& size : client.get_many_into(keys, destinations.buffers_for(), timeout)) {
    if (!size) {
      copies.emplace_back(size.error());
    } else if (*size) {
      copies.emplace_back(std::optional(destinations.copy_of(copies.size(), **size)));
    } else {
      copies.emplace_back(std::optional<PyCopy>());
    }
  }
  return copies;
}

void bind_copy(nb::module_& module) {
  nb::class_<PyCopy, Memory> copy(module, "Copy",
                                  R"(A value's bytes in this process's own memory, and writable.

It takes no room in the pool, and counts against no budget. Use `memoryview`, `numpy.frombuffer` or
`torch.from_dlpack` on it.)");
  copy.def("release", &PyCopy::release,
           "Recycles the memory, as soon as no memoryview, array or tensor refers to it.");
  bind_context_manager(copy, &PyCopy::release);
}

}  // namespace poolkv::python
