#include "transfer/tcp/sealed_replies.h"

#include "base/check.h"

namespace poolkv::transfer {
namespace {

constexpr size_t kMostChunkOverhead = 2 * kMaxReplyFrameBytes + kSealTagBytes;

static_assert(kMaxSealedChunkBytes + kMostChunkOverhead <= ChunkBuffer::kBytes);

}  // namespace

void SealedReplies::take(Bytes& frames) {
  POOLKV_CHECK(spooled_.bytes.empty());
  const size_t size =
      mac_.sign(std::span(frames).first(std::min(frames.size(), ChunkBuffer::kBytes - end_)));
  if (size > 0) {
    copy_bytes(ByteSpan(frames).first(size), &buffer_.bytes()[end_]);
    frames.erase(frames.begin(), frames.begin() + static_cast<ptrdiff_t>(size));
    end_ += size;
  }
}

bool SealedReplies::has_room_for_chunk(size_t size) const {
  return spooled_.bytes.empty() && end_ + size + kMostChunkOverhead <= ChunkBuffer::kBytes;
}

void SealedReplies::take_chunk(Bytes& header, const ChunkPlace& place, ByteSpan plain,
                               protocol::LoanId loan, const std::optional<PoolRange>& slot) {
  POOLKV_CHECK(has_room_for_chunk(plain.size()));
  take(header);
  POOLKV_CHECK(header.empty() && mac_.frames() > number_);  // No nonce is used twice.
  number_ = mac_.frames();
  if (std::exchange(loan_, loan) != loan) {
    key_ = key_of_loan(secret_, loan);
  }
  if (slot) {
    spooled_ = slot->slice(0, plain.size() + kSealTagBytes);
    seal(key_, number_, place.bytes(), plain, spooled_.bytes.data(), Stores::kUncached);
  } else {
    seal(key_, number_, place.bytes(), plain, &buffer_.bytes()[end_]);
    end_ += plain.size() + kSealTagBytes;
  }
}

void SealedReplies::sent(size_t count) {
  if (end_ == 0) {
    spooled_ = spooled_.slice(count, spooled_.bytes.size() - count);
    return;
  }
  begin_ += count;
  if (begin_ == end_) {
    begin_ = end_ = 0;
    buffer_.release();
  }
}

}  // namespace poolkv::transfer
