#include "bench/control/key_ledger.h"

#include "base/scramble.h"

namespace poolkv::bench::control {
namespace {

constexpr uint64_t kNeverPut = uint64_t{1} << 62;

}  // namespace

Digest KeyLedger::digest(uint64_t key) const {
  const uint64_t high = scramble(salt_ + key);
  return {high, scramble(high ^ salt_)};
}

uint32_t KeyLedger::checksum(const Digest& key, WriteId value) {
  return static_cast<uint32_t>(scramble(key.low + scramble(value.sequence) + raw(value.writer)));
}

KeyLedger::Entry KeyLedger::entry(uint64_t key) const {
  if (key >= end()) {
    return {};
  }
  Entry entry = key >= first_ ? entries_[key - first_] : Entry{.state = State::kDoubtful};
  if (entry.state == State::kSaved && is_gone(entry.holders[0]) && is_gone(entry.holders[1])) {
    entry.state = State::kDoubtful;
  }
  return entry;
}

void KeyLedger::prefetch(uint64_t key) const {
  if (key >= first_ && key < end()) {
    __builtin_prefetch(&entries_[key - first_]);
  }
}

uint64_t KeyLedger::add() {
  entries_.push_back({.state = State::kChanging});
  ++counts_[static_cast<size_t>(State::kChanging)];
  return end() - 1;
}

void KeyLedger::set(uint64_t key, const Entry& entry) {
  Entry& kept = entries_[key - first_];
  --counts_[static_cast<size_t>(kept.state)];
  ++counts_[static_cast<size_t>(entry.state)];
  kept = entry;
  // Some ended keys are kept, to see that they stay ended.
  while (next_victim_ > first_ + entries_.size() / 32 &&
         (entries_[0].state == State::kAbsent || entries_[0].state == State::kDoubtful)) {
    entries_.pop_front();
    ++first_;
  }
}

void KeyLedger::set(uint64_t key, State state) {
  Entry entry = entries_[key - first_];
  entry.state = state;
  set(key, entry);
}

void KeyLedger::draw_saved(std::span<uint64_t> keys, Random& random) const {
  for (uint64_t& key : keys) {
    prefetch(key = draw(random));
  }
  for (uint64_t& key : keys) {
    while (count(State::kSaved) > 0 && entries_[key - first_].state != State::kSaved) {
      key = draw(random);
    }
  }
}

uint64_t KeyLedger::draw_absent(Random& random) const {
  const uint64_t old = first_ + random.below(entries_.size() / 8 + 1);
  return old < next_victim_ && entry(old).state == State::kAbsent
             ? old
             : kNeverPut + random.below(kNeverPut);
}

uint64_t KeyLedger::draw(Random& random) const {
  const uint64_t key = first_ + random.below(entries_.size());
  return random.fraction() < 0.75 ? std::max(first_, key - key % 10) : key;
}

std::optional<uint64_t> KeyLedger::take_oldest() {
  while (true) {
    uint64_t key = 0;
    if (!passed_over_.empty() && entry(passed_over_.front()).state != State::kChanging) {
      key = passed_over_.front();
      passed_over_.pop_front();
    } else if (next_victim_ < end()) {
      key = next_victim_++;
    } else {
      return std::nullopt;
    }
    const State state = entry(key).state;
    if (state == State::kSaved) {
      return key;
    }
    if (state == State::kChanging) {
      passed_over_.push_back(key);
    } else if (state == State::kDoubtful && key >= first_) {
      set(key, state);
    }
  }
}

}  // namespace poolkv::bench::control
