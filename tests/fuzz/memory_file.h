#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <string>

#include "base/bytes.h"
#include "base/check.h"
#include "base/system.h"

namespace poolkv::fuzz {

// For the parsers that take a path.
class MemoryFile {
 public:
  explicit MemoryFile(ByteSpan bytes) : file_(memfd_create("fuzz", MFD_CLOEXEC)) {
    POOLKV_CHECK(write(file_.get(), bytes.data(), bytes.size()) == std::ssize(bytes));
  }

  std::string path() const { return "/proc/self/fd/" + std::to_string(file_.get()); }

 private:
  Fd file_;
};

}  // namespace poolkv::fuzz
