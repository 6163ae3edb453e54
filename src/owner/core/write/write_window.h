#pragma once

#include <deque>

#include "owner/core/context.h"

namespace poolkv::owner {

// What a put counts for in windows and budgets. An empty value, too, takes a slot and messages.
constexpr uint64_t charge_for(uint32_t size) {
  return std::max<uint64_t>(size, 4 * kKiB);
}

// Bounds the bytes that this owner's workers have begun to save and that are not yet on R machines.
// Further writes wait here, where they take no room. Otherwise a burst fills every pool with
// reservations, each of which waits for room in another pool: see journal/overload.md.
class WriteWindow {
 public:
  // Its bytes count until it is destroyed or replaced.
  class Share {
   public:
    Share() = default;
    Share(WriteWindow* window, uint64_t bytes) : window_(window, Leave{bytes}) {}

   private:
    struct Leave {
      uint64_t bytes;
      void operator()(WriteWindow* window) const { window->taken_ -= bytes; }
    };

    std::unique_ptr<WriteWindow, Leave> window_{nullptr, Leave{}};
  };

  using Done = std::function<void(bool in_time)>;

  explicit WriteWindow(Context& context) : context_(context) {}

  // Calls `done` once the window is not full, which may be at once. First come, first served.
  void enter(Time deadline, Done done);
  // Never fails, so that a write of any size can pass.
  [[nodiscard]] Share take(uint32_t size);
  bool has_line() const { return !line_.empty(); }
  void poll();

 private:
  struct Waiter {
    Done done;  // Empty once its time has run out.
    Alarms::Handle deadline;
  };

  bool is_full() const;

  Context& context_;
  uint64_t taken_ = 0;
  std::deque<Waiter> line_;
};

}  // namespace poolkv::owner
