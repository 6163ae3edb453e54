#include "consensus/storage/record_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstdio>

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

// The error may pass, and may have struck other masters too. So it must not be taken for damage,
// or for the end of the records. Files are read only at the start, so nothing is cut short.
[[noreturn]] void give_up_reading(const std::string& complaint) {
  std::fprintf(stderr,
               "poolkv-master: %s. Start this master again once its device works, or on an empty "
               "disk if it never will\n",
               complaint.c_str());
  _exit(1);
}

std::error_code last_error() {
  return {errno, std::generic_category()};
}

}  // namespace

void append_record(uint64_t place, ByteSpan payload, Bytes& out) {
  encode(RecordHeader{static_cast<uint32_t>(payload.size()), checksum_of(place, payload)}, out);
  out.insert(out.end(), payload.begin(), payload.end());
}

RecordReader::RecordReader(const FolderEntry& entry)
    : path_(entry.path()), file_(entry.open(O_RDONLY)) {
  const off_t size = file_ ? lseek(file_.get(), 0, SEEK_END) : -1;
  if (size >= 0) {
    file_size_ = static_cast<uint64_t>(size);
  } else if (errno != ENOENT) {
    error_ = last_error();
  }
}

std::optional<ByteSpan> RecordReader::next(uint64_t place) {
  const std::optional<ByteSpan> record = next_if_readable(place);
  give_up_if_unreadable();
  return record;
}

void RecordReader::give_up_if_unreadable() const {
  if (error_) {
    give_up_reading("cannot read " + path_.string() + ": " + error_.message());
  }
}

std::optional<ByteSpan> RecordReader::next_if_readable(uint64_t place) {
  RecordHeader header;
  if (!file_ || error_ || !read(&header, sizeof header) || header.size > file_size_ - offset_) {
    return std::nullopt;
  }
  payload_.resize(header.size);
  if (!read(payload_.data(), header.size) || checksum_of(place, payload_) != header.checksum) {
    return std::nullopt;
  }
  end_of_records_ = offset_;
  return payload_;
}

std::optional<uint64_t> RecordReader::end_of_records() const {
  return error_ ? std::nullopt : std::optional(end_of_records_);
}

bool RecordReader::read(void* into, size_t size) {
  // A read that meets an error on its way gives what it has, and only the next one tells of it.
  for (std::span rest(static_cast<std::byte*>(into), size); !rest.empty();) {
    const ssize_t got = pread(file_.get(), rest.data(), rest.size(), static_cast<off_t>(offset_));
    if (got <= 0) {
      error_ = got < 0 ? last_error() : std::error_code();
      return false;
    }
    offset_ += static_cast<uint64_t>(got);
    rest = rest.subspan(static_cast<size_t>(got));
  }
  return true;
}

Result<Fd> open_for_writing(const FolderEntry& entry) {
  Fd file = entry.open(O_WRONLY | O_CREAT);
  if (!file) {
    return errno_error("cannot write " + entry.path().string());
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

Result<> replace_file(const FolderEntry& entry, ByteSpan payload) {
  Bytes record;
  append_record(0, payload, record);
  const FolderEntry draft = entry.with_suffix("-new");
  draft.remove();  // A write to it may have failed.
  const Result<Fd> file = open_for_writing(draft);
  if (!file) {
    return file.error();
  }
  Result<> result = write_at(*file, 0, record);
  if (!result || !(result = sync(*file))) {
    return result;
  }
  return draft.rename_durably_to(entry);
}

std::vector<uint64_t> list_numbered(const Folder& folder, std::string_view prefix) {
  const Result<std::vector<std::string>> names = folder.list();
  if (!names) {
    give_up_reading(names.error().message);
  }
  std::vector<uint64_t> numbers;
  for (const std::string& name : *names) {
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
