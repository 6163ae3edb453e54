#pragma once

#include <string>
#include <utility>
#include <variant>

namespace poolkv {

enum class ErrorCode {
  kRetry,            // A read has no safe answer now.
  kRefused,          // The write did not and will not take effect.
  kOutcomeUnknown,   // The write timed out, and may yet take effect.
  kInvalidArgument,  // The message names the argument and its limit.
  kSystem,           // The operating system said no: a missing socket, a port in use.
};

struct Error {
  ErrorCode code;
  std::string message;  // What is wrong, and what to do about it.
};

// A value or an error. `Result<>` has no value, and `return {}` makes a successful one.
template <class T = std::monostate>
class [[nodiscard]] Result {
 public:
  Result() = default;
  Result(T value) : state_(std::move(value)) {}
  Result(Error error) : state_(std::move(error)) {}

  bool ok() const { return state_.index() == 0; }
  explicit operator bool() const { return ok(); }

  // Asking for the side that is not there throws std::bad_variant_access.
  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }
  const Error& error() const { return std::get<1>(state_); }

 private:
  std::variant<T, Error> state_;
};

}  // namespace poolkv
