#include "owner/disk/piece_queue.h"

namespace poolkv::owner {

static_assert(kPiecePages * kDiskPageBytes <= kDiskBufferBytes);

void PieceQueue::add(const std::shared_ptr<ValueIo>& value) {
  const std::lock_guard lock(mutex_);
  for (size_t piece = 0; piece < value->pieces(); ++piece) {
    parts_.push_back({value, piece});
  }
  has_news_ = true;
}

void PieceQueue::wake() {
  if (has_news_ && has_news_.exchange(false)) {
    has_work_.notify_one();
  }
}

std::optional<PieceBatch> PieceQueue::take(MutableByteSpan buffer) {
  std::unique_lock lock(mutex_);
  has_work_.wait(lock, [&] { return is_closed_ || !parts_.empty(); });
  if (is_closed_) {
    return std::nullopt;
  }
  PieceBatch batch = take_neighbours(buffer);
  const bool has_more = !parts_.empty();
  lock.unlock();
  if (has_more) {
    has_work_.notify_one();
  }
  return batch;
}

PieceBatch PieceQueue::take_neighbours(MutableByteSpan buffer) {
  PieceBatch batch;
  FileRange& range = batch.range;
  for (; !parts_.empty(); parts_.pop_front()) {
    PieceBatch::Part& next = parts_.front();
    const PageRun pages = next.value->has_failed() ? PageRun{} : next.value->pages_of(next.piece);
    const uint64_t offset = pages.first * kDiskPageBytes;
    const uint64_t size = pages.count * kDiskPageBytes;
    if (range.size == 0) {
      range.offset = offset;
    }
    if (offset != range.offset + range.size || range.size + size > buffer.size()) {
      break;
    }
    next.pages = buffer.subspan(range.size, size);
    range.size += size;
    batch.parts.push_back(std::move(next));
  }
  return batch;
}

void PieceQueue::close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  has_work_.notify_all();
}

}  // namespace poolkv::owner
