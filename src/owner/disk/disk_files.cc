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

// A run that has just been killed or fenced may take a moment to let go.
constexpr Duration kLockTimeout = 3s;
constexpr Duration kLockRetryInterval = 20ms;
constexpr size_t kRowsReadAtOnce = 8192;
constexpr uint64_t kStatBlockBytes = 512;

Error refusal(std::string message) {
  return {ErrorCode::kInvalidArgument, std::move(message)};
}

// `call` is pread or pwrite.
template <class Span>
Result<> move_all(auto call, const Fd& file, uint64_t offset, Span bytes, const char* what) {
  while (!bytes.empty()) {
    const ssize_t moved = call(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (moved > 0) {
      bytes = bytes.subspan(moved);
      offset += moved;
    } else if (moved == 0) {
      return Error{ErrorCode::kSystem, std::string(what) + ": the file has been cut short"};
    } else if (errno != EINTR) {
      return errno_error(what);
    }
  }
  return {};
}

// All zeros if it cannot be had.
struct stat status_of(const Fd& file) {
  struct stat status {};
  fstat(file.get(), &status);
  return status;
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
      return refusal("another process is using it; give each owner a --disk of its own");
    }
  }
  return folder;
}

// Whoever else may write in the folder must not be able to send prompts to a file that they can
// read, or to have another file overwritten.
Result<Fd> open_private(const Fd& folder, const std::string& name) {
  constexpr mode_t kPrivate = S_IRUSR | S_IWUSR;
  Fd file(openat(folder.get(), name.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, kPrivate));
  if (!file && errno != ELOOP) {
    return errno_error("cannot open " + name);
  }
  const struct stat status = status_of(file);
  if (!S_ISREG(status.st_mode) || status.st_nlink != 1 || status.st_uid != geteuid()) {
    return refusal(name + " is a link, a special file or another user's; remove it");
  }
  if ((status.st_mode & ALLPERMS) != kPrivate && fchmod(file.get(), kPrivate) != 0) {
    return errno_error("cannot make " + name + " private");
  }
  return file;
}

// Why nothing on the disk is of any use, if that is so.
std::optional<std::string> why_useless(const std::optional<IndexHeader>& found,
                                       const IndexHeader& wanted) {
  if (!found) {
    return "its index is damaged";
  }
  if (found->format != wanted.format) {
    return "it has format " + std::to_string(found->format) + ", and this program has format " +
           std::to_string(wanted.format);
  }
  if (found->fleet != wanted.fleet) {
    return "it was written in another fleet";
  }
  return std::nullopt;
}

}  // namespace

Result<DiskFiles> DiskFiles::open(const DiskOptions& options, protocol::FleetId fleet) {
  DiskFiles files;
  files.pages_ = options.bytes / kDiskPageBytes;
  const IndexHeader header{.owner = options.owner, .fleet = fleet, .disk_bytes = options.bytes};
  Result<Fd> folder = lock_folder(options.folder);
  Result<Fd> index = folder ? open_private(*folder, kIndexFile) : folder.error();
  Result<Fd> values = index ? open_private(*folder, kValuesFile) : index.error();
  if (!values) {
    return values.error();
  }
  files.lock_ = std::move(*folder);
  files.index_ = std::move(*index);
  files.values_ = std::move(*values);
  Result<> ready = files.claim(header);
  ready = ready ? files.allocate() : ready;
  if (!ready) {
    return ready.error();
  }
  files.bypass_page_cache();
  return files;
}

Result<> DiskFiles::claim(const IndexHeader& wanted) {
  Bytes page(kIndexHeaderBytes);
  if (pread(index_.get(), page.data(), page.size(), 0) < 0) {
    return errno_error("cannot read the index");
  }
  const std::optional<IndexHeader> found = decode_header(page);
  if (found && found->owner != wanted.owner) {
    return refusal("it belongs to the owner '" + found->owner +
                   "'; give this one a --disk of its own, or empty the folder");
  }
  if (const auto reason = why_useless(found, wanted)) {
    if (status_of(values_).st_size > 0) {
      warnings_.push_back(*reason + ", so it starts empty");
    }
    if (ftruncate(values_.get(), 0) != 0 || ftruncate(index_.get(), 0) != 0) {
      return errno_error("cannot empty it");
    }
  } else if (found->disk_bytes == wanted.disk_bytes) {
    return {};
  } else {
    warnings_.push_back("its size was " + service::format_size(found->disk_bytes) +
                        "; the copies that lie within the new size are kept");
  }
  page = encode_header(wanted);
  return move_all(pwrite, index_, 0, ByteSpan(page), "cannot write the index");
}

