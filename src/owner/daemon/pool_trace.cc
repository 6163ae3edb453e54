#include "owner/daemon/pool_trace.h"

#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "base/checksum.h"
#include "base/clock.h"

namespace poolkv::owner {
namespace {

constexpr Duration kLongestFolderOpening = 1s;
// A process that was killed keeps its locks while the kernel frees its memory.
constexpr Duration kLongestTraceOfTheDead = 3s;

enum class Sign : uint8_t { kPoolExists, kOwnerRuns };

// Owners may share a folder, so each has bytes of its own. They lie above those of keepers'
// presence, which end at 4 GiB.
off_t byte_for(Sign sign, protocol::FleetId fleet, const std::string& name) {
  const uint64_t hash = raw(fleet) ^ crc32c(as_bytes(name));
  return static_cast<off_t>((uint64_t{2} + raw(sign)) << 60 | hash % (uint64_t{1} << 60));
}

void lock_byte(const Fd& folder, off_t byte) {
  const struct flock lock {
    .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1
  };
  fcntl(folder.get(), F_OFD_SETLK, &lock);
}

bool is_byte_locked(const Fd& folder, off_t byte) {
  struct flock lock {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1
  };
  return fcntl(folder.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK &&
         lock.l_start == byte;
}

}  // namespace

PoolTrace::PoolTrace(std::string name, const std::vector<std::filesystem::path>& folders)
    : name_(std::move(name)) {
  for (const std::filesystem::path& folder : folders) {
    std::packaged_task<Folder()> task([folder] {
      constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
      return Folder{Fd(open(folder.c_str(), kFlags)), Fd(open(folder.c_str(), kFlags))};
    });
    opening_.push_back(task.get_future());
    std::thread(std::move(task)).detach();
  }
}

void PoolTrace::await_folders() {
  for (std::future<Folder>& opening : std::exchange(opening_, {})) {
    if (opening.wait_for(kLongestFolderOpening) == std::future_status::ready) {
      folders_.push_back(opening.get());
    }
  }
}

bool PoolTrace::shows_left_pool(protocol::FleetId fleet) {
  await_folders();
  const auto shows = [&](Sign sign) {
    return std::ranges::any_of(folders_, [&](const Folder& folder) {
      return is_byte_locked(folder.for_run, byte_for(sign, fleet, name_));
    });
  };
  const Time deadline = Clock::now() + kLongestTraceOfTheDead;
  while (shows(Sign::kPoolExists)) {
    if (Clock::now() >= deadline) {
      return !shows(Sign::kOwnerRuns);
    }
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

std::vector<Fd> PoolTrace::leave(protocol::FleetId fleet) {
  await_folders();
  std::vector<Fd> files;
  for (const Folder& folder : folders_) {
    if (Fd file = folder.for_pool.duplicate()) {
      lock_byte(folder.for_run, byte_for(Sign::kOwnerRuns, fleet, name_));
      lock_byte(file, byte_for(Sign::kPoolExists, fleet, name_));
      files.push_back(std::move(file));
    }
  }
  return files;
}

void PoolTrace::erase(const std::vector<Fd>& files) {
  const struct flock all {
    .l_type = F_UNLCK, .l_whence = SEEK_SET
  };
  for (const Fd& file : files) {
    fcntl(file.get(), F_OFD_SETLK, &all);
  }
}

}  // namespace poolkv::owner
