#pragma once

#include <deque>

#include "owner/core/context.h"
#include "pool/read_histograms.h"

namespace poolkv::owner {

// What a put counts for in windows and budgets. An empty value, too, takes a slot and messages.
constexpr uint64_t charge_for(uint32_t size) {
  return std::max<uint64_t>(size, 4 * kKiB);
}

// A read is late if it spent this long between its worker and the owner. That does not depend on
// its size or on the network, and takes 0.1 ms unless one of the two has to wait for a core.
inline constexpr Duration kLateQueueing = 2500us;
inline constexpr Duration kReviewInterval = 100ms;

using pool::ReadCounts;

// Bounds the bytes that this owner's workers have begun to save and that are not yet on R machines.
// Further writes wait here, where they take no room. Otherwise a burst fills every pool with
// reservations, each of which waits for room in another pool: see journal/overload.md.
//
// On a host that is past its knee the window shrinks, and a write that finds it full is refused.
// So saves get only what the restores leave.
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

  using Done = std::function<void(bool is_admitted)>;

  explicit WriteWindow(Context& context) : context_(context) {}

  // Calls `done` once the window is not full, which may be at once. First come, first served.
  // A shrunken window has no line.
  void enter(Time deadline, Done done);
  // Never fails, so that a write of any size can pass.
  [[nodiscard]] Share take(uint32_t size);
  bool has_line() const { return !line_.empty(); }
  void poll();

  // Sizes the window. Call it every kReviewInterval, with the reads that have ended meanwhile.
  void review(ReadCounts counts);
  bool is_shrunken() const { return open_parts_ < kParts; }

 private:
  struct Waiter {
    Done done;  // Empty once its time has run out.
    Alarms::Handle deadline;
  };

  static constexpr uint32_t kParts = 16;

  bool is_full() const;

  Context& context_;
  uint64_t taken_ = 0;
  std::deque<Waiter> line_;
  bool had_line_ = false;  // Since the last review.
  uint32_t strain_ = 0;    // Reviews that found an overload, less those that did not.
  uint32_t open_parts_ = kParts;
};

}  // namespace poolkv::owner
