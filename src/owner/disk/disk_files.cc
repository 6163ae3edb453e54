#include "owner/disk/disk_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <thread>

#include "service/units.h"

namespace poolkv::owner {
namespace {

// The disk's process of a run that has just been killed takes a moment to follow it.
constexpr Duration kLockTimeout = 3s;
constexpr Duration kLockRetryInterval = 5ms;
constexpr uint64_t kStatBlockBytes = 512;

Result<> outcome(bool succeeded, const char* verb, DiskFile file) {
  return succeeded ? Result<>() : errno_error(std::string("cannot ") + verb + " " + name_of(file));
}

Result<Fd> lock_folder(std::filesystem::path path) {
  path = path.has_filename() ? path : path.parent_path();
  std::error_code shows_in_mkdir;
  std::filesystem::create_directories(path.parent_path(), shows_in_mkdir);
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return errno_error("cannot create the folder");
  }
  Fd folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder) {
    return errno_error("cannot open the folder");
  }
  for (const Time until = Clock::now() + kLockTimeout; flock(folder.get(), LOCK_EX | LOCK_NB) != 0;
       std::this_thread::sleep_for(kLockRetryInterval)) {
    if (errno != EWOULDBLOCK) {
      return errno_error("cannot lock the folder");
    }
    if (Clock::now() >= until) {
      return Error{ErrorCode::kInvalidArgument,
                   "another owner is using it, or an earlier run still hangs on it; give each "
                   "owner a --disk of its own"};
    }
  }
  return folder;
}

// Whoever else may write in the folder must not be able to send values to a file that they can
// read, or to have another file overwritten.
Result<Fd> open_private(const Fd& folder, const std::string& name) {
  constexpr mode_t kPrivate = S_IRUSR | S_IWUSR;
  Fd file(openat(folder.get(), name.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, kPrivate));
  if (!file && errno != ELOOP) {
    return errno_error("cannot open " + name);
  }
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode) ||
      status.st_nlink != 1 || status.st_uid != geteuid()) {
    return Error{ErrorCode::kInvalidArgument,
                 name + " is a link, a special file or another user's; remove it"};
  }
  if ((status.st_mode & ALLPERMS) != kPrivate && fchmod(file.get(), kPrivate) != 0) {
    return errno_error("cannot make " + name + " private");
  }
  return file;
}

}  // namespace

const char* name_of(DiskFile file) {
  return file == DiskFile::kIndex ? "poolkv.index" : "poolkv.values";
}

Result<> DiskFiles::open(const std::filesystem::path& folder) {
  Result<Fd> locked = lock_folder(folder);
  if (!locked) {
    return locked.error();
  }
  Result<Fd> index = open_private(*locked, name_of(DiskFile::kIndex));
  Result<Fd> values = index ? open_private(*locked, name_of(DiskFile::kValues)) : index.error();
  if (!values) {
    return values.error();
  }
  folder_ = *std::move(locked);
  files_ = {*std::move(index), *std::move(values)};
  return fsync(folder_.get()) == 0 ? Result<>() : errno_error("cannot sync the folder");
}

Result<> DiskFiles::bypass_page_cache(DiskFile file) const {
  return outcome(fcntl(descriptor(file), F_SETFL, O_DIRECT) == 0, "use direct I/O for", file);
}

Result<> DiskFiles::reserve(DiskFile file, uint64_t bytes) const {
  struct stat status {};
  if (Result<> got = outcome(fstat(descriptor(file), &status) == 0, "examine", file); !got) {
    return got;
  }
  // XFS wants free room for a fallocate even where the file has its blocks already.
  const uint64_t taken = status.st_blocks * kStatBlockBytes;
  if (taken >= bytes) {
    return {};
  }
  // A fallocate that fails keeps what it has got, which would leave the host with no room at all.
  struct statvfs system {};
  if (fstatvfs(descriptor(file), &system) == 0 && system.f_blocks > 0) {
    const uint64_t room = system.f_bavail * system.f_frsize + taken;
    if (room < bytes) {
      return Error{ErrorCode::kInvalidArgument, "its filesystem has room for only " +
                                                    service::format_size(room) +
                                                    "; free some, or lower --disk-size"};
    }
  }
  const int status_of_call =
      fallocate(descriptor(file), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(bytes));
  return outcome(status_of_call == 0 || errno == EOPNOTSUPP, "take room for", file);
}

Result<> DiskFiles::resize(DiskFile file, uint64_t bytes) const {
  return outcome(ftruncate(descriptor(file), static_cast<off_t>(bytes)) == 0, "resize", file);
}

Result<uint64_t> DiskFiles::size(DiskFile file) const {
  struct stat status {};
  if (const Result<> got = outcome(fstat(descriptor(file), &status) == 0, "examine", file); !got) {
    return got.error();
  }
  return static_cast<uint64_t>(status.st_size);
}

Result<> DiskFiles::read(DiskFile file, uint64_t offset, MutableByteSpan into) const {
  while (!into.empty()) {
    const ssize_t got = TEMP_FAILURE_RETRY(
        pread(descriptor(file), into.data(), into.size(), static_cast<off_t>(offset)));
    if (got <= 0) {
      std::ranges::fill(into, std::byte{0});
      return outcome(got == 0, "read", file);
    }
    into = into.subspan(got);
    offset += got;
  }
  return {};
}

Result<> DiskFiles::write(DiskFile file, uint64_t offset, ByteSpan from) const {
  while (!from.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(
        pwrite(descriptor(file), from.data(), from.size(), static_cast<off_t>(offset)));
    if (written <= 0) {
      return outcome(false, "write", file);
    }
    from = from.subspan(written);
    offset += written;
  }
  return {};
}

Result<> DiskFiles::sync(DiskFile file) const {
  return outcome(fdatasync(descriptor(file)) == 0, "sync", file);
}

}  // namespace poolkv::owner
