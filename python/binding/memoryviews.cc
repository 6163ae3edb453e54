#include "binding/memoryviews.h"

#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>

namespace poolkv::python {
namespace {

namespace nb = nanobind;

// All the memoryviews of one export refer to one of these, released or not. It holds the Py_buffer,
// and gives it back when its count of exports reaches zero, or else when it is destroyed.
using ManagedBuffer = _PyManagedBufferObject;

constexpr size_t kHeaderBytes = offsetof(ManagedBuffer, master);
constexpr size_t kSmallestPageBytes = 4096;

// Null in a debug build of Python, which asserts that the count is zero by the end.
PyTypeObject* find_managed_buffer_type() {
  if (PySys_GetObject("gettotalrefcount") != nullptr) {
    return nullptr;
  }
  const nb::memoryview sample(nb::bytes(""));
  return Py_TYPE(reinterpret_cast<PyMemoryViewObject*>(sample.ptr())->mbuf);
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

void keep_while_memoryviews_exist(Py_buffer* buffer) {
  static PyTypeObject* const type = find_managed_buffer_type();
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
