#pragma once

#include <deque>
#include <optional>
#include <set>
#include <span>

#include "base/clock.h"
#include "base/random.h"
#include "protocol/value.h"

namespace poolkv::bench::control {

struct NumberedKey {
  uint64_t number = 0;
  Digest digest;
};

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
    uint32_t evicted_ms = 0;  // The clock's low bits when its evictor was told. Zero if none was.

    // The evictor and the mirrors are told at once, so a mirror may have the value for the rest of
    // its lease. No client has been answered by then.
    bool may_linger(WriteId found, Time asked) const;
  };

  Digest digest(uint64_t key) const { return digests_[key - first_]; }
  // A value's checksum ties it to its key and its put, so that any answer can be checked.
  static Checksum checksum(const Digest& key, WriteId value);

  uint64_t first() const { return first_; }
  uint64_t end() const { return first_ + entries_.size(); }
  uint64_t count(State state) const { return counts_[static_cast<size_t>(state)]; }
  Entry entry(uint64_t key) const;
  void prefetch(uint64_t key) const;
  // Whether its turn to be evicted has come.
  bool is_past(uint64_t key) const { return key < next_victim_; }

  NumberedKey add(const Digest& digest);  // As kAbsent.
  void set(uint64_t key, const Entry& entry);
  void set(uint64_t key, State state);
  void set_evicted(uint64_t key, State state, Time now);

  std::optional<uint64_t> draw_saved(Random& random) const;
  // A few keys in a row that have been evicted, or none.
  std::vector<NumberedKey> draw_ended(Random& random) const;
  // The saved key that is next in line for eviction.
  std::optional<uint64_t> take_oldest();

  void on_owner_gone(Incarnation owner) { gone_.insert(owner); }
  bool is_gone(Incarnation owner) const { return gone_.contains(owner); }

 private:
  std::deque<Digest> digests_;
  std::deque<Entry> entries_;
  uint64_t first_ = 0;
  std::array<uint64_t, 4> counts_{};
  uint64_t next_victim_ = 0;
  std::deque<uint64_t> passed_over_;  // They were changing when their turn came.
  std::set<Incarnation> gone_;
};

}  // namespace poolkv::bench::control
