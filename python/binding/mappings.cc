#include "binding/mappings.h"

#include "binding/waiting.h"

namespace poolkv::python {
namespace {

class PyMappingWatch {
 public:
  explicit PyMappingWatch(MappingWatch watch)
      : watch_(std::make_shared<MappingWatch>(std::move(watch))) {}

  // A change that came together with Ctrl-C is kept for the next call.
  std::optional<MappingChange> next(Seconds seconds) {
    const Timeout timeout = to_timeout(seconds);
    if (is_waiting_) {
      raise_invalid("another thread is waiting for this watch; give each its own");
    }
    if (const std::shared_ptr<MappingWatch> watch = watch_; watch && !(change_ && *change_)) {
      is_waiting_ = true;
      try {
        wait_without_gil([&] { change_ = watch->next(timeout); });
      } catch (...) {
        is_waiting_ = false;
        throw;
      }
      is_waiting_ = false;
    }
    const std::optional<MappingChange> change = value_or_raise(std::exchange(change_, {}));
    return watch_ ? change : std::nullopt;
  }

  MappingChange next_or_stop() {
    const std::optional<MappingChange> change = next(std::nullopt);
    if (!change) {
      throw nb::stop_iteration();
    }
    return *change;
  }

  void close() { watch_.reset(); }

 private:
  std::shared_ptr<MappingWatch> watch_;
  Result<std::optional<MappingChange>> change_;
  bool is_waiting_ = false;
};

uintptr_t address_of(ByteSpan bytes) {
  return reinterpret_cast<uintptr_t>(bytes.data());
}

}  // namespace

nb::object watch_mappings(Calls& calls) {
  return nb::cast(PyMappingWatch(calls.client().watch_mappings()));
}

void bind_mappings(nb::module_& module) {
  nb::class_<MappingChange>(module, "MappingChange", "A segment of a pool, which is mapped twice.")
      .def_ro("is_added", &MappingChange::is_added,
              "If not, it is removed, and no view or slot lies in it any more.")
      .def_prop_ro(
          "views_address", [](const MappingChange& self) { return address_of(self.for_views); },
          "Of its read-only mapping.")
      .def_prop_ro("slots_address",
                   [](const MappingChange& self) { return address_of(self.for_slots); })
      .def_prop_ro("size", [](const MappingChange& self) { return self.for_views.size(); });

  nb::class_<PyMappingWatch> watch(module, "MappingWatch",
                                   R"(The pool's segments in this process, as they come and go.

A segment stays mapped until the change after its removal is asked for. The iteration ends once the
client is closed and every segment has been removed.)");
  watch.def("__iter__", [](nb::handle self) { return nb::borrow(self); });
  watch.def("__next__", &PyMappingWatch::next_or_stop);
  watch.def("next", &PyMappingWatch::next, timeout_argument(),
            "The next change, or None at the end. Raises Retry if nothing changed in time.");
  watch.def("close", &PyMappingWatch::close, "Stops keeping the segments that it has told of.");
  bind_context_manager(watch, &PyMappingWatch::close);
}

}  // namespace poolkv::python
