// Reads and writes are cut into pieces, so that many threads can share a large value, and pieces
// that are neighbours on disk are joined again, so that small values share a system call.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <shared_mutex>

#include "owner/disk/index_format.h"

namespace poolkv::owner {

// The most that one system call moves. A drive gains nothing from more, and this stays in a core's
// cache between the copy and the checksum.
inline constexpr uint32_t kBatchPages = 512 * kKiB / kDiskPageBytes;

// One read or write of a value. Any thread may work on its pieces, in any order.
class Operation {
 public:
  // `in_pool` is empty for a read that only checks.
  Operation(DiskOpId id, IndexRow row, MutableByteSpan in_pool)
      : id_(id), row_(std::move(row)), in_pool_(in_pool) {}

  DiskOpId id() const { return id_; }
  const IndexRow& row() const { return row_; }

  // Each moves the part of the value that begins at `offset`, and notes its checksum.
  void copy_from_pool(uint32_t offset, MutableByteSpan pages);
  void copy_to_pool(uint32_t offset, ByteSpan pages);

  // Waits only for copies that are under way.
  void abandon();
  void fail() { has_failed_ = true; }
  bool has_failed() const { return has_failed_; }

  void add_piece() { ++pieces_left_; }
  // True for the last one. There is a result from then on.
  bool end_piece() { return --pieces_left_ == 0; }
  DiskResult result() const;

 private:
  size_t value_bytes(uint32_t offset, ByteSpan pages) const;
  void copy_unless_failed(ByteSpan from, std::byte* to);
  void add_to_checksum(uint32_t offset, ByteSpan part);

  const DiskOpId id_;
  const IndexRow row_;
  const MutableByteSpan in_pool_;
  std::shared_mutex copying_;
  std::atomic<bool> has_failed_ = false;
  std::atomic<uint32_t> checksum_ = 0;
  std::atomic<uint32_t> pieces_left_ = 0;
};

struct Piece {
  std::shared_ptr<Operation> operation;
  uint32_t offset = 0;  // In the value.
  PageRun pages;        // None, if the value is empty or the operation has failed.
};

// Pieces that follow each other on disk.
struct Batch {
  std::vector<Piece> pieces;
  PageRun pages;
};

class PieceQueue {
 public:
  bool empty() const { return pieces_.empty(); }
  void add(const std::shared_ptr<Operation>& operation);
  Batch take();

 private:
  std::deque<Piece> pieces_;
};

}  // namespace poolkv::owner
