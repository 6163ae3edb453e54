// Shared memory has no name here: it is passed around as sealed memfds.
#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/system.h"

namespace poolkv::pool {

inline constexpr uint64_t kHugePageBytes = 2 * kMiB;

constexpr uint64_t round_up(uint64_t bytes, uint64_t unit) {
  return (bytes + unit - 1) / unit * unit;
}

enum class Access { kReadOnly, kReadWrite };

// Owns a mapping of a whole memfd, aligned for huge pages. A forked child does not get it.
class Mapping {
 public:
  // Fails unless the file has at least `bytes`.
  static Result<Mapping> of(const Fd& file, uint64_t bytes, Access access);

  Mapping() = default;
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping&& other) noexcept;
  ~Mapping();

  MutableByteSpan bytes() const { return bytes_; }

  // Backs and maps the pages in this range now, as far as the kernel will.
  void populate(const void* start, const void* end) const;

  // Frees the pages from `offset` on for every process that maps them, and leaves zeros.
  void free_from(uint64_t offset) const;

  template <class T>
  T* at(uint64_t offset) const {
    return reinterpret_cast<T*>(bytes_.data() + offset);
  }

 private:
  explicit Mapping(MutableByteSpan bytes) : bytes_(bytes) {}

  MutableByteSpan bytes_;
};

// What one read that faults maps, by Linux's default.
inline constexpr size_t kFaultAroundBytes = 64 * kKiB;

// Takes the page faults of a part of a mapping now. A read that faults maps the pages around it as
// well, and maps them writable if the mapping is.
void map_ahead(ByteSpan bytes);

uint64_t size_of(const Fd& file);  // Zero if it cannot be told.

// A memfd, and its creator's writable mapping of it.
struct SharedMemory {
  Fd file;
  Mapping mapping;
};

enum class Writers { kCreatorOnly, kAnyone };

// Nobody can change its size, so no mapping of it can lose its end.
Result<SharedMemory> share_memory(const char* name, uint64_t bytes, Writers writers);

}  // namespace poolkv::pool
