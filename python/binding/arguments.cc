#include "binding/arguments.h"

#include <nanobind/ndarray.h>

#include "binding/errors.h"

namespace poolkv::python {
namespace {

using FractionalSeconds = std::chrono::duration<double>;

// Far enough off, and safe to add to a clock.
constexpr FractionalSeconds kForever = std::chrono::years(1);

// Empty if the object cannot lend its memory so.
std::shared_ptr<Py_buffer> borrow_buffer(nb::handle object, int flags) {
  auto buffer = std::make_unique<Py_buffer>();
  if (PyObject_GetBuffer(object.ptr(), buffer.get(), flags) != 0) {
    PyErr_Clear();
    return nullptr;
  }
  return {buffer.release(), [](Py_buffer* borrowed) {
            PyBuffer_Release(borrowed);
            delete borrowed;
          }};
}

}  // namespace

Timeout to_timeout(Seconds seconds) {
  const FractionalSeconds wanted(seconds.value_or(kForever.count()));
  if (!(wanted.count() >= 0)) {
    raise_invalid("timeout must be 0 or more seconds, or None for no limit");
  }
  return std::chrono::duration_cast<Timeout>(std::min(wanted, kForever));
}

std::string to_key(nb::handle key) {
  if (PyUnicode_Check(key.ptr())) {
    Py_ssize_t size = 0;
    const char* text = PyUnicode_AsUTF8AndSize(key.ptr(), &size);
    if (text == nullptr) {
      throw nb::python_error();
    }
    return {text, static_cast<size_t>(size)};
  }
  const auto buffer = borrow_buffer(key, PyBUF_SIMPLE);
  if (!buffer) {
    nb::raise_type_error("a key must be bytes or str, not %s", nb::inst_name(key).c_str());
  }
  return {static_cast<const char*>(buffer->buf), static_cast<size_t>(buffer->len)};
}

KeyList::KeyList(nb::handle keys) {
  if (PyUnicode_Check(keys.ptr()) || PyBytes_Check(keys.ptr())) {
    nb::raise_type_error("keys must be a list of keys, not one key");
  }
  for (const nb::handle key : keys) {
    copies_.push_back(to_key(key));
  }
  views_.assign(copies_.begin(), copies_.end());
}

void KeyList::check_count(size_t count, const char* argument) const {
  if (count != views_.size()) {
    raise_invalid("there are " + std::to_string(views_.size()) + " keys but " +
                  std::to_string(count) + " " + argument + "; give one for each key");
  }
}

template <class Span>
BufferList<Span>::BufferList(nb::handle values, const KeyList& keys, const char* argument) {
  for (const nb::handle value : values) {
    std::vector<Span>& pieces = values_.emplace_back();
    if (PyList_Check(value.ptr()) || PyTuple_Check(value.ptr())) {
      for (const nb::handle piece : value) {
        pieces.push_back(borrow(piece, argument));
      }
    } else {
      pieces.push_back(borrow(value, argument));
    }
  }
  keys.check_count(values_.size(), argument);
}

template <class Span>
Span BufferList<Span>::borrow(nb::handle piece, const char* argument) {
  using Byte = typename Span::element_type;
  constexpr bool kReadOnly = std::is_const_v<Byte>;
  using Tensor = std::conditional_t<kReadOnly, nb::ndarray<nb::ro, nb::c_contig, nb::device::cpu>,
                                    nb::ndarray<nb::c_contig, nb::device::cpu>>;

  if (PyObject_CheckBuffer(piece.ptr())) {
    if (const auto buffer = borrow_buffer(piece, kReadOnly ? PyBUF_SIMPLE : PyBUF_WRITABLE)) {
      loans_.push_back(buffer);
      return {static_cast<Byte*>(buffer->buf), static_cast<size_t>(buffer->len)};
    }
  } else if (nb::hasattr(piece, "__dlpack__")) {
    const auto tensor = std::make_shared<Tensor>();
    if (nb::try_cast(piece, *tensor, /*convert=*/false)) {
      loans_.push_back(tensor);
      return {static_cast<Byte*>(tensor->data()), tensor->nbytes()};
    }
  } else {
    nb::raise_type_error("%s must be bytes, arrays or tensors, not %s", argument,
                         nb::inst_name(piece).c_str());
  }
  raise_invalid(std::string(argument) + " must be contiguous" + (kReadOnly ? "" : ", writable") +
                " and in the host's memory, and this " + nb::inst_name(piece).c_str() + " is not");
}

template class BufferList<ByteSpan>;
template class BufferList<MutableByteSpan>;

}  // namespace poolkv::python
