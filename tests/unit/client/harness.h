#pragma once

#include <poolkv/client.h>
#include <sys/types.h>

#include <filesystem>
#include <functional>

#include "base/bytes.h"
#include "base/clock.h"

namespace poolkv::test {

inline constexpr Duration kPatience = 30s;

// Polls until `condition` holds, or gives up after kPatience.
bool eventually(const std::function<bool()>& condition);

// Bytes that follow from `seed`.
Bytes pattern(size_t size, uint64_t seed);
bool holds(const Result<std::optional<View>>& got, ByteSpan expected);

template <class T>
std::optional<ErrorCode> code_of(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

// Keys "`prefix`0", "`prefix`1"... and a value of `size` bytes for each.
struct Chain {
  Chain(const std::string& prefix, size_t length, size_t size);
  Chain(const Chain&) = delete;

  std::vector<std::string> names;
  std::vector<Bytes> values;
  std::vector<Key> keys;
  std::vector<ByteSpan> blocks;
};

class TemporaryFolder {
 public:
  TemporaryFolder();
  ~TemporaryFolder();

  std::string operator/(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

// A fork that runs `body` and exits with its result. It is killed with this object.
class Process {
 public:
  explicit Process(const std::function<int()>& body);
  Process(const Process&) = delete;
  ~Process();

  pid_t pid() const { return pid_; }
  void signal(int number) const;
  int wait();  // Its exit code, or 128 plus the signal that ended it.

 private:
  pid_t pid_;
};

}  // namespace poolkv::test