// With all its room taken now, a filesystem that fills up later does not stop the writes.
Result<> DiskFiles::allocate() const {
  const uint64_t bytes = pages_ * kDiskPageBytes;
  // A fallocate that fails keeps what it has got, which would leave the host with no room at all.
  if (struct statvfs system{}; fstatvfs(values_.get(), &system) == 0 && system.f_blocks > 0) {
    const uint64_t room =
        system.f_bavail * system.f_frsize + status_of(values_).st_blocks * kStatBlockBytes;
    if (room < bytes) {
      return refusal("its filesystem has room for only " + service::format_size(room) +
                     "; free some, or lower --disk-size");
    }
  }
  const auto size = static_cast<off_t>(bytes);
  if (ftruncate(values_.get(), size) != 0 ||
      (fallocate(values_.get(), 0, 0, size) != 0 && errno != EOPNOTSUPP)) {
    return errno_error("cannot allocate " + service::format_size(bytes));
  }
  return {};
}

// Some filesystems refuse the flag, and others only the first read.
void DiskFiles::bypass_page_cache() {
  alignas(kDiskPageBytes) std::array<std::byte, kDiskPageBytes> page;
  if (fcntl(values_.get(), F_SETFL, O_DIRECT) != 0 ||
      (pread(values_.get(), page.data(), page.size(), 0) < 0 && errno == EINVAL)) {
    fcntl(values_.get(), F_SETFL, 0);
    warnings_.emplace_back("its filesystem has no direct I/O, so values go through the page cache");
  }
}

std::vector<IndexRow> DiskFiles::read_rows() const {
  const uint64_t file_bytes = std::max<uint64_t>(status_of(index_).st_size, kIndexHeaderBytes);
  // Free rows are used first, so there are no more of them than pages, whatever the file's size.
  const uint64_t count = std::min((file_bytes - kIndexHeaderBytes) / kIndexRowBytes, pages_);
  std::vector<IndexRow> rows;
  Bytes buffer;
  for (uint64_t first = 0; first < count; first += kRowsReadAtOnce) {
    buffer.resize(std::min(kRowsReadAtOnce, count - first) * kIndexRowBytes);
    if (!move_all(pread, index_, offset_of(static_cast<SlotId>(first)), std::span(buffer), "")) {
      continue;
    }
    auto number = static_cast<SlotId>(first);
    for (ByteSpan rest = buffer; !rest.empty(); rest = rest.subspan(kIndexRowBytes)) {
      if (auto row = decode_row(rest.first(kIndexRowBytes), number, pages_)) {
        rows.push_back(std::move(*row));
      }
      number = successor(number);
    }
  }
  std::ranges::sort(rows, std::greater(), &IndexRow::sequence);
  return rows;
}

Result<> DiskFiles::write_row(const IndexRow& row) const {
  const Bytes bytes = encode_row(row);
  return move_all(pwrite, index_, offset_of(row.entry.row), ByteSpan(bytes),
                  "cannot write the index");
}

Result<> DiskFiles::read_pages(uint32_t first, MutableByteSpan into) const {
  return move_all(pread, values_, first * kDiskPageBytes, into, "cannot read values");
}

Result<> DiskFiles::write_pages(uint32_t first, ByteSpan from) const {
  return move_all(pwrite, values_, first * kDiskPageBytes, from, "cannot write values");
}

Result<> DiskFiles::sync() const {
  if (fdatasync(values_.get()) != 0 || fdatasync(index_.get()) != 0) {
    return errno_error("cannot sync");
  }
  return {};
}

}  // namespace poolkv::owner
