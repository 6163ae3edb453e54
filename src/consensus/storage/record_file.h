// The files of a master are rows of records: a size, a CRC32C and the bytes. The checksum also
// covers a `place` that is not written down, so a record is believed only where it was meant to be.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "consensus/storage/folder.h"

namespace poolkv::consensus {

void append_record(uint64_t place, ByteSpan payload, Bytes& out);

// An error of the device ends the process, here and in `list_numbered`.
class RecordReader {
 public:
  // A file that is missing has no records.
  explicit RecordReader(const FolderEntry& entry);

  // Valid until the next call. Empty at the end, or if the record is torn or damaged.
  std::optional<ByteSpan> next(uint64_t place);

  // The two halves of `next`, for a caller that knows only later whether the rest was needed.
  std::optional<ByteSpan> next_if_readable(uint64_t place);
  void give_up_if_unreadable() const;

  // Where the records that it has given end in the file. Empty if a read has failed.
  std::optional<uint64_t> end_of_records() const;

 private:
  bool read(void* into, size_t size);

  Path path_;
  Fd file_;
  std::error_code error_;
  uint64_t offset_ = 0;
  uint64_t end_of_records_ = 0;
  uint64_t file_size_ = 0;
  Bytes payload_;
};

Result<Fd> open_for_writing(const FolderEntry& entry);
Result<> write_at(const Fd& file, uint64_t offset, ByteSpan bytes);
// After a failure, all that was written since the last sync must be written again.
Result<> sync(const Fd& file);
// Sends the bytes to the device now. Linux tells of a failure only once, so no sync will repeat it.
Result<> write_back(const Fd& file, uint64_t offset, uint64_t size);
// For a file that an earlier run wrote. Afterwards, whatever is read from it is on the device.
Result<> settle(const Fd& file);

// Makes `payload` the only record of the file, at place 0: durably, and wholly or not at all.
Result<> replace_file(const FolderEntry& entry, ByteSpan payload);

// The numbers of the files that are named `prefix` and a number, in order.
std::vector<uint64_t> list_numbered(const Folder& folder, std::string_view prefix);

}  // namespace poolkv::consensus
