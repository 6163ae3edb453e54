// Preloaded into an owner, this makes its disk misbehave as the file $POOLKV_DISK_FAULT says at the
// moment of each call. tests/disk_shim.py lists the faults.
#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

namespace {

using namespace std::chrono_literals;

constexpr auto kSlowCall = 100ms;
constexpr size_t kFlippedEvery = 4096;

// A second word confines it to the drives whose folders have that name.
std::string current_fault(const std::filesystem::path& file = {}) {
  std::string fault;
  std::string drive;
  std::ifstream(std::getenv("POOLKV_DISK_FAULT")) >> fault >> drive;
  return drive.empty() || drive == file.parent_path().filename() ? fault : "";
}

// Returns once the fault has done its waiting. There is none for other files.
std::string suffer(int file, bool is_sync = false) {
  std::error_code has_no_name;
  const auto path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), has_no_name);
  if (path.filename() != "poolkv.index" && path.filename() != "poolkv.values") {
    return "";
  }
  std::string fault = current_fault(path);
  for (; fault == "hung" || (is_sync && fault == "unsynced"); fault = current_fault(path)) {
    std::this_thread::sleep_for(20ms);
  }
  if (fault == "slow") {
    std::this_thread::sleep_for(kSlowCall);
  }
  return fault == "unreadable" && path.filename() == "poolkv.index" ? "" : fault;
}

// All that a power cut would surely leave of a witness record.
void copy_if_witness_file(int file) {
  std::error_code has_no_name;
  const auto path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), has_no_name);
  if (path.extension().string().starts_with(".witness") && current_fault() == "volatile") {
    std::ofstream(path.string() + ".synced") << std::ifstream(path).rdbuf();
  }
}

int fail_with(int error) {
  errno = error;
  return -1;
}

template <class Function>
Function* real(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

extern "C" ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  const std::string fault = suffer(file);
  if (fault == "failing" || fault == "unreadable") {
    return fail_with(EIO);
  }
  const ssize_t got = real<decltype(pread)>("pread")(file, bytes, size, offset);
  for (ssize_t place = 0; fault == "flipping" && place < got; place += kFlippedEvery) {
    static_cast<char*>(bytes)[place] ^= 1;
  }
  return got;
}

extern "C" ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  const std::string fault = suffer(file);
  if (fault == "failing" || fault == "full") {
    return fail_with(fault == "full" ? ENOSPC : EIO);
  }
  if (fault == "forgetful") {
    return static_cast<ssize_t>(size);
  }
  return real<decltype(pwrite)>("pwrite")(file, bytes, size, offset);
}

extern "C" int fdatasync(int file) {
  copy_if_witness_file(file);
  const std::string fault = suffer(file, /*is_sync=*/true);
  return fault == "failing" ? fail_with(EIO) : real<decltype(fdatasync)>("fdatasync")(file);
}
