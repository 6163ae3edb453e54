#pragma once

#include <array>
#include <filesystem>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/system.h"

namespace poolkv::owner {

enum class DiskFile : uint8_t { kIndex, kValues };

const char* name_of(DiskFile file);

// Of a sync that finds a file deleted or cut short.
inline constexpr ErrorCode kFilesDestroyed = ErrorCode::kRefused;

// The same for every path that leads to a folder.
enum class FolderId : uint64_t {};

// The system calls on an owner's two files. Any of them may hang, so only the disk's process makes
// them. After `open`, any thread may, but only one resizes and syncs.
class DiskFiles {
 public:
  // Makes the folder if it is missing.
  static Result<FolderId> identify(const std::filesystem::path& folder);
  // Makes what is missing, for this user alone, and locks it. False while another process has it.
  Result<bool> open(const std::filesystem::path& folder);

  // From now on the file moves only whole pages, in buffers that are aligned to one.
  Result<> bypass_page_cache(DiskFile file) const;
  // Takes the room, so that a filesystem which fills up later stops no write. The size stays.
  Result<> reserve(DiskFile file, uint64_t bytes) const;
  Result<> resize(DiskFile file, uint64_t bytes);
  Result<uint64_t> size(DiskFile file) const;

  // Gives zeros beyond the file's end.
  Result<> read(DiskFile file, uint64_t offset, MutableByteSpan into) const;
  Result<> write(DiskFile file, uint64_t offset, ByteSpan from) const;
  // After a failure, all that was written since the last sync must be written again. It also fails,
  // and only then not with `kSystem`, if the next run would not find both files as they are.
  Result<> sync(DiskFile file);

 private:
  struct File {
    Fd descriptor;
    uint64_t least_size = 0;
    bool was_cut_short = false;  // It may have grown again since.
  };

  int descriptor(DiskFile file) const { return files_.at(raw(file)).descriptor.get(); }
  Result<> check_in_place();

  std::filesystem::path path_;
  Fd folder_;
  std::array<File, 2> files_;
};

}  // namespace poolkv::owner
