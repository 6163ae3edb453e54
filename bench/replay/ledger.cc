#include "bench/replay/ledger.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/system.h"
#include "bench/common/payload.h"

namespace poolkv::bench {
namespace {

size_t most_writes(const Trace& trace) {
  size_t count = 0;
  for (const Request& request : trace.requests) {
    count += request.op == Op::kGet ? 0 : request.blocks.size();
  }
  return count;
}

void raise_to(std::atomic<Time>& mark, Time time) {
  Time seen = mark;
  while (seen < time && !mark.compare_exchange_weak(seen, time)) {
  }
}

bool ends_pin(Ledger::Kind kind) {
  return kind == Ledger::Kind::kPut || kind == Ledger::Kind::kDelete;
}

}  // namespace

Ledger::Ledger(const Trace& trace)
    : run_(trace.shared_run.value_or(entropy())),
      is_shared_(trace.shared_run.has_value()),
      largest_sizes_(trace.largest_sizes()),
      tags_(trace.tags),
      writes_(most_writes(trace) + 1),
      histories_(trace.keys) {}

std::string Ledger::name_of(KeyNumber key) const {
  return fmt::format("{:016x}-{}", run_, key);
}

Ledger::WriteNumber Ledger::begin_write(Block block, Kind kind) {
  const WriteNumber number = ++last_write_[0];
  POOLKV_CHECK(number < writes_.size());
  History& history = histories_[block.key];
  Write& write = writes_[number];
  write.block = block;
  write.kind = kind;
  write.began = Clock::now();
  write.previous = history.last;
  while (!history.last.compare_exchange_weak(write.previous, number)) {
  }
  history.unpinning += ends_pin(kind) ? 1 : 0;
  return number;
}

void Ledger::end_write(WriteNumber number, Written result) {
  if (result == Written::kUnknown) {
    return;  // It may take effect at any later time.
  }
  Write& write = writes_[number];
  History& history = histories_[write.block.key];
  if (result == Written::kRefused) {
    write.refused = true;
  } else {
    write.acknowledged = Clock::now();
    if (write.kind != Kind::kPutIfAbsent) {
      raise_to(history.replaced_at, write.began);
    }
    if (write.kind == Kind::kPinnedPut) {
      raise_to(history.pinned_at, write.began);
    } else if (ends_pin(write.kind)) {
      raise_to(history.unpinned_at, write.acknowledged);
    }
  }
  history.unpinning -= ends_pin(write.kind) ? 1 : 0;
}

Ledger::Before Ledger::begin_read(KeyNumber key) const {
  return {histories_[key].replaced_at, histories_[key].pinned_at};
}

Verdict Ledger::judge_value(KeyNumber key, Before before, ByteSpan value) {
  if (is_shared_) {
    const bool is_right = value.size() == largest_sizes_[key] && is_payload(value, run_ + key);
    return is_right ? Verdict::kRight : Verdict::kCorrupt;
  }
  History& history = histories_[key];
  if (value.size() >= sizeof(uint64_t)) {
    const uint64_t number = claimed_stamp(value) - run_;
    if (number == 0 || number >= writes_.size()) {
      return Verdict::kCorrupt;
    }
    const Verdict verdict = judge_against(number, key, before, value);
    if (verdict == Verdict::kRight) {
      raise_to(history.replaced_at, writes_[number].began);  // Being read proves its effect.
    }
    return verdict;
  }
  // Too short to name its put, so any put of the key may explain it.
  Verdict best = Verdict::kCorrupt;
  for (WriteNumber number = history.last; number != 0 && best != Verdict::kRight;
       number = writes_[number].previous) {
    const Verdict verdict = judge_against(number, key, before, value);
    best = verdict == Verdict::kCorrupt ? best : verdict;
  }
  return best;
}

Verdict Ledger::judge_against(WriteNumber number, KeyNumber key, Before before,
                              ByteSpan value) const {
  const Write& write = writes_[number];
  if (write.block.key != key || write.block.size != value.size() || write.kind == Kind::kDelete ||
      write.refused || !is_payload(value, stamp_of(number))) {
    return Verdict::kCorrupt;
  }
  const Time acknowledged = write.acknowledged;
  return acknowledged != Time() && acknowledged < before.replaced_at ? Verdict::kStale
                                                                     : Verdict::kRight;
}

Verdict Ledger::judge_miss(KeyNumber key, Before before) const {
  const History& history = histories_[key];
  const bool is_pinned = history.unpinning == 0 && before.pinned_at > history.unpinned_at.load();
  return is_pinned ? Verdict::kLost : Verdict::kRight;
}

}  // namespace poolkv::bench
