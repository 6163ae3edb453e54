#include "binding/arguments.h"

#include "binding/errors.h"

namespace poolkv::python {
namespace {

using FractionalSeconds = std::chrono::duration<double>;

// Far enough off, and safe to add to a clock.
constexpr FractionalSeconds kForever = std::chrono::years(1);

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
  if (!buffer || (!PyBytes_Check(key.ptr()) && holds_pointers(key))) {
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
BufferList<Span> borrow_values(nb::handle values, const KeyList& keys, const char* argument,
                               Loans& loans) {
  constexpr bool kForWriting = std::is_same_v<Span, MutableByteSpan>;
  BufferList<Span> list;
  for (const nb::handle value : values) {
    std::vector<Span>& pieces = list.emplace_back();
    if (PyList_Check(value.ptr()) || PyTuple_Check(value.ptr())) {
      for (const nb::handle piece : value) {
        pieces.push_back(borrow_bytes(piece, kForWriting, argument, loans));
      }
    } else {
      pieces.push_back(borrow_bytes(value, kForWriting, argument, loans));
    }
  }
  keys.check_count(list.size(), argument);
  return list;
}

template BufferList<ByteSpan> borrow_values(nb::handle, const KeyList&, const char*, Loans&);
template BufferList<MutableByteSpan> borrow_values(nb::handle, const KeyList&, const char*, Loans&);

}  // namespace poolkv::python
