#pragma once

#include <poolkv/result.h>

#include <cstdint>
#include <string_view>
#include <utility>

namespace poolkv {

// Owns a file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd&& other) noexcept;
  ~Fd();

  int get() const { return fd_; }
  Fd duplicate() const;  // Empty if that fails.
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// "`what`: " and the text of errno.
Error errno_error(std::string_view what);

// Call before any file is opened, which would take the number of a standard stream that is closed,
// and get all that is printed. Such a stream still fails when it is used.
void reserve_standard_streams();

// Raises this process's limit on open files as far as it is allowed to.
void allow_many_descriptors();

// The number of cores that this process may run on.
unsigned usable_cores();

// From the kernel: fit for secrets and nonces.
uint64_t entropy();

}  // namespace poolkv
