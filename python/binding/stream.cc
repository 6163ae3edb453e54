#include "binding/stream.h"

#include "binding/waiting.h"

namespace poolkv::python {
namespace {

using Clock = std::chrono::steady_clock;

class PyStream {
 public:
  PyStream(Stream stream, Timeout timeout)
      : stream_(std::make_shared<Stream>(std::move(stream))), timeout_(timeout) {}

  // It closes if anything is raised: a block may have been lost, and the next one would be
  // taken for it.
  nb::object next() {
    if (is_waiting_) {
      raise_invalid("another thread is waiting for this stream; give each its own");
    }
    if (*has_lost_a_block_) {
      close();
    }
    if (const std::shared_ptr<Stream> stream = stream_) {
      Result<std::optional<View>> block;
      is_waiting_ = true;
      try {
        wait_without_gil([&] { block = stream->next(); });
      } catch (...) {
        is_waiting_ = false;
        close();
        throw;
      }
      is_waiting_ = false;
      if (std::optional<View> view = value_or_raise(std::move(block))) {
        return hand_over(ToPython()(*std::move(view)));
      }
    }
    throw nb::stop_iteration();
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
  // Python runs a signal's handler just after the return, and drops the view if that raises. So
  // this runs the handlers first, and the view tells of a Ctrl-C that comes later still.
  nb::object hand_over(nb::object view) {
    const auto note_ctrl_c = [is_lost = has_lost_a_block_](void*) {
      *is_lost |=
          PyErr_Occurred() != nullptr && PyErr_ExceptionMatches(PyExc_KeyboardInterrupt) != 0;
    };
    nb::cast<PyView&>(view).keep({nullptr, note_ctrl_c});
    is_waiting_ = true;
    const bool has_raised = PyErr_CheckSignals() != 0;
    is_waiting_ = false;
    if (has_raised) {
      nb::python_error error;
      close();
      throw error;
    }
    return view;
  }

  std::shared_ptr<Stream> stream_;
  Timeout timeout_;
  Clock::time_point opened_ = Clock::now();
  bool is_waiting_ = false;
  std::shared_ptr<bool> has_lost_a_block_ = std::make_shared<bool>();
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
  stream.def("close", &PyStream::close, "Releases the blocks that it has fetched ahead.");
  bind_context_manager(stream, &PyStream::close);
}

}  // namespace poolkv::python
