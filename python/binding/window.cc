#include "binding/window.h"

#include <atomic>

#include "client/attach/lone_mapping.h"

namespace poolkv::python {
namespace {

// Each takes two of the kernel's mappings, of which the slots may have half.
constexpr size_t kMostOpenWindows = 1024;

std::atomic<size_t> open_windows = 0;

}  // namespace

std::shared_ptr<Window> Window::open(ByteSpan in_pool) {
  if (open_windows >= kMostOpenWindows) {
    return nullptr;
  }
  const auto mapped = client::map_again_alone({&in_pool, 1}, pool::Access::kReadOnly);
  if (!mapped) {
    return nullptr;
  }
  ++open_windows;
  return std::shared_ptr<Window>(new Window(mapped->mapping, {mapped->starts[0], in_pool.size()}));
}

Window::~Window() {
  if (fork_guard_.is_this_process()) {
    client::unmap_alone(mapping_);
  }
}

void Window::close() {
  --open_windows;
  if (fork_guard_.is_this_process()) {
    client::revoke_access(mapping_);
  }
}

}  // namespace poolkv::python
