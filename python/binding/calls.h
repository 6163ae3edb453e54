#pragma once

#include "binding/arguments.h"
#include "binding/call.h"

namespace poolkv::python {

// The operations, which a Client waits for and a Queue only starts.
class Calls {
 public:
  explicit Calls(Client client) : client_(std::move(client)) {}
  virtual ~Calls() = default;

  // `work` takes the client and a timeout. It runs without the GIL, on the memory of `loans`.
  template <class Work>
  nb::object call(Timeout timeout, Work work, Loans loans = {}) {
    return start(std::make_shared<CallOf<Work>>(client(), std::move(work), std::move(loans)),
                 timeout);
  }

  virtual nb::object get(nb::handle key, Seconds seconds);
  virtual void close() { client_.reset(); }

  // Raises once this is closed.
  Client& client();

  // Whether a call may go on using its caller's memory once it has been made. One that can be
  // awaited may not, since its caller can stop waiting without the call's ever hearing of that.
  virtual bool may_borrow() const { return true; }

 private:
  virtual nb::object start(std::shared_ptr<Call> call, Timeout timeout) = 0;

  std::optional<Client> client_;
};

void bind_calls(nb::module_& module);

}  // namespace poolkv::python
