#include "bench/replay/stores/sockets_of.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>

#include "base/system.h"

namespace poolkv::bench {
namespace {

bool is_tcp(const Fd& fd) {
  int protocol = 0;
  socklen_t size = sizeof protocol;
  return getsockopt(fd.get(), SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 &&
         protocol == IPPROTO_TCP;
}

}  // namespace

Result<> for_each_tcp_socket(pid_t process, const std::function<Result<>(int socket)>& visit) {
  const Fd handle(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
  std::error_code gone;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process), gone), end;
       entry != end; entry.increment(gone)) {
    // Only sockets: closing a copy of some other file could have effects of its own.
    if (!entry->is_socket(gone)) {
      continue;
    }
    const int number = std::stoi(entry->path().filename());
    const Fd copy(static_cast<int>(syscall(SYS_pidfd_getfd, handle.get(), number, 0)));
    if (!copy && errno != EBADF && errno != ESRCH) {
      return errno_error("cannot reach a node's sockets; run as root, or without --dir");
    }
    if (Result<> visited = is_tcp(copy) ? visit(copy.get()) : Result<>(); !visited) {
      return visited;
    }
  }
  return {};
}

}  // namespace poolkv::bench
