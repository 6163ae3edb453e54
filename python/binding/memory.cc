#include "binding/memory.h"

#include <nanobind/ndarray.h>

#include "binding/borrowing.h"
#include "binding/errors.h"
#include "binding/memoryviews.h"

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

void release_buffer(PyObject* share, Py_buffer* buffer) {
  nb::inst_ptr<Memory>(share)->take_back(buffer);
}

const PyType_Slot kBufferSlots[] = {
    {Py_bf_getbuffer, reinterpret_cast<void*>(get_buffer)},
    {Py_bf_releasebuffer, reinterpret_cast<void*>(release_buffer)},
    {0, nullptr},
};

// Whatever makes an array must ask whether it may write, or for a shape. What only reads the bytes,
// as a hash or a file does, asks for neither.
bool asks_only_to_read(int flags) {
  return flags == PyBUF_SIMPLE || flags == PyBUF_FULL_RO;
}

template <class Byte>
nb::object to_array(ByteSpan bytes, nb::handle owner) {
  using Array = nb::ndarray<nb::array_api, Byte, nb::ndim<1>, nb::device::cpu>;
  auto* data = reinterpret_cast<Byte*>(const_cast<std::byte*>(bytes.data()));
  return Array(data, {bytes.size()}, owner).cast();
}

}  // namespace

const std::shared_ptr<void>& Memory::lease() const {
  was_used_ = true;
  if (!lease_) {
    raise_invalid(kind_ == Kind::kSlot   ? "this slot was committed or aborted; reserve another"
                  : kind_ == Kind::kView ? "this view was released; get the key again"
                                         : "this copy was released; get the key again");
  }
  if (!fork_guard_.is_this_process()) {
    raise_invalid(
        "a forked child cannot use its parent's views, slots and copies; connect again in it");
  }
  return lease_;
}

nb::object Memory::share() const {
  return nb::cast(Memory(kind_, lease(), bytes_));
}

void Memory::release() {
  was_used_ = true;
  lease_.reset();
  end_unused_leases();
}

// numpy.ndarray(buffer=...) and an __array_interface__ release the buffer at once, and keep the
// address and the object that they were given. Any extension may do the same.
ByteSpan Memory::bytes_for_a_stranger(int flags) {
  if (bytes_.empty()) {
    return bytes_;
  }
  const bool may_fault = asks_only_to_read(flags) && !is_writable() && !kept_for_consumers_;
  if (may_fault && (guarded_view_ || open_guarded_view())) {
    return guarded_view_->bytes();
  }
  kept_for_consumers_ = lease();  // Also if this request fails, since they then ask for less.
  return bytes_;
}

bool Memory::open_guarded_view() {
  void* const held = lease().get();
  guarded_view_ = GuardedView::open(bytes_);
  if (guarded_view_) {
    lease_ = {held, [inner = lease_, guarded_view = guarded_view_](void* /*held*/) {
                guarded_view->close();
              }};
  }
  return guarded_view_ != nullptr;
}

void Memory::lend(Py_buffer* buffer, int flags) {
  PyObject* const holder = flags == PyBUF_FULL_RO ? find_holder(buffer) : nullptr;
  const bool is_known = holder != nullptr || is_borrowed_by_a_call(buffer);
  const ByteSpan bytes = is_known ? bytes_ : bytes_for_a_stranger(flags);
  // torch.frombuffer releases the buffer at once and keeps only `buffer->obj`: hence a share.
  if (PyBuffer_FillInfo(buffer, share().ptr(), const_cast<std::byte*>(bytes.data()),
                        static_cast<Py_ssize_t>(bytes.size()), is_writable() ? 0 : 1, flags) != 0) {
    throw nb::python_error();
  }
  buffer->internal = holder;
}

void Memory::take_back(const Py_buffer* buffer) {
  keep_while_referred_to(static_cast<PyObject*>(buffer->internal), buffer, lease_);
}

nb::bytes Memory::to_bytes() const {
  const std::shared_ptr<void> held = lease();
  return nb::bytes(bytes_.data(), bytes_.size());
}

nb::object Memory::to_dlpack(const nb::kwargs& options) const {
  const nb::object array =
      is_writable() ? to_array<uint8_t>(bytes_, share()) : to_array<const uint8_t>(bytes_, share());
  return array.attr("__dlpack__")(**options);
}

PyView::~PyView() {
  if (fate_) {
    *fate_ = {.was_dropped_by_exception = PyErr_Occurred() != nullptr,
              .was_dropped_unused = !was_used()};
  }
}

void bind_memory(nb::module_& module) {
  check_memoryviews();
  nb::class_<Memory>(module, "Memory",
                     "The bytes of a view, a slot or a copy, for the buffer protocol and DLPack.",
                     nb::type_slots(kBufferSlots))
      .def("__len__", &Memory::size)
      .def("__bool__", [](const Memory&) { return true; })  // An empty value is still a hit.
      .def("__bytes__", &Memory::to_bytes)  // So that `bytes` needs no guarded view.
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
