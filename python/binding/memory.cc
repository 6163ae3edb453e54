#include "binding/memory.h"

#include <nanobind/ndarray.h>

#include "binding/errors.h"

namespace poolkv::python {
namespace {

int get_buffer(PyObject* self, Py_buffer* buffer, int flags) {
  try {
    nb::cast<Memory&>(nb::handle(self)).lend(buffer, flags);
    return 0;
  } catch (nb::python_error& error) {
    error.restore();
  } catch (const std::exception& error) {
    PyErr_SetString(PyExc_BufferError, error.what());
  }
  buffer->obj = nullptr;
  return -1;
}

// Without this slot, numpy.frombuffer would keep the object and let go of the buffer.
void release_buffer(PyObject*, Py_buffer*) {}

const PyType_Slot kBufferSlots[] = {
    {Py_bf_getbuffer, reinterpret_cast<void*>(get_buffer)},
    {Py_bf_releasebuffer, reinterpret_cast<void*>(release_buffer)},
    {0, nullptr},
};

template <class Byte>
nb::object to_array(ByteSpan bytes, nb::handle owner) {
  using Array = nb::ndarray<nb::array_api, Byte, nb::ndim<1>, nb::device::cpu>;
  auto* data = reinterpret_cast<Byte*>(const_cast<std::byte*>(bytes.data()));
  return Array(data, {bytes.size()}, owner).cast();
}

}  // namespace

const std::shared_ptr<void>& Memory::lease() const {
  if (!lease_) {
    raise_invalid(writable_ ? "this slot was committed or aborted; reserve another"
                            : "this view was released; get the key again");
  }
  if (!fork_guard_.is_this_process()) {
    raise_invalid("a forked child cannot use its parent's views and slots; connect again in it");
  }
  return lease_;
}

nb::object Memory::share() const {
  return nb::cast(Memory(lease(), bytes_, writable_));
}

void Memory::lend(Py_buffer* buffer, int flags) {
  // torch.frombuffer releases the buffer at once and keeps only `buffer->obj`: hence a share.
  if (PyBuffer_FillInfo(buffer, share().ptr(), const_cast<std::byte*>(bytes_.data()),
                        static_cast<Py_ssize_t>(bytes_.size()), writable_ ? 0 : 1, flags) != 0) {
    throw nb::python_error();
  }
  // numpy.ndarray(buffer=...), known by these flags, keeps only the object that it was given.
  if ((flags & ~PyBUF_WRITABLE) == PyBUF_ANY_CONTIGUOUS) {
    kept_for_numpy_ = lease_;
  }
}

nb::object Memory::to_memoryview() const {
  // torch.frombuffer keeps a memoryview and no export of it, so `with` can release it under the
  // tensor. Hence a second share, which lasts as long as the object.
  return share().attr("_memoryview_that_keeps_this")();
}

nb::object Memory::to_dlpack(const nb::kwargs& options) const {
  const nb::object array =
      writable_ ? to_array<uint8_t>(bytes_, share()) : to_array<const uint8_t>(bytes_, share());
  return array.attr("__dlpack__")(**options);
}

void bind_memory(nb::module_& module) {
  nb::class_<Memory>(module, "Memory", "Bytes in the pool, for the buffer protocol and DLPack.",
                     nb::type_slots(kBufferSlots))
      .def("__len__", &Memory::size)
      .def("__bool__", [](const Memory&) { return true; })  // An empty value is still a hit.
      .def(
          "_memoryview_that_keeps_this", [](nb::handle self) { return nb::memoryview(self); },
          nb::keep_alive<0, 1>())
      .def("__dlpack__", &Memory::to_dlpack)
      .def("__dlpack_device__",
           [](const Memory&) { return nb::make_tuple(nb::device::cpu::value, 0); });

  nb::class_<PyView, Memory> view(module, "View", R"(A value's bytes, read-only and not copied.

They do not change while they are held, whatever happens to the key, the owner or the client.
Use `memoryview`, `numpy.frombuffer` or `torch.from_dlpack` on it.)");
  view.def_prop_ro("was_local", &PyView::was_local, "No byte crossed the network for this read.");
  view.def("release", &PyView::release,
           "Ends the read lease, as soon as no memoryview, array or tensor refers to the bytes.");
  bind_context_manager(view, &PyView::release);
}

}  // namespace poolkv::python
