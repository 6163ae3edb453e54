#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace poolkv::owner {

// A value for each slot. It grows without ever copying what it holds.
template <class Value>
class SlotTable {
 public:
  Value& operator[](SlotId slot) {
    if (raw(slot) >= values_.size()) {
      values_.resize(size_t{raw(slot)} + 1);
    }
    return values_[raw(slot)];
  }
  const Value& operator[](SlotId slot) const { return values_[raw(slot)]; }

 private:
  std::deque<Value> values_;
};

// Numbered queues of slots, which can be left from the middle. A slot is in at most one.
class SlotQueues {
 public:
  explicit SlotQueues(size_t count) : ends_(count) {}

  void push_back(size_t queue, SlotId slot) {
    Links& ends = ends_[queue];
    links_[slot] = {.previous = ends.previous, .next = kNone};
    (ends.previous == kNone ? ends : links_[ends.previous]).next = slot;
    ends.previous = slot;
  }

  void remove(size_t queue, SlotId slot) {
    const Links links = links_[slot];
    (links.previous == kNone ? ends_[queue] : links_[links.previous]).next = links.next;
    (links.next == kNone ? ends_[queue] : links_[links.next]).previous = links.previous;
  }

  std::optional<SlotId> front(size_t queue) const { return unless_none(ends_[queue].next); }
  std::optional<SlotId> behind(SlotId slot) const { return unless_none(links_[slot].next); }

 private:
  static constexpr SlotId kNone{UINT32_MAX};

  struct Links {
    SlotId previous = kNone;
    SlotId next = kNone;
  };

  static std::optional<SlotId> unless_none(SlotId slot) {
    return slot == kNone ? std::nullopt : std::optional(slot);
  }

  std::vector<Links> ends_;  // Each queue's last and first.
  SlotTable<Links> links_;
};

}  // namespace poolkv::owner
