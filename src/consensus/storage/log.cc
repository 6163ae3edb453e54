#include "consensus/storage/log.h"

#include "base/check.h"
#include "base/codec.h"
#include "consensus/timing.h"

namespace poolkv::consensus {

void Log::replay(const std::function<void(Position, LogItem&)>& add) {
  flushed_ = disk_.read_log([&](Position start, ByteSpan records) {
    POOLKV_CHECK(decode_each<LogItem>(records, [&](LogItem& item) { add(start, item); }));
  });
  durable_ = flushed_;
}

void Log::write(const LogItem& item) {
  encode(item, unflushed_);
}

void Log::flush() {
  if (!unflushed_.empty()) {
    flushed_ += unflushed_.size();
    disk_.append(std::exchange(unflushed_, {}));
  }
}

void Log::observe(Time now) {
  const Position durable = disk_.durable();
  if (durable != durable_ || durable == end() || last_headway_ == Time{}) {
    last_headway_ = now;
  }
  durable_ = durable;
  is_stalled_ = now - last_headway_ > kDiskStall;
}

}  // namespace poolkv::consensus
