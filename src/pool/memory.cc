#include "pool/memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/pages.h"
#include "pool/fork_fence.h"

namespace poolkv::pool {
namespace {

// Address space for a mapping, starting on a huge page's boundary. `bytes` is in whole pages.
std::byte* reserve_aligned(uint64_t bytes) {
  void* range = mmap(nullptr, bytes + kHugePageBytes, PROT_NONE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (range == MAP_FAILED) {
    return nullptr;
  }
  const auto address = reinterpret_cast<uintptr_t>(range);
  const uint64_t before = round_up(address, kHugePageBytes) - address;
  std::byte* start = static_cast<std::byte*>(range) + before;
  if (before > 0) {
    munmap(range, before);
  }
  munmap(start + bytes, kHugePageBytes - before);
  return start;
}

}  // namespace

uint64_t size_of(const Fd& file) {
  struct stat status {};
  return fstat(file.get(), &status) == 0 ? status.st_size : 0;
}

Result<Mapping> Mapping::of(const Fd& file, uint64_t bytes, Access access) {
  if (size_of(file) < bytes) {
    return Error{ErrorCode::kSystem, "the owner's shared memory is smaller than its layout"};
  }
  bytes = round_up(bytes, getpagesize());
  std::byte* start = reserve_aligned(bytes);
  if (start == nullptr) {
    return errno_error("cannot find address space for shared memory (see ulimit -v)");
  }
  Mapping mapping(MutableByteSpan(start, bytes));
  const int protection = access == Access::kReadWrite ? PROT_READ | PROT_WRITE : PROT_READ;
  if (mmap(start, bytes, protection, MAP_SHARED | MAP_FIXED, file.get(), 0) == MAP_FAILED) {
    return errno_error("cannot map shared memory");
  }
  add_fork_fence(mapping.bytes());
  // A core file should be neither as large as the pool nor full of users' prompts.
  madvise(start, bytes, MADV_DONTDUMP);
  return mapping;
}

Mapping& Mapping::operator=(Mapping&& other) noexcept {
  const Mapping old(std::exchange(bytes_, std::exchange(other.bytes_, {})));
  return *this;
}

void Mapping::populate(const void* start, const void* end) const {
  const size_t from = static_cast<const std::byte*>(start) - bytes_.data();
  const size_t to = static_cast<const std::byte*>(end) - bytes_.data();
  const size_t first_page = from - from % getpagesize();
  madvise(at<void>(first_page), to - first_page, MADV_POPULATE_READ);
}

void Mapping::free_from(uint64_t offset) const {
  madvise(at<void>(offset), bytes_.size() - offset, MADV_REMOVE);
}

Mapping::~Mapping() {
  if (!bytes_.empty()) {
    remove_fork_fence(bytes_);
    munmap(bytes_.data(), bytes_.size());
  }
}

// Each stretch is read at its end. In a mapping that starts within one, the first fault reaches
// into the next, where a read at the start would then map nothing.
void map_ahead(ByteSpan bytes) {
  while (!bytes.empty()) {
    const size_t passed = reinterpret_cast<uintptr_t>(bytes.data()) % kFaultAroundBytes;
    const ByteSpan stretch = bytes.first(std::min(bytes.size(), kFaultAroundBytes - passed));
    touch_pages(stretch.last(1));
    bytes = bytes.subspan(stretch.size());
  }
}

Result<SharedMemory> share_memory(const char* name, uint64_t bytes, Writers writers) {
  Fd file(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) {
    return errno_error("cannot create shared memory");
  }
  Result<Mapping> mapping = Mapping::of(file, bytes, Access::kReadWrite);
  if (!mapping) {
    return mapping.error();
  }
  const int no_more_writers = writers == Writers::kCreatorOnly ? F_SEAL_FUTURE_WRITE : 0;
  const int seals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL | no_more_writers;
  if (fcntl(file.get(), F_ADD_SEALS, seals) != 0) {
    return errno_error("cannot seal shared memory (poolkv needs Linux 5.3 or later)");
  }
  return SharedMemory{std::move(file), *std::move(mapping)};
}

}  // namespace poolkv::pool
