#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>

#include "owner/disk/disk_files.h"

namespace poolkv::owner {

inline constexpr protocol::FleetId kFleet{7};

class ScratchDisk : public testing::Test {
 protected:
  ScratchDisk() {
    std::string name = testing::TempDir() + "poolkv-disk-XXXXXX";
    root_ = mkdtemp(name.data());
    options_ = {root_ / "disk", "owner-1", 16 * kMiB};
  }
  ~ScratchDisk() override { std::filesystem::remove_all(root_); }

  std::filesystem::path path_of(const char* file) const { return options_.folder / file; }

  void overwrite(const char* file, uint64_t offset, ByteSpan bytes) const {
    std::fstream stream(path_of(file), std::ios::in | std::ios::out | std::ios::binary);
    stream.seekp(static_cast<std::streamoff>(offset)) << as_text(bytes);
  }

  std::filesystem::path root_;
  DiskOptions options_;
};

}  // namespace poolkv::owner
