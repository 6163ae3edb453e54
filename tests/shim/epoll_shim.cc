// Preloaded into a daemon: while the file $POOLKV_EPOLL_FULL exists, epoll takes no descriptor, as
// if a neighbour had used up the user's watches. That limit is the whole machine's to set.
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

extern "C" int epoll_ctl(int epfd, int op, int fd, epoll_event* event) noexcept {
  static const char* const kMark = std::getenv("POOLKV_EPOLL_FULL");
  if (op == EPOLL_CTL_ADD && kMark != nullptr && access(kMark, F_OK) == 0) {
    errno = ENOSPC;
    return -1;
  }
  return static_cast<int>(syscall(SYS_epoll_ctl, epfd, op, fd, event));
}
