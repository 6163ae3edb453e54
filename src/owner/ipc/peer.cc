#include "owner/ipc/peer.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <vector>

namespace poolkv::owner {
namespace {

constexpr int kPeerPidfd = 77;  // SO_PEERPIDFD, which is newer than Debian 12's headers.

bool is_member(const Fd& socket, const ucred& credentials, gid_t group) {
  std::vector<gid_t> groups(NGROUPS_MAX);
  socklen_t bytes = groups.size() * sizeof(gid_t);
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERGROUPS, groups.data(), &bytes) != 0) {
    bytes = 0;
  }
  groups.resize(bytes / sizeof(gid_t));
  return credentials.gid == group || std::ranges::count(groups, group) > 0;
}

Fd open_pidfd(const Fd& socket, pid_t pid) {
  int pidfd = -1;
  socklen_t bytes = sizeof pidfd;
  if (getsockopt(socket.get(), SOL_SOCKET, kPeerPidfd, &pidfd, &bytes) == 0) {
    return Fd(pidfd);
  }
  return Fd(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
}

}  // namespace

Result<LocalPeer> admit_peer(const Fd& socket, std::optional<gid_t> group) {
  ucred credentials{};
  socklen_t bytes = sizeof credentials;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &bytes) != 0) {
    return errno_error("the owner cannot tell who is connecting");
  }
  const bool admitted = credentials.uid == 0 || credentials.uid == geteuid() ||
                        (group && is_member(socket, credentials, *group));
  if (!admitted) {
    return Error{ErrorCode::kSystem,
                 "the user " + std::to_string(credentials.uid) +
                     " is not admitted; run as the owner's user, or join its --socket-group"};
  }
  Fd pidfd = open_pidfd(socket, credentials.pid);
  if (!pidfd) {
    return errno_error(
        "the owner cannot watch this process (before Linux 6.5, they must share a PID namespace)");
  }
  return LocalPeer{credentials.pid, std::move(pidfd)};
}

bool has_died(const LocalPeer& peer) {
  pollfd process{peer.pidfd.get(), POLLIN, 0};
  return poll(&process, 1, 0) == 1;
}

}  // namespace poolkv::owner
