#pragma once

#include <list>
#include <map>

#include "owner/core/cluster/master_links.h"
#include "owner/core/context.h"

namespace poolkv::owner {

// What a put counts for in windows and budgets. An empty value, too, takes a slot and messages.
constexpr uint64_t charge_for(uint32_t size) {
  return std::max<uint64_t>(size, 4 * kKiB);
}

// Bounds the bytes that this owner's workers have begun to save and that are not yet on R machines.
// Further writes wait here, where they take no room. Otherwise a burst fills every pool with
// reservations, each of which waits for room in another pool: see journal/overload.md.
//
// A block that waits for room holds back only those at least as large, which would wait too.
class WriteWindow {
 public:
  // Its bytes count until it is destroyed or replaced.
  class Share {
   public:
    Share() = default;
    Share(WriteWindow* window, uint64_t bytes, bool is_waiting)
        : window_(window, Leave{bytes, is_waiting}) {}

   private:
    struct Leave {
      uint64_t bytes;
      bool is_waiting;
      void operator()(WriteWindow* window) const { window->give_back(bytes, is_waiting); }
    };

    std::unique_ptr<WriteWindow, Leave> window_{nullptr, Leave{}};
  };

  using Done = std::function<void(bool in_time)>;

  WriteWindow(Context& context, const MasterLinks& links) : context_(context), links_(links) {}

  // Calls `done` once the window is not full for blocks up to this size, which may be at once.
  // First come, first served.
  void enter(const Deadline& deadline, uint32_t largest, Done done);
  // These never fail, so that a write of any size can pass.
  [[nodiscard]] Share take(uint32_t size);
  [[nodiscard]] Share take_while_waiting(uint32_t size);
  bool has_line() const { return !line_.empty(); }
  // While nothing can be committed or evicted, writes would only take the room that reads need.
  bool is_shut() const { return links_.are_all_failing_over(); }
  void poll();

 private:
  struct Waiter {
    uint64_t charge = 0;  // Of its largest block.
    Done done;
    Alarms::Handle deadline;
  };

  void give_back(uint64_t bytes, bool is_waiting);
  // The least charge for which the window is full.
  uint64_t least_held_back() const;

  Context& context_;
  const MasterLinks& links_;
  uint64_t taken_ = 0;
  std::map<uint64_t, uint64_t> waiting_for_room_;  // The bytes of the blocks with each charge.
  std::list<Waiter> line_;
};

}  // namespace poolkv::owner
