#include "transfer/tcp/sealed_replies.h"

#include "base/check.h"

namespace poolkv::transfer {
namespace {

constexpr size_t kMostChunkOverhead = 2 * kMaxReplyFrameBytes + kSealTagBytes;

static_assert(kMaxSealedChunkBytes + kMostChunkOverhead <= ChunkBuffer::kBytes);

}  // namespace

void SealedReplies::take(Bytes& frames) {
  const size_t size =
      mac_.sign(std::span(frames).first(std::min(frames.size(), ChunkBuffer::kBytes - end_)));
  if (size > 0) {
    copy_bytes(ByteSpan(frames).first(size), &buffer_.bytes()[end_]);
    frames.erase(frames.begin(), frames.begin() + static_cast<ptrdiff_t>(size));
    end_ += size;
  }
}

bool SealedReplies::has_room_for_chunk(size_t size) const {
  return end_ + size + kMostChunkOverhead <= ChunkBuffer::kBytes;
}

void SealedReplies::take_chunk(Bytes& header, const ChunkPlace& place, ByteSpan plain,
                               protocol::LoanId loan) {
  take(header);
  POOLKV_CHECK(header.empty() && end_ + plain.size() + kSealTagBytes <= ChunkBuffer::kBytes);
  POOLKV_CHECK(mac_.frames() > number_);  // No nonce is used twice.
  number_ = mac_.frames();
  if (std::exchange(loan_, loan) != loan) {
    key_ = key_of_loan(secret_, loan);
  }
  seal(key_, number_, place.bytes(), plain, &buffer_.bytes()[end_]);
  end_ += plain.size() + kSealTagBytes;
}

void SealedReplies::sent(size_t count) {
  begin_ += count;
  if (begin_ == end_) {
    begin_ = end_ = 0;
    buffer_.release();
  }
}

}  // namespace poolkv::transfer
