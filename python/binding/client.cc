#include "binding/client.h"

#include <nanobind/stl/filesystem.h>

#include <cstdlib>

#include "binding/calls.h"
#include "binding/queue.h"
#include "binding/stream.h"
#include "binding/waiting.h"

namespace poolkv::python {
namespace {

using namespace nb::literals;

// Some 50 µs of work. A larger value is verified without the GIL, and within the timeout.
constexpr size_t kMostVerifiedWithGil = size_t{2} << 20;

class PyClient final : public Calls {
 public:
  using Calls::Calls;

  // A local hit keeps the GIL: getting it back from a busy thread would take milliseconds.
  nb::object get(nb::handle key, Seconds seconds) override {
    if (std::optional<View> view = client().get_if_local(to_key(key), kMostVerifiedWithGil)) {
      return ToPython()(*std::move(view));
    }
    return Calls::get(key, seconds);
  }

 private:
  nb::object start(std::shared_ptr<Call> call, Timeout timeout) override {
    wait_without_gil([&] { call->run(timeout); });
    call->settle();
    return call->result();
  }
};

std::string socket_from_environment() {
  const char* path = std::getenv("POOLKV_SOCKET");
  if (path == nullptr) {
    raise_invalid("name the owner's socket: pass its path, or set POOLKV_SOCKET");
  }
  return path;
}

PyClient connect(const std::optional<std::filesystem::path>& socket_path, Seconds seconds,
                 const std::string& namespace_name) {
  const std::string path = socket_path ? socket_path->string() : socket_from_environment();
  const Timeout timeout = to_timeout(seconds);
  std::optional<Result<Client>> client;
  wait_without_gil(
      [&] { client = Client::connect(path, ConnectOptions{namespace_name}, timeout); });
  return PyClient(value_or_raise(*std::move(client)));
}

}  // namespace

void bind_client(nb::module_& module) {
  nb::class_<PyClient, Calls>(module, "Client", R"(A connection to the owner on this host.

It is thread-safe, and survives a restart of the owner. A forked child must connect for itself.)")
      .def("restore_stream", &open_stream, "keys"_a, timeout_argument(),
           R"(A Stream of the longest saved prefix, which may be larger than the budget.

Release each view when you are done with it. The timeout is for the whole stream.)")
      .def(
          "queue",
          [](PyClient& self, size_t max_threads, bool polled) {
            return open_queue(self.client(), max_threads, polled);
          },
          "max_threads"_a = 64, nb::kw_only(), "polled"_a = false,
          R"(A Queue: the same operations, without blocking.

The calls of one that is `polled` borrow your buffers, and so cannot be awaited.)");

  module.def("connect", &connect, "socket_path"_a = nb::none(), timeout_argument(), nb::kw_only(),
             "namespace"_a = "",
             R"(Connects to the owner at `socket_path`, or else at $POOLKV_SOCKET.

Each namespace has keys of its own. Its name is up to 255 printable ASCII characters.)");

  module.attr("__version__") = POOLKV_VERSION;

  nb::class_<Placement>(module, "Placement", "Where a value is saved.")
      .def_ro("digest", &Placement::digest, "The key's name in events, as hex.")
      .def_ro("size", &Placement::size)
      .def_ro("pinned", &Placement::pinned)
      .def_ro("owners", &Placement::owners, "The names of the owners that hold its copies.")
      .def("__repr__", [](const Placement& self) {
        return nb::str("Placement(digest={!r}, size={}, pinned={}, owners={})")
            .format(self.digest, self.size, self.pinned, self.owners);
      });

  nb::class_<Limits>(module, "Limits", "Sizes, in bytes.")
      .def_ro("max_value_bytes", &Limits::max_value_bytes)
      .def_ro("pool_bytes", &Limits::pool_bytes)
      .def_ro("budget_bytes", &Limits::budget_bytes,
              "What one client may hold in views, and again in slots.")
      .def("__repr__", [](const Limits& self) {
        return nb::str("Limits(max_value_bytes={}, pool_bytes={}, budget_bytes={})")
            .format(self.max_value_bytes, self.pool_bytes, self.budget_bytes);
      });
}

}  // namespace poolkv::python
