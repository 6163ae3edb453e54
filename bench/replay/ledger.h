// Knows every write of a run, in memory that all workers share, and so can tell whether an answer
// is right. It takes no locks: a worker may be killed or stopped at any instruction.
#pragma once

#include <atomic>

#include "base/bytes.h"
#include "bench/common/process.h"
#include "bench/replay/store.h"

namespace poolkv::bench {

enum class Verdict : uint8_t {
  kRight,
  kCorrupt,  // Not the exact bytes of any put of this key that may have taken effect.
  kStale,    // Replaced or deleted before the read began.
  kLost,     // Not found, though pinned.
};

class Ledger {
 public:
  using WriteNumber = uint32_t;

  enum class Kind : uint8_t { kPut, kPinnedPut, kPutIfAbsent, kDelete };

  // What was known of a key when a read of it began.
  struct Before {
    Time replaced_at{};
    Time pinned_at{};
  };

  explicit Ledger(const Trace& trace);

  // Unlike that of any other run.
  std::string name_of(KeyNumber key) const;
  KeyNumber tag_of(KeyNumber key) const { return tags_.empty() ? kNoTag : tags_[key]; }
  size_t largest_size(KeyNumber key) const { return largest_sizes_[key]; }

  // Call these before the write is sent and after its answer has come.
  WriteNumber begin_write(Block block, Kind kind);
  void end_write(WriteNumber number, Written result);
  uint64_t stamp_of(WriteNumber number) const {
    return run_ + (is_shared_ ? writes_[number].block.key : number);
  }

  Before begin_read(KeyNumber key) const;
  // Looks at every byte.
  Verdict judge_value(KeyNumber key, Before before, ByteSpan value);
  Verdict judge_miss(KeyNumber key, Before before) const;
  // Knows only that a key cannot be there before any put of it has begun.
  Verdict judge_presence(KeyNumber key) const {
    return is_shared_ || histories_[key].last != 0 ? Verdict::kRight : Verdict::kCorrupt;
  }

 private:
  struct Write {
    Block block;
    Kind kind;
    WriteNumber previous;  // Of the same key. Numbers start at 1.
    Time began;
    std::atomic<Time> acknowledged;  // Zero until then.
    std::atomic<bool> refused;
  };

  struct History {
    std::atomic<WriteNumber> last;
    // A write that surely took effect began then. What was acknowledged earlier is gone.
    std::atomic<Time> replaced_at;
    std::atomic<Time> pinned_at;
    // Plain puts and deletes end a pin: how many may yet take effect, and when the last one did.
    std::atomic<uint32_t> unpinning;
    std::atomic<Time> unpinned_at;
  };

  Verdict judge_against(WriteNumber number, KeyNumber key, Before before, ByteSpan value) const;

  uint64_t run_;
  // Other machines' writes are not known here. So each key has one value, whoever puts it.
  bool is_shared_;
  std::vector<uint32_t> largest_sizes_;
  std::vector<KeyNumber> tags_;
  SharedArray<std::atomic<WriteNumber>> last_write_{1};
  SharedArray<Write> writes_;
  SharedArray<History> histories_;
};

}  // namespace poolkv::bench
