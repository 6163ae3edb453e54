#pragma once

#include <nanobind/nanobind.h>
#include <poolkv/result.h>

namespace poolkv::python {

namespace nb = nanobind;

// An instance of the matching class in poolkv/errors.py.
nb::object to_exception(const Error& error);

[[noreturn]] void raise(nb::handle exception);
[[noreturn]] void raise_invalid(std::string message);

template <class T>
T value_or_raise(Result<T> result) {
  if (!result) {
    raise(to_exception(result.error()));
  }
  return *std::move(result);
}

}  // namespace poolkv::python
