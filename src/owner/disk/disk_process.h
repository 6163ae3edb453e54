// An owner never touches its disk: a child process makes every call for it. A thread that waits for
// a hung drive cannot be killed, and its process can then neither end nor give up its ports and its
// memory. This way only the child is left behind, and it has none of those.
#pragma once

#include <sys/types.h>

#include <memory>

#include "owner/disk/disk_files.h"
#include "pool/memory.h"

namespace poolkv::owner {

// The most that one call moves. A drive gains nothing from more, and this much stays in a core's
// cache between the hash and the copy.
inline constexpr uint32_t kDiskBufferBytes = 512 * kKiB;

struct FileRange {
  uint64_t offset = 0;
  uint32_t size = 0;

  uint64_t end() const { return offset + size; }
};

// One thread's way to `DiskFiles`, with a thread of the child at its other end. Each call waits for
// the disk, or until the process is stopped.
class DiskChannel {
 public:
  struct Call;

  DiskChannel(Fd socket, MutableByteSpan buffer) : socket_(std::move(socket)), buffer_(buffer) {}

  MutableByteSpan buffer() const { return buffer_; }  // The child shares it.

  Result<FolderId> identify();
  Result<bool> open();  // For all channels.
  Result<> bypass_page_cache(DiskFile file);
  Result<> reserve(DiskFile file, uint64_t bytes);
  Result<> resize(DiskFile file, uint64_t bytes);
  Result<uint64_t> size(DiskFile file);
  // The ranges' bytes lie one after another in the buffer.
  Result<> read(DiskFile file, std::vector<FileRange> ranges);
  Result<> write(DiskFile file, std::vector<FileRange> ranges);
  Result<> sync(DiskFile file);

  void shut_down() const;  // For any thread.

 private:
  Result<uint64_t> ask(const Call& call);
  Result<> order(const Call& call);

  Fd socket_;
  MutableByteSpan buffer_;
};

inline constexpr const char* kDiskProcessName = "poolkv-disk";

// The child is this very program under that name. So `main` begins with this call, which does not
// return in the child.
void run_if_disk_process(int argc, char** argv);

class DiskProcess {
 public:
  static Result<std::unique_ptr<DiskProcess>> start(const std::filesystem::path& folder,
                                                    size_t channels);
  DiskProcess(const DiskProcess&) = delete;
  DiskProcess& operator=(const DiskProcess&) = delete;
  ~DiskProcess();

  std::span<DiskChannel> channels() { return channels_; }
  // Every call fails from now on, also those under way. For any thread.
  void stop() const;

 private:
  explicit DiskProcess(pool::Mapping buffers) : buffers_(std::move(buffers)) {}

  pool::Mapping buffers_;
  std::vector<DiskChannel> channels_;
  pid_t child_ = -1;
};

}  // namespace poolkv::owner
