#pragma once

#include <filesystem>

#include "base/system.h"
#include "owner/disk/index_format.h"

namespace poolkv::owner {

inline constexpr const char* kIndexFile = "poolkv.index";
inline constexpr const char* kValuesFile = "poolkv.values";

struct DiskOptions {
  std::filesystem::path folder;
  std::string owner;
  uint64_t bytes = 0;
};

// The two files of an owner's disk, for this process alone. Any call may wait for the disk.
class DiskFiles {
 public:
  // An error says why the owner must do without. Another owner's disk is left as it was.
  static Result<DiskFiles> open(const DiskOptions& options, protocol::FleetId fleet);

  // What the operator should know of how the files were found.
  const std::vector<std::string>& warnings() const { return warnings_; }

  // The rest is for any thread.
  // The rows that make sense, the most lately written first. What cannot be read is left out.
  std::vector<IndexRow> read_rows() const;
  Result<> write_row(const IndexRow& row) const;

  // Whole pages, in a buffer that is aligned to a page.
  Result<> read_pages(uint32_t first, MutableByteSpan into) const;
  Result<> write_pages(uint32_t first, ByteSpan from) const;

  Result<> sync() const;

 private:
  // Gives the index this header, and empties the disk if what is on it is of no use.
  Result<> claim(const IndexHeader& wanted);
  Result<> allocate() const;
  void bypass_page_cache();

  Fd lock_;  // The folder.
  Fd index_;
  Fd values_;
  uint64_t pages_ = 0;
  std::vector<std::string> warnings_;
};

}  // namespace poolkv::owner
