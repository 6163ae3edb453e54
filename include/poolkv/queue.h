// Calls that do not block, and complete on a file descriptor.
//
//   auto restore = queue.submit(50ms, [client, keys](Timeout left) mutable {
//     return client.restore(keys, left);
//   });
//   ...once queue.fd() is readable:
//   for (Ticket ticket : queue.drain()) {
//     if (ticket == restore.ticket) {
//       use(restore.result.get());
//     }
//   }
#pragma once

#include <poolkv/client.h>

#include <cstdint>
#include <future>
#include <type_traits>

namespace poolkv {

namespace client {
class Runner;
}

using Ticket = uint64_t;  // Unique within its queue, from 1 up.

// Dropping it does not wait. The call still runs, and what it returns is released.
template <class T>
struct Pending {
  Ticket ticket = 0;
  std::future<T> result;  // Ready before `drain` gives the ticket.
};

// Runs any of Client's calls, copies included, on threads that it starts as they are needed. A call
// keeps its timeout even while every thread is busy. Thread-safe. A forked child has none of those
// threads: there a call runs at once with no time, and its ticket is 0.
class POOLKV_API Queue {
 public:
  static Result<Queue> open(size_t max_threads = 64);

  Queue(Queue&&) noexcept;
  Queue& operator=(Queue&&) noexcept;
  // Interrupts the calls and waits for them, so that their buffers may be freed afterwards.
  ~Queue();

  // `call` is given what is left of `timeout`, and the client waits no longer than that in it, also
  // in `Stream::next`. All that it refers to must last until it completes.
  template <class Call, class T = std::invoke_result_t<Call, Timeout>>
  Pending<T> submit(Timeout timeout, Call call) {
    auto task = std::make_shared<std::packaged_task<T(Timeout)>>(std::move(call));
    std::future<T> result = task->get_future();
    return {post(timeout, [task](Timeout left) { (*task)(left); }), std::move(result)};
  }

  // The same, for a call that keeps its own result and does not throw.
  Ticket post(Timeout timeout, std::function<void(Timeout)> call);
  // Makes the call end soon, as if its time had run out. It still completes. Once this returns,
  // after at most 4 MiB of copying, the client no longer reads or writes the bytes in the
  // call's buffers. The keys and the lists of buffers must still last until it completes.
  void interrupt(Ticket ticket);

  // An eventfd, readable while `drain` has something to give. Reading it is allowed but needless.
  int fd() const;
  // The calls that have completed since the last time. Never waits.
  std::vector<Ticket> drain();

 private:
  explicit Queue(std::shared_ptr<client::Runner> runner);

  std::shared_ptr<client::Runner> runner_;
};

}  // namespace poolkv
