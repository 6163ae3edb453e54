#include "binding/memoryviews.h"

#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <string_view>

namespace poolkv::python {
namespace {

namespace nb = nanobind;

// All the memoryviews of one export refer to one of these, released or not. It holds the Py_buffer,
// and gives it back when its count of exports reaches zero, or else when it is destroyed.
using ManagedBuffer = _PyManagedBufferObject;

constexpr size_t kHeaderBytes = offsetof(ManagedBuffer, master);
constexpr size_t kSmallestPageBytes = 4096;

PyTypeObject* managed_buffer_type = nullptr;  // Null unless this Python has passed the probe.

// Such a build, a debug one for example, aborts unless the count is zero by the end.
bool has_assertions() {
  const nb::object flags = nb::module_::import_("sysconfig").attr("get_config_var")("CFLAGS");
  return std::string_view(nb::str(flags).c_str()).find("-DNDEBUG") == std::string_view::npos;
}

// Tries an extra count on an object of our own. It must outlast the release, and not the
// memoryview.
PyTypeObject* probe_managed_buffer_type() {
  const nb::bytearray exporter;
  nb::memoryview sample(exporter);
  ManagedBuffer* managed = reinterpret_cast<PyMemoryViewObject*>(sample.ptr())->mbuf;
  PyTypeObject* type = Py_TYPE(managed);
  if (managed->master.obj != exporter.ptr() || managed->exports != 1) {
    return nullptr;
  }
  ++managed->exports;
  sample.attr("release")();
  const bool is_kept = Py_REFCNT(exporter.ptr()) == 2;
  sample.reset();
  return is_kept && Py_REFCNT(exporter.ptr()) == 1 ? type : nullptr;
}

// Some other consumer's Py_buffer could be the first thing in a mapping.
bool can_read_before(Py_buffer* buffer) {
  if (reinterpret_cast<uintptr_t>(buffer) % kSmallestPageBytes >= kHeaderBytes) {
    return true;
  }
  char byte = 0;
  const iovec to{&byte, 1};
  const iovec from{reinterpret_cast<char*>(buffer) - kHeaderBytes, 1};
  return process_vm_readv(getpid(), &to, 1, &from, 1, 0) == 1 || errno != EFAULT;
}

}  // namespace

void probe_memoryviews() {
  managed_buffer_type = has_assertions() ? nullptr : probe_managed_buffer_type();
  if (managed_buffer_type == nullptr &&
      PyErr_WarnEx(PyExc_RuntimeWarning,
                   "in this build of Python, a released memoryview cannot keep poolkv's bytes; do "
                   "not use a tensor that was made from one after its release",
                   1) != 0) {
    throw nb::python_error();
  }
}

void keep_while_memoryviews_exist(Py_buffer* buffer) {
  const PyTypeObject* type = managed_buffer_type;
  if (type == nullptr || !can_read_before(buffer)) {
    return;
  }
  auto* managed = reinterpret_cast<ManagedBuffer*>(reinterpret_cast<char*>(buffer) - kHeaderBytes);
  // One that has just been made. A dead one has no references.
  if (Py_TYPE(managed) == type && Py_REFCNT(managed) == 1 && managed->flags == 0 &&
      managed->exports == 0) {
    managed->exports = 1;  // No release can bring it back to zero.
  }
}

}  // namespace poolkv::python
