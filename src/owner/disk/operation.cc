#include "owner/disk/operation.h"

#include <mutex>

#include "base/checksum.h"

namespace poolkv::owner {

void Operation::copy_from_pool(uint32_t offset, MutableByteSpan pages) {
  const size_t size = value_bytes(offset, pages);
  copy_unless_failed(in_pool_.subspan(offset, size), pages.data());
  // Of the copy, since that is what the disk will get.
  add_to_checksum(offset, pages.first(size));
  // The buffer still has another value's bytes.
  std::ranges::fill(pages.subspan(size), std::byte{0});
}

void Operation::copy_to_pool(uint32_t offset, ByteSpan pages) {
  const ByteSpan part = pages.first(value_bytes(offset, pages));
  add_to_checksum(offset, part);
  if (!in_pool_.empty()) {
    copy_unless_failed(part, in_pool_.data() + offset);
  }
}

void Operation::abandon() {
  fail();
  const std::lock_guard copies_have_ended(copying_);
}

DiskResult Operation::result() const {
  if (has_failed_) {
    return DiskResult::kFailed;
  }
  return checksum_ == row_.entry.value.checksum ? DiskResult::kDone : DiskResult::kMismatch;
}

size_t Operation::value_bytes(uint32_t offset, ByteSpan pages) const {
  return std::min<size_t>(pages.size(), row_.entry.value.size - offset);
}

void Operation::copy_unless_failed(ByteSpan from, std::byte* to) {
  const std::shared_lock lock(copying_);
  if (!has_failed_) {
    copy_bytes(from, to);
  }
}

void Operation::add_to_checksum(uint32_t offset, ByteSpan part) {
  checksum_ ^= crc32c_share(crc32c(part), row_.entry.value.size - offset - part.size());
}

void PieceQueue::add(const std::shared_ptr<Operation>& operation) {
  uint32_t offset = 0;
  const auto add_piece = [&](PageRun pages) {
    operation->add_piece();
    pieces_.push_back({operation, offset, pages});
    offset += pages.count * kDiskPageBytes;
  };
  const PageRuns& runs = operation->row().entry.runs;
  if (runs.empty()) {
    add_piece({});
  }
  for (const PageRun& run : runs) {
    for (uint32_t done = 0; done < run.count; done += kBatchPages) {
      add_piece({run.first + done, std::min(kBatchPages, run.count - done)});
    }
  }
}

Batch PieceQueue::take() {
  Batch batch;
  for (; !pieces_.empty(); pieces_.pop_front()) {
    Piece& next = pieces_.front();
    if (next.operation->has_failed()) {
      next.pages = {};
    }
    if (batch.pages.count == 0) {
      batch.pages.first = next.pages.first;
    }
    if (next.pages.first != batch.pages.first + batch.pages.count ||
        batch.pages.count + next.pages.count > kBatchPages) {
      break;
    }
    batch.pages.count += next.pages.count;
    batch.pieces.push_back(std::move(next));
  }
  return batch;
}

}  // namespace poolkv::owner
