#include "binding/queue.h"

#include <fcntl.h>
#include <poolkv/queue.h>

#include <map>

#include "base/system.h"
#include "binding/calls.h"
#include "binding/errors.h"
#include "binding/stream.h"
#include "binding/waiting.h"
#include "client/fork_guard.h"

namespace poolkv::python {
namespace {

// Importing it takes tens of milliseconds, so only what needs asyncio asks for it.
nb::module_ asyncio_support() {
  return nb::module_::import_("poolkv._asyncio");
}

struct PyPending {
  nb::object queue;
  Ticket ticket = 0;
  std::shared_ptr<Call> call;
};

// The queue's threads never take the GIL, so a busy interpreter does not slow the calls down.
class PyQueue final : public Calls {
 public:
  PyQueue(Client client, Queue queue, bool is_polled)
      : Calls(std::move(client)), is_polled_(is_polled), queue_(std::move(queue)) {}

  ~PyQueue() override {
    if (!fork_guard_.is_this_process()) {
      abandon_inherited_calls();
    }
  }

  bool is_polled() const { return is_polled_; }
  bool may_borrow() const override { return is_polled_; }

  int fileno() { return queue().fd(); }

  // In one step, since another thread may close the queue. None once one has begun to.
  nb::object duplicate_fileno() {
    was_watched_ = true;
    if (!queue_ && fork_guard_.is_this_process()) {
      return nb::none();
    }
    const int duplicate = fcntl(fileno(), F_DUPFD_CLOEXEC, 0);
    if (duplicate < 0) {
      raise(to_exception(errno_error("cannot watch the queue")));
    }
    return nb::int_(duplicate);
  }

  std::vector<Ticket> drain() {
    std::vector<Ticket> tickets = queue().drain();
    // All are taken first: giving a buffer back can let another thread in, which may close this.
    Running completed;
    for (const Ticket ticket : tickets) {
      completed.insert(running_.extract(ticket));
    }
    for (const auto& [ticket, call] : completed) {
      call->settle();
    }
    return tickets;
  }

  void interrupt(Ticket ticket) {
    if (const auto found = running_.find(ticket); found != running_.end()) {
      const std::shared_ptr<Call> call = found->second;  // Another thread may drain it meanwhile.
      queue_->interrupt(ticket);
      call->return_buffers();
    }
  }

  void close() override {
    if (!queue_) {
      return;
    }
    Calls::close();
    if (!fork_guard_.is_this_process()) {
      abandon_inherited_calls();
      queue_.reset();
      return;
    }
    // Other threads run while this one waits, and `interrupt` must find its work done.
    for (const auto& [ticket, call] : running_) {
      queue_->interrupt(ticket);
    }
    auto closing = std::exchange(queue_, std::nullopt);
    const auto running = std::exchange(running_, {});
    wait_without_gil([&] { closing.reset(); });
    for (const auto& [ticket, call] : running) {
      call->settle();
    }
    if (was_watched_) {
      asyncio_support().attr("on_closed")(nb::find(this));
    }
  }

 private:
  using Running = std::map<Ticket, std::shared_ptr<Call>>;

  // The fork may have caught them half way through writing their results.
  void abandon_inherited_calls() { new Running(std::move(running_)); }

  Queue& queue() {
    client();  // Raises once this is closed.
    if (!fork_guard_.is_this_process()) {
      raise_invalid("a forked child cannot use its parent's queue; connect again in it");
    }
    return *queue_;
  }

  nb::object start(std::shared_ptr<Call> call, Timeout timeout) override {
    // The threads get no share of the call, which must be destroyed with the GIL.
    const Ticket ticket =
        queue().post(timeout, [raw = call.get()](Timeout left) { raw->run(left); });
    running_.emplace(ticket, call);
    return nb::cast(PyPending{nb::find(this), ticket, std::move(call)});
  }

