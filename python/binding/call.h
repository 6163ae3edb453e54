// One call of the client, in three steps: made with the GIL, run without it, and settled with it.
#pragma once

#include <nanobind/stl/map.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>
#include <poolkv/client.h>

#include "binding/borrowing.h"
#include "binding/errors.h"
#include "binding/memory.h"

namespace poolkv::python {

class Call {
 public:
  explicit Call(Loans loans) : loans_(std::move(loans)) {}
  virtual ~Call() = default;

  // It may be on a thread of the queue, where nobody would catch a lack of memory.
  virtual void run(Timeout timeout) = 0;
  // Gives the caller's buffers back, and makes the result a Python object.
  virtual void settle() = 0;

  // Once it can no longer touch them.
  void return_buffers() { const Loans returned = std::exchange(loans_, {}); }

  bool is_settled() const { return result_.is_valid(); }

  nb::object result() const {
    if (PyExceptionInstance_Check(result_.ptr())) {
      // A copy, since the traceback may refer to what holds this call.
      raise(result_.type()(*result_.attr("args")));
    }
    return result_;
  }

 protected:
  nb::object result_;

 private:
  Loans loans_;
};

// They become bytes, where other strings are text.
struct MadeKeys {
  Result<std::vector<std::string>> keys;
};

// The client's results as Python objects. An error becomes an exception, which is not yet raised.
struct ToPython {
  template <class T>
  nb::object operator()(T value) const {
    return nb::cast(std::move(value));
  }

  nb::object operator()(std::monostate) const { return nb::none(); }
  nb::object operator()(View view) const { return nb::cast(PyView(std::move(view))); }

  nb::object operator()(const MadeKeys& made) const {
    if (!made.keys) {
      return to_exception(made.keys.error());
    }
    nb::list list;
    for (const std::string& key : *made.keys) {
      list.append(nb::bytes(key.data(), key.size()));
    }
    return list;
  }

  template <class T>
  nb::object operator()(std::optional<T> value) const {
    return value ? (*this)(*std::move(value)) : nb::none();
  }

  template <class T>
  nb::object operator()(Result<T> result) const {
    return result ? (*this)(*std::move(result)) : to_exception(result.error());
  }

  // Keys that fail alike in a row share one exception. To make one for each key that a timeout has
  // left over would take longer than many a timeout.
  template <class T>
  nb::object operator()(std::vector<Result<T>> results) const {
    nb::list list;
    const Error* last_error = nullptr;
    nb::object exception;
    for (Result<T>& result : results) {
      if (result) {
        list.append((*this)(*std::move(result)));
        continue;
      }
      const Error& error = result.error();
      if (last_error == nullptr || error.code != last_error->code ||
          error.message != last_error->message) {
        exception = to_exception(error);
      }
      last_error = &error;
      list.append(exception);
    }
    return list;
  }

  template <class T>
  nb::object operator()(std::vector<T> values) const {
    nb::list list;
    for (auto&& value : values) {
      list.append((*this)(T(std::move(value))));
    }
    return list;
  }
};

template <class Work>
class CallOf final : public Call {
 public:
  CallOf(Client client, Work work, Loans loans)
      : Call(std::move(loans)), client_(std::move(client)), work_(std::move(work)) {}

  void run(Timeout timeout) override {
    try {
      outcome_.emplace((*work_)(*client_, timeout));
    } catch (const std::bad_alloc&) {
      outcome_.reset();
    }
  }

  void settle() override {
    result_ = outcome_ ? ToPython()(*std::move(outcome_)) : nb::handle(PyExc_MemoryError)();
    return_buffers();
    work_.reset();
    client_.reset();
  }

 private:
  std::optional<Client> client_;
  std::optional<Work> work_;
  std::optional<std::invoke_result_t<Work&, Client&, Timeout>> outcome_;  // None without memory.
};

}  // namespace poolkv::python
