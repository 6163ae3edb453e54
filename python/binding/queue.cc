#include "binding/queue.h"

#include <poolkv/queue.h>

#include <map>

#include "binding/calls.h"
#include "binding/waiting.h"

namespace poolkv::python {
namespace {

struct PyPending {
  nb::object queue;
  Ticket ticket = 0;
  std::shared_ptr<Call> call;
};

// The queue's threads never take the GIL, so a busy interpreter does not slow the calls down.
class PyQueue final : public Calls {
 public:
  PyQueue(Client client, Queue queue) : Calls(std::move(client)), queue_(std::move(queue)) {}

  int fileno() { return queue().fd(); }

  std::vector<Ticket> drain() {
    std::vector<Ticket> tickets = queue().drain();
    for (const Ticket ticket : tickets) {
      running_.extract(ticket).mapped()->settle();
    }
    return tickets;
  }

  void interrupt(Ticket ticket) {
    if (queue_) {
      queue_->interrupt(ticket);
    }
  }

  void close() override {
    if (!queue_) {
      return;
    }
    // Taken first, since other threads run while this one waits.
    Calls::close();
    auto closing = std::exchange(queue_, std::nullopt);
    const auto running = std::exchange(running_, {});
    wait_without_gil([&] { closing.reset(); });
    if (process_ == getpid()) {
      for (const auto& [ticket, call] : running) {
        call->settle();
      }
      nb::module_::import_("poolkv._asyncio").attr("on_closed")(nb::find(this));
    }
  }

 private:
  Queue& queue() {
    client();  // Raises once this is closed.
    if (process_ != getpid()) {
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

  pid_t process_ = getpid();
  std::map<Ticket, std::shared_ptr<Call>> running_;
  std::optional<Queue> queue_;  // Destroyed first, which waits for the calls.
};

nb::object result_of(const PyPending& pending) {
  if (!pending.call->is_settled()) {
    raise_invalid("this call is not done; await it, or wait for drain() to give its ticket");
  }
  return pending.call->result();
}

}  // namespace

nb::object open_queue(Client client, size_t max_threads) {
  auto queue =
      std::make_unique<PyQueue>(std::move(client), value_or_raise(Queue::open(max_threads)));
  return nb::cast(queue.release(), nb::rv_policy::take_ownership);
}

void bind_queue(nb::module_& module) {
  nb::class_<PyQueue, Calls>(module, "Queue", nb::is_weak_referenceable(),
                             R"(A Client's operations, each giving a Pending at once.

Either await the Pendings, or poll `fileno()` and call `drain()`. Leave a call's buffers alone until
it is done.)")
      .def("fileno", &PyQueue::fileno, "Readable while `drain` has something to give.")
      .def("drain", &PyQueue::drain,
           "The tickets of the calls that have completed since the last time. Never waits.");

  nb::class_<PyPending>(module, "Pending", nb::is_generic(), "A call that a Queue has started.")
      .def_ro("queue", &PyPending::queue)
      .def_ro("ticket", &PyPending::ticket)
      .def(
          "done", [](const PyPending& self) { return self.call->is_settled(); },
          "Whether the queue has been drained of it.")
      .def("result", &result_of, "Returns or raises what the blocking call would have.")
      .def(
          "interrupt",
          [](const PyPending& self) { nb::cast<PyQueue&>(self.queue).interrupt(self.ticket); },
          "Makes the call end soon, as if its time had run out.")
      .def("__await__", [](nb::handle self) {
        return nb::module_::import_("poolkv._asyncio").attr("wait")(self).attr("__await__")();
      });
}

}  // namespace poolkv::python
