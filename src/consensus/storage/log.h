#pragma once

#include <variant>

#include "consensus/raft/entry.h"
#include "consensus/recovery/run.h"
#include "consensus/storage/disk.h"

namespace poolkv::consensus {

// A record says what it follows on from, so that replay never joins two logs that do not fit. It
// holds no vote: a replica never votes in the term that it starts in.
struct LogRecord {
  GroupId group{};
  Term term{};
  EntryId committed;
  Term term_before_entries{};
  std::vector<Entry> entries;
  // Changes whenever a snapshot replaces a log that may be of another history. The entries of two
  // histories can have the same ids.
  uint64_t branch = 0;
};

using LogItem = std::variant<LogRecord, RunRecord>;

// The one log of all groups. What they write during one poll is one append, which begins with the
// mark of its format.
class Log {
 public:
  explicit Log(Disk& disk) : disk_(disk) {}

  void replay(const std::function<void(Position, LogItem&)>& add);

  Format format() const { return format_; }
  void raise_format(Format format);
  void write(const LogItem& item);
  void flush();
  void observe(Time now);

  Position end() const { return flushed_ + unflushed_.size(); }
  Position durable() const { return durable_; }
  bool is_stalled() const;
  bool keeps_writes() const { return !is_stalled() && disk_.is_whole(); }
  // For so long that it is not just a slow disk between two syncs.
  bool is_dead() const;
  // It has lately taken half as long as a stall, or longer.
  bool is_slow(Time now) const { return now < slow_until_; }
  // How long it takes to make headway. One long wait says nothing of the next.
  Duration pace() const { return pace_; }
  // So much waits for the disk that no more entries should be taken.
  bool is_backed_up() const { return end() - durable_ > 64 * kMiB; }

 private:
  Disk& disk_;
  Format format_ = kOldestFormat;
  Bytes unflushed_;
  Position flushed_ = 0;
  Position durable_ = 0;
  Time last_observed_;
  Duration without_headway_{};
  Duration last_wait_{};
  Duration pace_{};
  Time slow_until_;
};

}  // namespace poolkv::consensus
