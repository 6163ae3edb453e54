#include "binding/memoryviews.h"

#include <algorithm>
#include <mutex>
#include <vector>

#include "client/fork_guard.h"
#include "client/threads.h"

namespace poolkv::python {
namespace {

namespace nb = nanobind;

constexpr Duration kLookInterval = 20ms;

// True only for a Py_buffer that begins soon after the object does. It reads neither.
bool is_near(const Py_buffer* buffer, const PyObject* object) {
  constexpr uintptr_t kLargestHolderBytes = 1024;
  return reinterpret_cast<uintptr_t>(buffer) - reinterpret_cast<uintptr_t>(object) <
         kLargestHolderBytes;
}

bool lies_in(const Py_buffer* buffer, nb::handle object) {
  return is_near(buffer, object.ptr()) &&
         reinterpret_cast<uintptr_t>(buffer + 1) - reinterpret_cast<uintptr_t>(object.ptr()) <=
             nb::cast<size_t>(object.type().attr("__basicsize__"));
}

// A collection would make the holder an older object.
class WithoutCollections {
 public:
  WithoutCollections() = default;
  WithoutCollections(const WithoutCollections&) = delete;
  ~WithoutCollections() {
    if (was_enabled_) {
      PyGC_Enable();
    }
  }

 private:
  const bool was_enabled_ = PyGC_Disable() != 0;
};

// Its thread never takes the GIL, so it neither waits for Python nor minds Python's exit.
class KeptLeases {
 public:
  // Never destroyed. A forked child leaves its parent's alone. Needs the GIL.
  static KeptLeases& of_this_process() {
    static KeptLeases* kept = nullptr;
    if (kept == nullptr || !kept->fork_guard_.is_this_process()) {
      kept = new KeptLeases;
    }
    return *kept;
  }

  void add(PyObject* holder, std::shared_ptr<void> lease);
  void sweep();  // Needs the GIL.

 private:
  struct Kept {
    PyObject* holder;  // A reference of our own.
    std::shared_ptr<void> lease;

    // Nothing can find a holder through this reference, so this stays true, even without the GIL.
    bool is_unused() const { return Py_REFCNT(holder) == 1; }
  };

  bool end_unused();  // False once no lease is left, which is the end of the thread.

  const client::ForkGuard fork_guard_;
  std::mutex mutex_;
  std::vector<Kept> kept_;  // Changes its length only under the GIL.
  bool has_thread_ = false;
};

void KeptLeases::add(PyObject* holder, std::shared_ptr<void> lease) {
  const std::lock_guard lock(mutex_);
  kept_.push_back({Py_NewRef(holder), std::move(lease)});
  if (has_thread_) {
    return;
  }
  Result<std::thread> thread = client::start_thread("poolkv-leases", [this] {
    do {
      std::this_thread::sleep_for(kLookInterval);
    } while (end_unused());
  });
  if (thread) {  // If not, the next call ends the lease.
    thread->detach();
    has_thread_ = true;
  }
}

void KeptLeases::sweep() {
  if (kept_.empty()) {
    return;
  }
  std::unique_lock lock(mutex_);
  const auto tail = std::ranges::partition(kept_, std::not_fn(&Kept::is_unused));
  const std::vector<Kept> unused(std::move_iterator(tail.begin()), std::move_iterator(tail.end()));
  kept_.erase(tail.begin(), tail.end());
  lock.unlock();  // The end of a holder can run any code.
  for (const Kept& each : unused) {
    Py_DECREF(each.holder);
  }
}

bool KeptLeases::end_unused() {
  const std::lock_guard lock(mutex_);
  for (Kept& each : kept_) {
    if (each.is_unused()) {
      each.lease.reset();  // Under the lock, so that no unused share is left after a sweep.
    }
  }
  has_thread_ = std::ranges::any_of(kept_, [](const Kept& each) { return each.lease != nullptr; });
  return has_thread_;
}

}  // namespace

void check_memoryviews() {
  const nb::module_ gc = nb::module_::import_("gc");
  const WithoutCollections without_collections;
  const nb::object lent = nb::memoryview(nb::bytes(""));
  const nb::object holder = gc.attr("get_referents")(lent)[0];
  bool is_young = false;
  for (const nb::handle object : gc.attr("get_objects")(0)) {
    is_young = is_young || object.is(holder);
  }
  const bool has_room = nb::cast<size_t>(holder.type().attr("__basicsize__")) > sizeof(Py_buffer);
  lent.attr("release")();
  const bool is_still_referred_to = Py_REFCNT(holder.ptr()) == 2;
  if (!is_young || !has_room || !is_still_referred_to) {
    throw nb::import_error("poolkv cannot keep memoryviews safe in this Python; use CPython 3.11");
  }
}

PyObject* find_holder(const Py_buffer* buffer) {
  const WithoutCollections without_collections;
  static nb::handle
      get_objects;  // The GIL guards it. A static's own lock could deadlock with that.
  if (!get_objects) {
    get_objects = nb::object(nb::module_::import_("gc").attr("get_objects")).release();
  }
  const auto young = nb::borrow<nb::list>(get_objects(0));
  for (auto index = static_cast<Py_ssize_t>(young.size()); index-- > 0;) {
    if (PyObject* object = PyList_GetItem(young.ptr(), index); lies_in(buffer, object)) {
      return object;
    }
  }
  return nullptr;
}

void keep_while_referred_to(PyObject* holder, const Py_buffer* buffer,
                            std::shared_ptr<void> lease) {
  // A consumer may have moved its Py_buffer out of the holder, or be destroying the holder.
  if (holder != nullptr && is_near(buffer, holder) && Py_REFCNT(holder) > 0) {
    KeptLeases::of_this_process().add(holder, std::move(lease));
  }
}

void end_unused_leases() {
  KeptLeases::of_this_process().sweep();
}

}  // namespace poolkv::python
