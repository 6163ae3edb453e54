// Python's arguments, in forms that a call can use once it has let go of the GIL.
#pragma once

#include <nanobind/nanobind.h>
#include <nanobind/stl/optional.h>
#include <poolkv/types.h>

#include <memory>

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

// The caller's memory for a batch of values, which stays put while this exists. Each value is a
// buffer, a DLPack tensor, or a list of those. Destroy it with the GIL.
template <class Span>
class BufferList {
 public:
  BufferList(nb::handle values, const KeyList& keys, const char* argument);

  std::span<const std::vector<Span>> values() const { return values_; }

 private:
  Span borrow(nb::handle piece, const char* argument);

  std::vector<std::vector<Span>> values_;
  std::vector<std::shared_ptr<void>> loans_;
};

using Sources = BufferList<ByteSpan>;
using Targets = BufferList<MutableByteSpan>;

}  // namespace poolkv::python
