#pragma once

#include <system_error>
#include <thread>
#include <utility>

namespace poolkv {

// Not joinable if the kernel has none to give, as while a neighbour uses up a shared limit on
// tasks. A daemon that is running must then do without, or try again later.
template <class Body>
[[nodiscard]] std::jthread try_thread(Body&& body) {
  try {
    return std::jthread(std::forward<Body>(body));
  } catch (const std::system_error&) {
    return {};
  }
}

}  // namespace poolkv
