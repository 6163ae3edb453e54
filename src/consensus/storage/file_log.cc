#include "consensus/storage/file_log.h"

#include <pthread.h>

namespace poolkv::consensus {

FileLog::FileLog(const Path& folder, DiskEvents events)
    : events_(std::move(events)),
      stock_(folder),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

Position FileLog::read(const std::function<void(Position, ByteSpan)>& add) {
  Position position = 0;
  for (const Position start : stock_.list()) {
    if (start > position && position != 0) {
      events_.on_trouble(
          {ErrorCode::kSystem, "part of the log before " + stock_.path_of(start).string() +
                                   " is damaged; the other masters will make it good"});
    }
    RecordReader reader(stock_.path_of(start));
    position = start;
    while (const auto record = reader.next(position)) {
      add(position, *record);
      position += record->size();
    }
  }
  durable_ = position;
  return position;
}

void FileLog::append(Bytes bytes) {
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back(std::move(bytes));
  }
  changed_.notify_one();
}

void FileLog::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "log");
  std::vector<Bytes> appends;
  Bytes records;
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !queue_.empty(); })) {
    appends.swap(queue_);
    lock.unlock();
    Position end = durable_;
    for (const Bytes& bytes : appends) {
      append_record(end, bytes, records);
      end += bytes.size();
    }
    // After a failed sync the kernel may have dropped the pages, so they are written again too.
    for (Result<> written; !(written = write(records));) {
      events_.on_trouble(written.error());
      if (stop.stop_requested()) {
        return;
      }
      std::this_thread::sleep_for(200ms);
    }
    durable_ = end;
    events_.on_headway();
    appends.clear();
    records.clear();
    lock.lock();
  }
}

Result<> FileLog::write(ByteSpan records) {
  if (!segment_ || (offset_ > 0 && offset_ + records.size() > kSegmentBytes)) {
    Result<Fd> next = stock_.begin_segment(durable_);
    if (!next) {
      return next.error();
    }
    segment_ = std::move(*next);
    offset_ = 0;
  }
  Result<> result = write_at(segment_, offset_, records);
  if (result && (result = sync(segment_))) {
    offset_ += records.size();
  }
  return result;
}

}  // namespace poolkv::consensus
