#include "pool/backing.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cerrno>

namespace poolkv::pool {

constexpr int kMadviseCollapse = 25;  // MADV_COLLAPSE, which is newer than Debian 12's C library.

bool allocate(const Fd& file, uint64_t offset, uint64_t bytes) {
  while (fallocate(file.get(), 0, static_cast<off_t>(offset), static_cast<off_t>(bytes)) != 0) {
    if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

// This works even where shared memory gets no huge pages by default. The kernel collapses only a
// range that has a page already, and fills the rest of it with zeros.
bool make_huge_page(const SharedMemory& segment, uint64_t offset) {
  return allocate(segment.file, offset, 1) &&
         madvise(segment.mapping.at<void>(offset), kHugePageBytes, kMadviseCollapse) == 0;
}

bool lock_in_memory(const SharedMemory& segment) {
  const MutableByteSpan bytes = segment.mapping.bytes();
  return mlock2(bytes.data(), bytes.size(), MLOCK_ONFAULT) == 0;
}

}  // namespace poolkv::pool