  const bool is_polled_;
  bool was_watched_ = false;  // By an event loop.
  client::ForkGuard fork_guard_;
  Running running_;
  std::optional<Queue> queue_;  // Destroyed first, which waits for the calls.
};

nb::object result_of(const PyPending& pending) {
  if (!pending.call->is_settled()) {
    raise_invalid("this call is not done; await it, or wait for drain() to give its ticket");
  }
  return pending.call->result();
}

void interrupt(const PyPending& pending) {
  nb::cast<PyQueue&>(pending.queue).interrupt(pending.ticket);
}

bool is_polled(const PyPending& pending) {
  return nb::cast<PyQueue&>(pending.queue).is_polled();
}

[[noreturn]] void refuse_to_await() {
  raise_invalid(
      "the calls of a polled queue borrow your buffers, and cannot be awaited; await those of a "
      "plain `store.queue()`, such as `restore_copies`");
}

// For a call that is being awaited. One that may not be ends first, which gives its buffers back.
nb::module_ asyncio_support_for(nb::handle pending) {
  if (const auto& call = nb::cast<PyPending&>(pending); is_polled(call)) {
    interrupt(call);
    refuse_to_await();
  }
  return asyncio_support();
}

nb::object open_awaited_stream(PyQueue& queue, nb::handle keys, Seconds seconds) {
  if (queue.is_polled()) {
    refuse_to_await();
  }
  return asyncio_support().attr("blocks_of")(open_stream(queue, keys, seconds));
}

void close_call(nb::pointer_and_handle<PyPending> pending) {
  if (is_polled(*pending.p)) {
    interrupt(*pending.p);
  } else {
    asyncio_support().attr("abandon")(pending.h);
  }
}

}  // namespace

nb::object open_queue(Client client, size_t max_threads, bool is_polled) {
  auto queue = std::make_unique<PyQueue>(std::move(client),
                                         value_or_raise(Queue::open(max_threads)), is_polled);
  return nb::cast(queue.release(), nb::rv_policy::take_ownership);
}

void bind_queue(nb::module_& module) {
  nb::class_<PyQueue, Calls>(module, "Queue", nb::is_weak_referenceable(),
                             R"(A Client's operations, each giving a Pending at once.

Either await the Pendings, or poll `fileno()` and call `drain()`. No call touches your memory once it
has been made, unless the queue is `polled`. Then leave a call's buffers alone until it is done.)")
      .def_prop_ro("polled", &PyQueue::is_polled)
      .def("restore_stream", &open_awaited_stream, nb::arg("keys"), timeout_argument(),
           "The same as a Client's, for `async for`.")
      .def("fileno", &PyQueue::fileno, "Readable while `drain` has something to give.")
      .def("_duplicate_fileno", &PyQueue::duplicate_fileno)
      .def("drain", &PyQueue::drain,
           "The tickets of the calls that have completed since the last time. Never waits.");

  nb::class_<PyPending>(module, "Pending", nb::is_generic(), nb::is_weak_referenceable(),
                        "A call that a Queue has started.")
      .def_ro("queue", &PyPending::queue)
      .def_ro("ticket", &PyPending::ticket)
      .def(
          "done", [](const PyPending& self) { return self.call->is_settled(); },
          "Whether the queue has been drained of it.")
      .def("result", &result_of, "Returns or raises what the blocking call would have.")
      .def("interrupt", &interrupt,
           "Makes the call end soon, as if its time had run out. Its buffers are yours at once.")
      .def("__await__",
           [](nb::handle self) {
             return asyncio_support_for(self).attr("wait")(self).attr("__await__")();
           })
      // With these it is a coroutine, so a task that is cancelled before it starts tells it so.
      .def(
          "send",
          [](nb::handle self, nb::handle) { return asyncio_support_for(self).attr("send")(self); },
          nb::arg().none())
      .def("throw",
           [](nb::handle self, const nb::args& exception) {
             return asyncio_support_for(self).attr("throw")(self, *exception);
           })
      .def("close", &close_call);
}

}  // namespace poolkv::python
