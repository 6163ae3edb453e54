#include "owner/disk/disk_files.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "base/sabotage.h"
#include "base/scramble.h"
#include "service/units.h"

namespace poolkv::owner {
namespace {

constexpr uint64_t kStatBlockBytes = 512;
constexpr uint32_t kExtentsAtOnce = 1024;

struct FileHole {
  uint64_t offset = 0;
  uint64_t size = 0;
};

Result<> outcome(bool succeeded, const char* verb, DiskFile file) {
  return succeeded ? Result<>() : errno_error(std::string("cannot ") + verb + " " + name_of(file));
}

Result<Fd> open_folder(std::filesystem::path path) {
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
  return folder;
}

// A new name is durable once its folder has been synced, and any folder above may be new too.
Result<> sync_names(const Fd& folder) {
  struct stat below {};
  struct stat here {};
  for (Fd next = folder.duplicate(); next && fstat(next.get(), &here) == 0; below = here) {
    if (below.st_ino != 0 && (here.st_dev != below.st_dev || here.st_ino == below.st_ino)) {
      break;
    }
    if (fsync(next.get()) != 0) {
      return errno_error("cannot sync the folder");
    }
    next = Fd(openat(next.get(), "..", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  }
  return {};
}

// Release 0.2 locks only the folder, as anybody can who may read it. So that lock counts only if
// the index may be open elsewhere. The kernel gives a lease on no such file.
Result<bool> try_to_lock(const Fd& folder, const Fd& index) {
  if (flock(index.get(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK ? Result<bool>(false) : errno_error("cannot lock poolkv.index");
  }
  return flock(folder.get(), LOCK_EX | LOCK_NB) == 0 ||
         (fcntl(index.get(), F_SETLEASE, F_WRLCK) == 0 &&
          fcntl(index.get(), F_SETLEASE, F_UNLCK) == 0);
}

// Among the file's first bytes. Empty if the filesystem cannot tell.
std::optional<std::vector<FileHole>> find_holes(int file, uint64_t bytes) {
  std::vector<uint64_t> words((sizeof(fiemap) + kExtentsAtOnce * sizeof(fiemap_extent)) /
                              sizeof(uint64_t));
  auto* map = reinterpret_cast<fiemap*>(words.data());
  std::vector<FileHole> holes;
  for (uint64_t next = 0; next < bytes;) {
    map->fm_start = next;
    map->fm_length = bytes - next;
    map->fm_extent_count = kExtentsAtOnce;
    if (ioctl(file, FS_IOC_FIEMAP, map) != 0) {
      return std::nullopt;
    }
    const uint64_t first = next;
    for (const fiemap_extent& extent : std::span(&map->fm_extents[0], map->fm_mapped_extents)) {
      if (extent.fe_logical > next && next < bytes) {
        holes.push_back({next, std::min<uint64_t>(extent.fe_logical, bytes) - next});
      }
      next = std::max<uint64_t>(next, extent.fe_logical + extent.fe_length);
    }
    if (next == first) {
      holes.push_back({next, bytes - next});
      break;
    }
  }
  return holes;
}

// On btrfs a page that is overwritten would take new room, and could keep its old. Only an empty
// file takes the flag, and only a filesystem that needs it.
void forbid_copy_on_write(int file) {
  int flags = 0;
  if (ioctl(file, FS_IOC_GETFLAGS, &flags) == 0) {
    flags |= FS_NOCOW_FL;
    ioctl(file, FS_IOC_SETFLAGS, &flags);
  }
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

Result<FolderId> DiskFiles::identify(const std::filesystem::path& folder) {
  const Result<Fd> opened = open_folder(folder);
  struct stat status {};
  if (!opened || fstat(opened->get(), &status) != 0) {
    return opened ? errno_error("cannot examine the folder") : opened.error();
  }
  return FolderId{scramble(status.st_dev) ^ status.st_ino};
}

Result<bool> DiskFiles::open(const std::filesystem::path& folder) {
  Result<Fd> opened = open_folder(folder);
  Result<Fd> index = opened ? open_private(*opened, name_of(DiskFile::kIndex)) : opened.error();
  Result<Fd> values = index ? open_private(*opened, name_of(DiskFile::kValues)) : index.error();
  Result<bool> is_locked = values ? try_to_lock(*opened, *index) : values.error();
  if (!is_locked || !*is_locked) {
    return is_locked;
  }
  path_ = folder;
  folder_ = *std::move(opened);
  files_ = {File{*std::move(index)}, File{*std::move(values)}};
  const Result<> synced = sync_names(folder_);
  return synced ? is_locked : synced.error();
}

Result<> DiskFiles::bypass_page_cache(DiskFile file) const {
  return outcome(fcntl(descriptor(file), F_SETFL, O_DIRECT) == 0, "use direct I/O for", file);
}

Result<> DiskFiles::reserve(DiskFile file, uint64_t bytes) const {
  struct stat status {};
  if (Result<> got = outcome(fstat(descriptor(file), &status) == 0, "examine", file); !got) {
    return got;
  }
  if (status.st_size == 0) {
    forbid_copy_on_write(descriptor(file));
  }
  // XFS wants free room for a fallocate even where the file has its blocks already.
  const std::optional<std::vector<FileHole>> known = find_holes(descriptor(file), bytes);
  const std::vector<FileHole> holes = known.value_or(std::vector{FileHole{0, bytes}});
  uint64_t missing = 0;
  for (const FileHole& hole : holes) {
    missing += hole.size;
  }
  missing -= known ? 0 : std::min<uint64_t>(bytes, status.st_blocks * kStatBlockBytes);
  if (missing == 0) {
    return {};
  }
  // A fallocate that fails keeps what it has got, which would leave the host with no room at all.
  struct statvfs system {};
  if (fstatvfs(descriptor(file), &system) == 0 && system.f_blocks > 0) {
    if (const uint64_t room = system.f_bavail * system.f_frsize; room < missing) {
      return Error{ErrorCode::kInvalidArgument, "its filesystem has room for only " +
                                                    service::format_size(bytes - missing + room) +
                                                    "; free some, or lower --disk-size"};
    }
  }
  for (const auto& [offset, size] : holes) {
    if (fallocate(descriptor(file), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                  static_cast<off_t>(size)) != 0) {
      return outcome(errno == EOPNOTSUPP, "take room for", file);
    }
  }
  return {};
}

Result<> DiskFiles::resize(DiskFile file, uint64_t bytes) {
  const bool is_done = ftruncate(descriptor(file), static_cast<off_t>(bytes)) == 0;
  if (is_done) {
    files_.at(raw(file)).least_size = bytes;
  }
  return outcome(is_done, "resize", file);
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

Result<> DiskFiles::sync(DiskFile file) {
  const Result<> synced = outcome(fdatasync(descriptor(file)) == 0, "sync", file);
  if (!synced) {  // The cache would still give what the drive has lost.
    posix_fadvise(descriptor(file), 0, 0, POSIX_FADV_DONTNEED);
  }
  return synced && enforced(Safeguard::kSyncOnlyInPlace) ? check_in_place() : synced;
}

// Both files, since the loss of either counts for more than the other's move.
Result<> DiskFiles::check_in_place() {
  Result<> in_place;
  for (const DiskFile file : {DiskFile::kIndex, DiskFile::kValues}) {
    struct stat own {};
    if (Result<> got = outcome(fstat(descriptor(file), &own) == 0, "examine", file); !got) {
      return got;
    }
    File& known = files_.at(raw(file));
    const auto size = static_cast<uint64_t>(own.st_size);
    known.was_cut_short |= size < std::exchange(known.least_size, size);
    if (known.was_cut_short || own.st_nlink == 0) {
      return Error{kFilesDestroyed,
                   std::string(name_of(file)) +
                       " has been deleted or cut short, so the next start would not find its "
                       "values; drain this owner and restart it"};
    }
    struct stat named {};
    if (lstat((path_ / name_of(file)).c_str(), &named) != 0 || named.st_dev != own.st_dev ||
        named.st_ino != own.st_ino) {
      in_place =
          Error{ErrorCode::kInvalidArgument,
                std::string(name_of(file)) +
                    " has been moved or hidden by a mount, so the next start would not find "
                    "its values; put it back, or restart this owner to use what is there now"};
    }
  }
  return in_place;
}

}  // namespace poolkv::owner
