#include "owner/disk/value_io.h"

#include <xxhash.h>
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>  // The same hashes, by the widest vectors that the processor has.
#endif

#include <functional>
#include <mutex>
#include <numeric>

#include "base/checksum.h"

namespace poolkv::owner {
namespace {

DiskHash hash_under(WriteId value, ByteSpan bytes) {
  const uint64_t seed = XXH3_64bits_withSeed(&value.writer, sizeof value.writer, value.sequence);
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
  return {hash.high64, hash.low64};
}

}  // namespace

ValueIo::ValueIo(DiskOpId id, DiskRow row, MutableByteSpan in_pool)
    : id_(id), row_(std::move(row)), in_pool_(in_pool) {
  uint32_t offset = 0;
  for (const PageRun& run : row_.runs) {
    for (uint32_t done = 0; done < run.count && offset < row_.value.size; done += kPiecePages) {
      const uint32_t left = row_.value.size - offset;
      const PageRun pages{run.first + done,
                          std::min({kPiecePages, run.count - done, disk_pages_for(left)})};
      const auto size = std::min<uint32_t>(pages.count * kDiskPageBytes, left);
      pieces_.push_back({pages, offset, size});
      offset += size;
    }
  }
  if (pieces_.empty()) {
    pieces_.emplace_back();
  }
  hashes_.resize(pieces_.size());
  shares_.resize(pieces_.size());
}

void ValueIo::copy_from_pool(size_t piece, MutableByteSpan pages) {
  const auto& [run, offset, size] = pieces_[piece];
  const bool is_copied = copy_unless_failed(in_pool_.subspan(offset, size), pages.data());
  if (is_copied) {
    // Both are of the copy, so the hash vouches for bytes that have matched the checksum.
    shares_[piece] = Checksum::of(pages.first(size)).share(row_.value.size - offset - size);
    hashes_[piece] = hash_under(row_.value.id, pages.first(size));
  }
  std::ranges::fill(pages.subspan(is_copied ? size : 0), std::byte{0});  // Another value was here.
}

void ValueIo::copy_to_pool(size_t piece, ByteSpan pages) {
  if (has_failed_) {
    return;
  }
  const auto& [run, offset, size] = pieces_[piece];
  hashes_[piece] = hash_under(row_.value.id, pages.first(size));
  if (row_.value.lacks_second_crc()) {
    shares_[piece] = Checksum::of(pages.first(size)).share(row_.value.size - offset - size);
  }
  if (!in_pool_.empty()) {
    copy_unless_failed(pages.first(size), &in_pool_[offset]);
  }
}

bool ValueIo::copy_unless_failed(ByteSpan from, std::byte* to) {
  const std::shared_lock lock(copying_);
  if (has_failed_) {
    return false;
  }
  copy_bytes(from, to);
  return true;
}

void ValueIo::abandon() {
  fail();
  const std::lock_guard copies_have_ended(copying_);
}

DiskCompletion ValueIo::result_of_write() const {
  const Checksum whole = std::reduce(shares_.begin(), shares_.end(), Checksum(), std::bit_xor());
  return {id_, verdict(whole.matches(row_.value.checksum)), whole_hash()};
}

DiskCompletion ValueIo::result_of_read() const {
  DiskCompletion completion{id_, verdict(whole_hash() == row_.hash)};
  if (completion.result == DiskResult::kDone && row_.value.lacks_second_crc()) {
    completion.ieee = *std::reduce(shares_.begin(), shares_.end(), Checksum(), std::bit_xor()).ieee;
  }
  return completion;
}

DiskHash ValueIo::whole_hash() const {
  return hash_under(row_.value.id, std::as_bytes(std::span(hashes_)));
}

DiskResult ValueIo::verdict(bool matches) const {
  if (has_failed_) {
    return DiskResult::kFailed;
  }
  return matches ? DiskResult::kDone : DiskResult::kMismatch;
}

}  // namespace poolkv::owner
