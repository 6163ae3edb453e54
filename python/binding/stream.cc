#include "binding/stream.h"

#include "binding/waiting.h"

namespace poolkv::python {
namespace {

using Clock = std::chrono::steady_clock;

// A block is known only by its place. So a stream ends for good once a block may have been lost on
// its way to the caller, who would take the next one for it. See journal/bugs/164-a-lost-block.md.
class PyStream {
 public:
  PyStream(Stream stream, Timeout timeout)
      : stream_(std::make_shared<Stream>(std::move(stream))), timeout_(timeout) {}

  nb::object next() {
    if (is_waiting_) {
      raise_invalid("another thread is waiting for this stream; give each its own");
    }
    if (may_have_lost_a_block(/*went_through_a_task=*/false)) {
      close();
    }
    nb::object block;
    is_waiting_ = true;
    try {
      block = await_block();
    } catch (...) {
      is_waiting_ = false;
      close();
      throw;
    }
    is_waiting_ = false;
    if (block.is_none()) {
      throw nb::stop_iteration();
    }
    return hand_over(std::move(block));
  }

  nb::object hand_over(nb::object view) {
    last_block_ = nb::cast<PyView&>(view).watch();
    return view;
  }

  // Python runs a signal's handler just after a call returns, and drops the result if that raises.
  // A task's result is dropped later, and in silence, if whoever waited for it was interrupted.
  bool may_have_lost_a_block(bool went_through_a_task) const {
    return last_block_ && (last_block_->was_dropped_by_exception ||
                           (went_through_a_task && last_block_->was_dropped_unused));
  }

  // Only for _asyncio.py, which has one of these under way at a time.
  nb::object start_next(Calls& queue) {
    if (!stream_) {
      raise_invalid("this stream is closed");
    }
    return queue.call(timeout_ - (Clock::now() - opened_),
                      [stream = stream_](Client&, Timeout) { return stream->next(); });
  }

  void close() { stream_.reset(); }

 private:
  // None at the end. The handlers that are due run here, where the stream sees them raise.
  nb::object await_block() const {
    Result<std::optional<View>> block;
    if (const std::shared_ptr<Stream> stream = stream_) {
      wait_without_gil([&] { block = stream->next(); });
    }
    if (PyErr_CheckSignals() != 0) {
      throw nb::python_error();
    }
    return ToPython()(value_or_raise(std::move(block)));
  }

  std::shared_ptr<Stream> stream_;
  Timeout timeout_;
  Clock::time_point opened_ = Clock::now();
  bool is_waiting_ = false;
  std::shared_ptr<const PyView::Fate> last_block_;
};

}  // namespace

nb::object open_stream(Calls& calls, nb::handle keys, Seconds seconds) {
  auto work = [list = KeyList(keys)](Client& client, Timeout timeout) -> Result<PyStream> {
    Result<Stream> stream = client.restore_stream(list.keys(), timeout);
    if (!stream) {
      return stream.error();
    }
    return PyStream(*std::move(stream), timeout);
  };
  return calls.call(to_timeout(seconds), std::move(work));
}

void bind_stream(nb::module_& module) {
  nb::class_<PyStream> stream(module, "Stream",
                              "Views of a prefix's blocks, in order and each as it arrives.");
  stream.def("__iter__", [](nb::handle self) { return nb::borrow(self); });
  stream.def("__next__", &PyStream::next);
  stream.def("_start_next", &PyStream::start_next);
  stream.def("_hand_over", &PyStream::hand_over);
  stream.def("_may_have_lost_a_block", &PyStream::may_have_lost_a_block);
  stream.def("close", &PyStream::close, "Releases the blocks that it has fetched ahead.");
  bind_context_manager(stream, &PyStream::close);
}

}  // namespace poolkv::python
