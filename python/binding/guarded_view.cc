#include "binding/guarded_view.h"

#include <atomic>

#include "client/attach/guarded_mapping.h"

namespace poolkv::python {
namespace {

// Each takes two of the kernel's mappings, of which the slots may have half.
constexpr size_t kMostOpenViews = 1024;

std::atomic<size_t> open_views = 0;

}  // namespace

std::shared_ptr<GuardedView> GuardedView::open(ByteSpan in_pool) {
  if (open_views >= kMostOpenViews) {
    return nullptr;
  }
  const auto mapped = client::map_again_guarded({&in_pool, 1}, pool::Access::kReadOnly);
  if (!mapped) {
    return nullptr;
  }
  ++open_views;
  return std::shared_ptr<GuardedView>(
      new GuardedView(mapped->mapping, {mapped->starts[0], in_pool.size()}));
}

GuardedView::~GuardedView() {
  if (fork_guard_.is_this_process()) {
    client::unmap_guarded(mapping_);
  }
}

void GuardedView::close() {
  --open_views;
  if (fork_guard_.is_this_process()) {
    client::revoke_access(mapping_);
  }
}

}  // namespace poolkv::python
