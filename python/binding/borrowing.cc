#include "binding/borrowing.h"

#include <cstring>

#include "binding/dlpack.h"
#include "binding/errors.h"

namespace poolkv::python {
namespace {

thread_local const Py_buffer* being_borrowed = nullptr;

bool has_pointers(nb::handle object, const char* format) {
  if (format == nullptr) {  // NumPy has none for its strings of any length, which are pointers too.
    const nb::object dtype = nb::getattr(object, "dtype", nb::none());
    return nb::getattr(dtype, "hasobject", nb::none()).is(nb::bool_(true));
  }
  // In the notation of the `struct` module, where a field's name stands between colons.
  bool in_name = false;
  for (const char* code = format; *code != '\0'; ++code) {
    in_name = in_name != (*code == ':');
    const bool is_complex =
        *code == 'Z' && code[1] != '\0' && std::strchr("efdg", code[1]) != nullptr;
    if (!in_name && !is_complex && std::strchr("OPzZ&X", *code) != nullptr) {
      return true;
    }
  }
  return false;
}

Result<MutableByteSpan> borrow_by_protocol(nb::handle object, bool for_writing, Loans& loans) {
  const int flags = for_writing ? PyBUF_WRITABLE : PyBUF_SIMPLE;
  auto buffer = borrow_buffer(object, flags | PyBUF_ND | PyBUF_FORMAT);
  if (!buffer) {
    buffer = borrow_buffer(object, flags);  // NumPy has no format for dates, or for bfloat16.
  }
  if (!buffer) {
    // Writing is not tried again: an older DLPack cannot say that an array is read-only.
    if (!for_writing && nb::hasattr(object, "__dlpack__")) {
      return borrow_by_dlpack(object, for_writing, loans);
    }
    return Error{ErrorCode::kInvalidArgument, "is not"};
  }
  if (has_pointers(object, buffer->format)) {
    return Error{ErrorCode::kInvalidArgument, "holds pointers, such as those to Python objects"};
  }
  loans.push_back(buffer);
  return MutableByteSpan(static_cast<std::byte*>(buffer->buf), buffer->len);
}

}  // namespace

bool is_borrowed_by_a_call(const Py_buffer* buffer) {
  return buffer == being_borrowed;
}

std::shared_ptr<Py_buffer> borrow_buffer(nb::handle object, int flags) {
  auto buffer = std::make_unique<Py_buffer>();
  being_borrowed = buffer.get();
  const bool is_lent = PyObject_GetBuffer(object.ptr(), buffer.get(), flags) == 0;
  being_borrowed = nullptr;
  if (!is_lent) {
    PyErr_Clear();
    return nullptr;
  }
  const std::shared_ptr<Py_buffer> lent(buffer.release(), [](Py_buffer* borrowed) {
    PyBuffer_Release(borrowed);
    delete borrowed;
  });
  // Some exporters, such as PyArrow's tensors, ignore the flags and give what they have.
  const bool is_as_asked = PyBuffer_IsContiguous(lent.get(), 'C') != 0 &&
                           (lent->readonly == 0 || (flags & PyBUF_WRITABLE) == 0);
  return is_as_asked ? lent : nullptr;
}

bool holds_pointers(nb::handle object) {
  const auto buffer = borrow_buffer(object, PyBUF_ND | PyBUF_FORMAT);
  return has_pointers(object, buffer ? buffer->format : nullptr);
}

MutableByteSpan borrow_bytes(nb::handle object, bool for_writing, const char* argument,
                             Loans& loans) {
  const bool has_protocol = PyObject_CheckBuffer(object.ptr()) != 0;
  if (!has_protocol && !nb::hasattr(object, "__dlpack__")) {
    nb::raise_type_error("%s must be bytes, arrays or tensors, not %s", argument,
                         nb::inst_name(object).c_str());
  }
  const Result<MutableByteSpan> bytes = has_protocol
                                            ? borrow_by_protocol(object, for_writing, loans)
                                            : borrow_by_dlpack(object, for_writing, loans);
  if (!bytes) {
    raise_invalid(std::string(argument) + " must be contiguous" +
                  (for_writing ? ", writable" : "") + " and in the host's memory, and this " +
                  nb::inst_name(object).c_str() + " " + bytes.error().message);
  }
  return *bytes;
}

}  // namespace poolkv::python
