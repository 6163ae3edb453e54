#include "owner/disk/piece_queue.h"

#include "owner/disk/trial.h"
namespace poolkv::owner {

static_assert(kPiecePages * kDiskPageBytes <= kDiskBufferBytes);

void PieceQueue::add(const std::shared_ptr<ValueIo>& value) {
  const std::lock_guard lock(mutex_);
  for (size_t piece = 0; piece < value->pieces(); ++piece) {
    const auto [first, count] = value->pages_of(piece);
    const FileRange range{first * kDiskPageBytes, static_cast<uint32_t>(count * kDiskPageBytes)};
    by_offset_.emplace(range.offset, line_.insert(line_.end(), {{value, piece}, range}));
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
  has_work_.wait(lock, [&] { return is_closed_ || !line_.empty(); });
  if (is_closed_) {
    return std::nullopt;
  }
  PieceBatch batch = take_neighbours(buffer);
  const bool has_more = !line_.empty();
  lock.unlock();
  if (has_more) {
    has_work_.notify_one();
  }
  return batch;
}

// Goes back from the oldest piece, as far as a batch that begins there would still include it.
PieceQueue::ByOffset::iterator PieceQueue::first_of_batch(size_t most_bytes) {
  const FileRange oldest = line_.front().range;
  auto first = by_offset_.lower_bound(oldest.offset);
  for (; !TRIAL("FIFO",0) && first != by_offset_.begin(); --first) {
    const FileRange before = std::prev(first)->second->range;
    if (before.end() != first->first || oldest.end() - before.offset > most_bytes) {
      break;
    }
  }
  return first;
}

PieceBatch PieceQueue::take_neighbours(MutableByteSpan buffer) {
  auto next = first_of_batch(buffer.size());
  PieceBatch batch{.range = {next->first, 0}};
  for (; next != by_offset_.end(); next = by_offset_.erase(next)) {
    auto& [part, range] = *next->second;
    if (range.offset != batch.range.end() || batch.range.size + range.size > buffer.size()) {
      break;
    }
    if (TRIAL("FIFO",0) && !batch.parts.empty() && next->second != line_.begin()) break;
    part.pages = buffer.subspan(batch.range.size, range.size);
    batch.range.size += range.size;
    batch.parts.push_back(std::move(part));
    line_.erase(next->second);
  }
  return batch;
}

void PieceQueue::close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  has_work_.notify_all();
}

}  // namespace poolkv::owner
