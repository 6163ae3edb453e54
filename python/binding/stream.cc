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
        return ToPython()(*std::move(view));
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
  std::shared_ptr<Stream> stream_;
  Timeout timeout_;
  Clock::time_point opened_ = Clock::now();
  bool is_waiting_ = false;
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
