// An extension may ask a view for its bytes, give the buffer back, and go on using the address. It
// looks just like a hash or a file's `write`, which must not keep a released view's lease. So all
// of those get a second mapping of the bytes, which faults once the lease has ended.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "client/fork_guard.h"

namespace poolkv::python {

// Nothing else gets its addresses for as long as it exists.
class GuardedView {
 public:
  // Null if the process has no mapping to spare.
  static std::shared_ptr<GuardedView> open(ByteSpan in_pool);

  GuardedView(const GuardedView&) = delete;
  ~GuardedView();

  ByteSpan bytes() const { return bytes_; }
  void close();  // Once, before it is destroyed.

 private:
  GuardedView(MutableByteSpan mapping, ByteSpan bytes) : mapping_(mapping), bytes_(bytes) {}

  const MutableByteSpan mapping_;
  const ByteSpan bytes_;
  const client::ForkGuard fork_guard_;
};

}  // namespace poolkv::python
