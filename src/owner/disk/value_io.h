#pragma once

#include <atomic>
#include <shared_mutex>

#include "owner/core/disk/drive.h"

namespace poolkv::owner {

// The rows' hashes depend on it, so a change makes every copy on a disk seem damaged.
inline constexpr uint32_t kPiecePages = 512 * kKiB / kDiskPageBytes;

// One read or write of a value. It is cut into pieces, on which any threads may work in any order.
// So the value's hash is that of its pieces' hashes.
class ValueIo {
 public:
  // `in_pool` is empty for a read that only checks.
  ValueIo(DiskOpId id, DiskRow row, MutableByteSpan in_pool);

  const DiskRow& row() const { return row_; }
  size_t pieces() const { return pieces_.size(); }  // An empty value has one, without pages.
  PageRun pages_of(size_t piece) const { return pieces_[piece].pages; }

  // Each is given the whole pages of the piece.
  void copy_from_pool(size_t piece, MutableByteSpan pages);
  void copy_to_pool(size_t piece, ByteSpan pages);

  void fail() { has_failed_ = true; }
  bool has_failed() const { return has_failed_; }
  // Fails it, and waits for the copies that are under way.
  void abandon();

  // True for the last one. From then on there is a result.
  bool end_piece() { return ++pieces_ended_ == pieces_.size(); }
  DiskCompletion result_of_write() const;
  DiskCompletion result_of_read() const;

 private:
  struct Piece {
    PageRun pages;
    uint32_t offset = 0;  // In the value.
    uint32_t size = 0;    // Without the last page's padding.
  };

  bool copy_unless_failed(ByteSpan from, std::byte* to);
  DiskHash whole_hash() const;
  DiskResult verdict(bool matches) const;

  const DiskOpId id_;
  const DiskRow row_;
  const MutableByteSpan in_pool_;
  absl::InlinedVector<Piece, 2> pieces_;
  absl::InlinedVector<DiskHash, 2> hashes_;  // By piece.
  absl::InlinedVector<Checksum, 2> shares_;  // Likewise.

  std::shared_mutex copying_;
  std::atomic<bool> has_failed_ = false;
  std::atomic<size_t> pieces_ended_ = 0;
};

}  // namespace poolkv::owner
