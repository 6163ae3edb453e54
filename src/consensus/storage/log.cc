#include "consensus/storage/log.h"

#include "base/check.h"
#include "base/format_mark.h"
#include "consensus/timing.h"

namespace poolkv::consensus {

void Log::replay(const std::function<void(Position, LogItem&)>& add) {
  flushed_ = disk_.read_log([&](Position start, ByteSpan records) {
    raise_format(format_of(records));
    POOLKV_CHECK(decode_each_marked<LogItem>(records, [&](LogItem& item) { add(start, item); }));
  });
  durable_ = flushed_;
}

void Log::raise_format(Format format) {
  if (format > format_) {
    flush();
    format_ = format;
  }
}

void Log::write(const LogItem& item) {
  if (unflushed_.empty()) {
    append_mark(format_, unflushed_);
  }
  encode(item, format_, unflushed_);
}

void Log::flush() {
  if (!unflushed_.empty()) {
    flushed_ += unflushed_.size();
    disk_.append(std::exchange(unflushed_, {}));
  }
}

// While this master stands still, so does the thread that writes. That is not the disk's fault.
void Log::observe(Time now) {
  const Duration awake = std::min(now - std::exchange(last_observed_, now), kOwnStall);
  const Position before = std::exchange(durable_, disk_.durable());
  if (durable_ != before) {
    pace_ = std::min({std::exchange(last_wait_, without_headway_), without_headway_, kSlowestDisk});
  }
  without_headway_ = durable_ != before || durable_ == end() ? 0s : without_headway_ + awake;
  if (2 * without_headway_ > kDiskStall) {
    slow_until_ = now + kSlowestDisk;
  }
}

bool Log::is_dead() const {
  return without_headway_ > kSlowestDisk;
}

bool Log::is_stalled() const {
  return without_headway_ > kDiskStall;
}

}  // namespace poolkv::consensus
