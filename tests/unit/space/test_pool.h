#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "owner/space/space.h"
#include "pool/shared_index_writer.h"

namespace poolkv::owner {

// Drives a Space as an owner does, and checks each of its decisions against a map of its own.
class TestPool : public BlockUsage {
 public:
  struct Entry {
    Extent extent;
    BlockState state{};
    bool busy = false;
  };

  explicit TestPool(uint64_t pool_bytes) : pool_bytes_(pool_bytes), space_(pool_bytes, *this) {}

  bool is_busy(SlotId slot) const override { return entries_.at(slot).busy; }
  bool is_leased(SlotId slot) const override { return are_busy_blocks_leased && is_busy(slot); }

  bool try_drop(SlotId slot) override {
    EXPECT_EQ(entries_.at(slot).state, BlockState::kCached);
    if (is_busy(slot)) {
      return false;
    }
    forget(slot);
    return true;
  }

  bool try_slide(SlotId slot, Extent to) override {
    Entry& entry = entries_.at(slot);
    EXPECT_FALSE(entry.busy);
    EXPECT_LT(to.offset, entry.extent.offset);
    end_by_offset_.erase(std::exchange(entry.extent, to).offset);
    claim(to);
    return true;
  }

  std::optional<SlotId> try_add(uint32_t size, BlockState state) {
    const BlockState first = state == BlockState::kCached ? state : BlockState::kPending;
    const auto extent = space_.allocate(next_slot_, size, first, now_, put_in);
    if (!extent) {
      return std::nullopt;
    }
    const SlotId slot = std::exchange(next_slot_, successor(next_slot_));
    EXPECT_EQ(extent->size, size);
    claim(*extent);
    entries_[slot] = {*extent, state};
    if (state != first) {
      origin.is_pinned = state == BlockState::kPinned;
      space_.save(slot, origin, now_);
    }
    return slot;
  }

  // Waits for room. Empty if Space says that there will be none.
  std::optional<SlotId> add(uint32_t size, BlockState state) {
    const Time start = now_;
    auto slot = try_add(size, state);
    while (!slot && now_ - start < space_.longest_wait(size)) {
      space_.set_demand({footprint(size), footprint(size)});
      poll();
      slot = try_add(size, state);
    }
    longest_wait_ = std::max(longest_wait_, now_ - start);
    space_.set_demand({});
    poll();
    return slot;
  }

  // As an heir finds them: one page each, with none between.
  void inherit_pages(uint64_t count) {
    for (uint64_t offset = 0; offset < count * pool::kPageBytes; offset += pool::kPageBytes) {
      const SlotId slot = std::exchange(next_slot_, successor(next_slot_));
      const Extent extent{offset, pool::kPageBytes};
      const uint64_t next = raw(next_slot_) < count ? offset + pool::kPageBytes : UINT64_MAX;
      space_.restore(slot, extent, next, BlockState::kPending);
      claim(extent);
      entries_[slot] = {extent, BlockState::kSaved};
      space_.save(slot, origin, now_);
    }
  }

  void remove(SlotId slot) {
    space_.release(slot);
    forget(slot);
  }

  // A millisecond passes: the evictions asked for last time come, and a few blocks move.
  void poll() {
    now_ += 1ms;
    if (masters_answer) {
      std::erase_if(asked_, [&](SlotId slot) {
        if (!is_busy(slot)) {
          remove(slot);
        }
        return !has(slot);
      });
    }
    for (int moves = 0; moves < 4 && move_one();) {
      ++moves;
    }
    while (const auto victim = space_.next_victim(now_)) {
      Entry& entry = entries_.at(*victim);
      EXPECT_EQ(entry.state, BlockState::kSaved);
      EXPECT_FALSE(entry.busy);
      entry.state = BlockState::kLeaving;
      asked_.insert(*victim);
    }
  }

  // Lets the moves that are under way finish.
  void settle() {
    while (!planned_.empty()) {
      move_one();
    }
  }

  void idle(Duration span) { now_ += span; }
  void touch(SlotId slot) { space_.touch(slot, now_); }
  void set_busy(SlotId slot, bool busy) { entries_.at(slot).busy = busy; }
  bool has(SlotId slot) const { return entries_.contains(slot); }
  double share(BlockState state) const { return 1.0 * space_.bytes(state) / pool_bytes_; }
  Duration longest_wait() const { return longest_wait_; }
  Time now() const { return now_; }
  const std::map<SlotId, Entry>& entries() const { return entries_; }
  uint32_t footprint(uint32_t size) const { return space_.footprint(size); }
  Space& space() { return space_; }

  Origin origin;  // Of the next values.
  std::optional<protocol::NamespaceId> put_in;
  bool masters_answer = true;
  bool are_busy_blocks_leased = true;  // Otherwise the owner holds them, for a read under way.

 private:
  bool move_one() {
    if (planned_.empty()) {
      for (const Move& move : space_.plan_moves(now_)) {
        EXPECT_FALSE(is_busy(move.slot));
        EXPECT_EQ(entries_.at(move.slot).extent.offset, move.from.offset);
        claim(move.to);
        planned_.push_back(move);
      }
    }
    if (planned_.empty()) {
      return false;
    }
    const Move move = planned_.front();
    planned_.pop_front();
    Entry& entry = entries_.at(move.slot);
    const bool moved = ++moves_ % 16 != 0 && !entry.busy;  // Now and then a reader gets in the way.
    end_by_offset_.erase(moved ? move.from.offset : move.to.offset);
    entry.extent = moved ? move.to : move.from;
    space_.finish_move(move, moved);
    return true;
  }

  void claim(Extent extent) {
    const uint64_t end = extent.offset + std::max(extent.size, 1U);
    EXPECT_LE(end, pool_bytes_);
    EXPECT_EQ(extent.offset / pool::kSegmentBytes, (end - 1) / pool::kSegmentBytes);
    const auto above = end_by_offset_.lower_bound(extent.offset);
    EXPECT_TRUE(above == end_by_offset_.end() || end <= above->first);
    EXPECT_TRUE(above == end_by_offset_.begin() || std::prev(above)->second <= extent.offset);
    end_by_offset_[extent.offset] = end;
  }

  void forget(SlotId slot) {
    end_by_offset_.erase(entries_.at(slot).extent.offset);
    entries_.erase(slot);
  }

  uint64_t pool_bytes_;
  Space space_;
  Time now_{1h};
  SlotId next_slot_{};
  std::map<SlotId, Entry> entries_;
  std::map<uint64_t, uint64_t> end_by_offset_;
  std::set<SlotId> asked_;
  std::deque<Move> planned_;
  uint64_t moves_ = 0;
  Duration longest_wait_{};
};

}  // namespace poolkv::owner
