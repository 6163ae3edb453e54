#pragma once

#include <functional>

namespace poolkv::python {

// Runs `wait` while other Python threads run. If a signal handler raises, as that of Ctrl-C does,
// the client's calls in `wait` end early and the exception goes on from here.
void wait_without_gil(const std::function<void()>& wait);

}  // namespace poolkv::python
