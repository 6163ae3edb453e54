#include "base/system.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/check.h"

namespace poolkv {

Fd& Fd::operator=(Fd&& other) noexcept {
  const Fd old(std::exchange(fd_, std::exchange(other.fd_, -1)));
  return *this;
}

Fd::~Fd() {
  if (fd_ >= 0) {
    close(fd_);
  }
}

Fd Fd::duplicate() const {
  return Fd(fcntl(fd_, F_DUPFD_CLOEXEC, 0));
}

Error errno_error(std::string_view what) {
  const std::string reason = std::generic_category().message(errno);
  return {ErrorCode::kSystem, std::string(what) + ": " + reason};
}

void reserve_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0) {
      open("/", O_PATH);  // It takes the lowest free number.
    }
  }
}

void allow_many_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Each time that the kernel doubles the table of a process with threads, whichever of them opens
  // a file waits for tens of milliseconds. So it is grown once, now.
  constexpr rlim_t kMostExpected = 65536;
  const Fd any(open("/", O_PATH | O_CLOEXEC));
  const Fd last(fcntl(any.get(), F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kMostExpected) - 1));
}

unsigned usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::max(1, CPU_COUNT(&cores));
}

uint64_t entropy() {
  uint64_t value = 0;
  POOLKV_CHECK(getentropy(&value, sizeof value) == 0);
  return value;
}

}  // namespace poolkv
