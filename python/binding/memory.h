#pragma once

#include <nanobind/nanobind.h>
#include <poolkv/lease.h>

#include "binding/guarded_view.h"
#include "client/fork_guard.h"

namespace poolkv::python {

namespace nb = nanobind;

// The bytes of a view, a slot or a copy as Python sees them, with a share of the lease that keeps
// them there.
//
// Every memoryview, array or tensor made from a Memory refers to a copy of it. So the lease ends
// only with the last of them, and none can be left on recycled bytes.
class Memory {
 public:
  size_t size() const {
    was_used_ = true;
    return bytes_.size();
  }

  // Gives up this object's share.
  void release();

  // The buffer protocol, and DLPack.
  void lend(Py_buffer* buffer, int flags);
  void take_back(const Py_buffer* buffer);
  nb::object to_dlpack(const nb::kwargs& options) const;
  nb::bytes to_bytes() const;

 protected:
  enum class Kind { kView, kSlot, kCopy };

  Memory(Kind kind, std::shared_ptr<void> lease, ByteSpan bytes)
      : lease_(std::move(lease)), bytes_(bytes), kind_(kind) {}

  // Raises if it was released, or if this is a forked child.
  const std::shared_ptr<void>& lease() const;
  // Whether anything has asked for its bytes or its size, or has released it.
  bool was_used() const { return was_used_; }

 private:
  bool is_writable() const { return kind_ != Kind::kView; }
  nb::object share() const;
  ByteSpan bytes_for_a_stranger(int flags);
  bool open_guarded_view();

  std::shared_ptr<void> lease_;
  std::shared_ptr<void> kept_for_consumers_;   // Lasts as long as this object.
  std::shared_ptr<GuardedView> guarded_view_;  // So does this, but it closes when `lease_` ends.
  ByteSpan bytes_;
  Kind kind_;
  mutable bool was_used_ = false;
  client::ForkGuard fork_guard_;
};

class PyView : public Memory {
 public:
  // How a view has ended. It is written under the GIL.
  struct Fate {
    bool was_dropped_by_exception = false;
    bool was_dropped_unused = false;
  };

  explicit PyView(View view) : PyView(std::make_shared<View>(std::move(view))) {}
  PyView(PyView&&) = default;
  ~PyView();

  bool was_local() const { return was_local_; }
  std::shared_ptr<const Fate> watch() { return fate_ = std::make_shared<Fate>(); }

 private:
  explicit PyView(const std::shared_ptr<View>& view)
      : Memory(Kind::kView, view, view->bytes()), was_local_(view->was_local()) {}

  bool was_local_;
  std::shared_ptr<Fate> fate_;
};

// Makes `with` call `finish` at the end of its block.
template <class Class, class Finish>
void bind_context_manager(Class& type, Finish finish) {
  type.def("__enter__", [](nb::handle self) { return nb::borrow(self); });
  type.def("__exit__", [finish](typename Class::Type& self, const nb::args&) { (self.*finish)(); });
}

void bind_memory(nb::module_& module);

}  // namespace poolkv::python
