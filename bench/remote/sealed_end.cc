#include "bench/remote/sealed_end.h"

#include <sys/socket.h>

#include "base/check.h"
#include "base/system.h"
#include "bench/common/payload.h"

namespace poolkv::bench {

using transfer::kMaxSealedChunkBytes;
using transfer::kSealTagBytes;

SealedEnd::SealedEnd() {
  fill_payload(key_, entropy());
}

void SealedEnd::send(int socket, ByteSpan bytes) {
  for (size_t at = 0; at < bytes.size(); at += kMaxSealedChunkBytes) {
    const ByteSpan plain = bytes.subspan(at, std::min(bytes.size() - at, kMaxSealedChunkBytes));
    const MutableByteSpan sealed = buffer_.bytes().first(plain.size() + kSealTagBytes);
    transfer::seal(key_, chunks_++, {}, plain, sealed.data());
    POOLKV_CHECK(::send(socket, sealed.data(), sealed.size(), MSG_NOSIGNAL) == std::ssize(sealed));
  }
}

void SealedEnd::receive(int socket, MutableByteSpan room) {
  for (size_t at = 0; at < room.size(); at += kMaxSealedChunkBytes) {
    const size_t size = std::min(room.size() - at, kMaxSealedChunkBytes);
    const MutableByteSpan sealed = buffer_.bytes().first(size + kSealTagBytes);
    POOLKV_CHECK(recv(socket, sealed.data(), sealed.size(), MSG_WAITALL) == std::ssize(sealed));
    POOLKV_CHECK(transfer::unseal(key_, chunks_++, {}, sealed, &room[at]));
  }
}

}  // namespace poolkv::bench
