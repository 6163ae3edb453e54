#pragma once

#include <deque>
#include <optional>
#include <set>
#include <span>

#include "base/random.h"
#include "protocol/value.h"

namespace poolkv::bench::control {

// What the masters must say of each of one pod's keys. Keys are numbered, and none is used twice.
class KeyLedger {
 public:
  enum class State : uint8_t {
    kAbsent,
    kChanging,
    kSaved,
    kDoubtful,  // Its writer or all its holders went away, or its eviction had no clear end.
  };

  struct Entry {
    WriteId value;
    std::array<Incarnation, 2> holders{};
    State state = State::kAbsent;
  };

  explicit KeyLedger(uint64_t salt) : salt_(salt) {}

  Digest digest(uint64_t key) const;
  // A value's checksum ties it to its key and its put, so that any answer can be checked.
  static uint32_t checksum(const Digest& key, WriteId value);

  uint64_t first() const { return first_; }
  uint64_t end() const { return first_ + entries_.size(); }
  uint64_t count(State state) const { return counts_[static_cast<size_t>(state)]; }
  Entry entry(uint64_t key) const;
  void prefetch(uint64_t key) const;

  uint64_t add();  // As kChanging.
  void set(uint64_t key, const Entry& entry);
  void set(uint64_t key, State state);

  // A tenth of the keys gets three quarters of the reads.
  void draw_saved(std::span<uint64_t> keys, Random& random) const;
  // Mostly one that was never put, and sometimes one whose value has ended.
  uint64_t draw_absent(Random& random) const;
  // The saved key that is next in line for eviction.
  std::optional<uint64_t> take_oldest();

  void on_owner_gone(Incarnation owner) { gone_.insert(owner); }
  bool is_gone(Incarnation owner) const { return gone_.contains(owner); }

 private:
  uint64_t draw(Random& random) const;

  uint64_t salt_;
  std::deque<Entry> entries_;
  uint64_t first_ = 0;
  std::array<uint64_t, 4> counts_{};
  uint64_t next_victim_ = 0;
  std::deque<uint64_t> passed_over_;  // They were changing when their turn came.
  std::set<Incarnation> gone_;
};

}  // namespace poolkv::bench::control
