// Python's arguments, in forms that a call can use once it has let go of the GIL.
#pragma once

#include <nanobind/nanobind.h>
#include <nanobind/stl/optional.h>
#include <poolkv/types.h>

#include "binding/borrowing.h"

namespace poolkv::python {

namespace nb = nanobind;

using Seconds = std::optional<double>;  // None is no limit.

Timeout to_timeout(Seconds seconds);

inline auto timeout_argument() {
  return nb::arg("timeout").none() = std::chrono::duration<double>(kDefaultTimeout).count();
}

std::string to_key(nb::handle key);

class KeyList {
 public:
  explicit KeyList(nb::handle keys);
  KeyList(KeyList&&) = default;

  Keys keys() const { return views_; }

  // Raises unless there are as many of `argument` as there are keys.
  void check_count(size_t count, const char* argument) const;

 private:
  std::vector<std::string> copies_;
  std::vector<Key> views_;
};

template <class Span>
using BufferList = std::vector<std::vector<Span>>;

// The caller's memory for a batch of values, for reading or for writing as `Span` says. Each value
// is a buffer, a DLPack tensor, or a list of those.
template <class Span>
BufferList<Span> borrow_values(nb::handle values, const KeyList& keys, const char* argument,
                               Loans& loans);

}  // namespace poolkv::python
