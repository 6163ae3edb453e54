#include "consensus/storage/record_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/checksum.h"
#include "base/codec.h"

namespace poolkv::consensus {
namespace {

struct RecordHeader {
  uint32_t size = 0;
  uint32_t checksum = 0;
};

// Never zero for an empty payload, so that the zeros of a prewritten file are no record.
uint32_t checksum_of(uint64_t place, ByteSpan payload) {
  const std::array<uint64_t, 2> context{place, payload.size()};
  return crc32c(payload, crc32c(std::as_bytes(std::span(context)))) | uint32_t{payload.empty()};
}

// After a failed write-back, Linux keeps the pages that the device lacks, and takes them for clean.
void drop_cached_pages(const Fd& file) {
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace

void append_record(uint64_t place, ByteSpan payload, Bytes& out) {
  encode(RecordHeader{static_cast<uint32_t>(payload.size()), checksum_of(place, payload)}, out);
  out.insert(out.end(), payload.begin(), payload.end());
}

RecordReader::RecordReader(const Path& path) : file_(open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (file_) {
    file_size_ = static_cast<uint64_t>(std::max<off_t>(lseek(file_.get(), 0, SEEK_END), 0));
  }
}

std::optional<ByteSpan> RecordReader::next(uint64_t place) {
  RecordHeader header;
  if (!read(&header, sizeof header) || header.size > file_size_ - offset_) {
    return std::nullopt;
  }
  payload_.resize(header.size);
  if (!read(payload_.data(), header.size) || checksum_of(place, payload_) != header.checksum) {
    return std::nullopt;
  }
  return payload_;
}

bool RecordReader::read(void* into, size_t size) {
  const auto offset = static_cast<off_t>(std::exchange(offset_, offset_ + size));
  return pread(file_.get(), into, size, offset) == static_cast<ssize_t>(size);
}

Result<Fd> open_for_writing(const Path& path) {
  Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file) {
    return errno_error("cannot write " + path.string());
  }
  return file;
}

Result<> write_at(const Fd& file, uint64_t offset, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t size = pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (size <= 0) {
      return errno_error("cannot write to the data folder");
    }
    offset += static_cast<uint64_t>(size);
    bytes = bytes.subspan(static_cast<size_t>(size));
  }
  return {};
}

Result<> sync(const Fd& file) {
  if (fdatasync(file.get()) != 0) {
    const Error error = errno_error("cannot sync a file in the data folder");
    drop_cached_pages(file);
    return error;
  }
  return {};
}

Result<> write_back(const Fd& file, uint64_t offset, uint64_t size) {
  if (sync_file_range(file.get(), static_cast<off_t>(offset), static_cast<off_t>(size),
                      SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) != 0 &&
      errno != ENOSYS) {
    return errno_error("cannot write to the data folder");
  }
  return {};
}

Result<> settle(const Fd& file) {
  // The first sync may tell of a write that failed long ago, and then flushes nothing.
  Result<> synced = sync(file);
  if (synced || (synced = sync(file))) {
    drop_cached_pages(file);
  }
  return synced;
}

Result<> sync_folder(const Path& path) {
  const Fd folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || fsync(folder.get()) != 0) {
    return errno_error("cannot sync the folder " + path.string());
  }
  return {};
}

Result<> rename_durably(const Path& from, const Path& to) {
  if (rename(from.c_str(), to.c_str()) != 0) {
    return errno_error("cannot make " + to.string());
  }
  return sync_folder(to.parent_path());
}

Result<> replace_file(const Path& path, ByteSpan payload) {
  Bytes record;
  append_record(0, payload, record);
  const Path draft = path.string() + "-new";
  unlink(draft.c_str());  // A write to it may have failed.
  const Result<Fd> file = open_for_writing(draft);
  if (!file) {
    return file.error();
  }
  Result<> result = write_at(*file, 0, record);
  if (!result || !(result = sync(*file))) {
    return result;
  }
  return rename_durably(draft, path);
}

std::vector<uint64_t> list_numbered(const Path& folder, std::string_view prefix) {
  std::vector<uint64_t> numbers;
  std::error_code unreadable;
  for (const auto& file : std::filesystem::directory_iterator(folder, unreadable)) {
    const std::string name = file.path().filename();
    uint64_t number = 0;
    if (name.starts_with(prefix) &&
        std::from_chars(&name[prefix.size()], name.data() + name.size(), number).ec ==
            std::errc{} &&
        name.substr(prefix.size()) == std::to_string(number)) {
      numbers.push_back(number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

}  // namespace poolkv::consensus
