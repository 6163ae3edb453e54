#include "binding/waiting.h"

#include <cxxabi.h>
#include <nanobind/nanobind.h>
#include <poolkv/client.h>
#include <unistd.h>

namespace poolkv::python {

namespace {

namespace nb = nanobind;

class WithoutGil {
 public:
  WithoutGil() : state_(PyEval_SaveThread()) {}
  WithoutGil(const WithoutGil&) = delete;

  ~WithoutGil() {
    try {
      PyEval_RestoreThread(state_);
    } catch (abi::__forced_unwind&) {
      // Python is exiting, and ends a daemon thread by unwinding it, which would abort the process
      // here. Later versions of Python park the thread instead, and so does this.
      while (true) {
        pause();
      }
    }
  }

 private:
  PyThreadState* state_;
};

}  // namespace

void wait_without_gil(const std::function<void()>& wait) {
  bool raised = false;
  {
    const Interruptible interruptible([&raised] {
      // Python runs signal handlers on the main thread alone.
      if (!raised && gettid() == getpid()) {
        const nb::gil_scoped_acquire gil;
        raised = PyErr_CheckSignals() != 0;
      }
      return raised;
    });
    const WithoutGil no_gil;
    wait();
  }
  if (raised) {
    throw nb::python_error();
  }
}

}  // namespace poolkv::python
