#include "owner/ipc/unix_listener.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

#include "base/private_path.h"
#include "pool/handover.h"

namespace poolkv::owner {
namespace {

// Closing a file that a worker has sent can block, so take none, where the kernel can see to that.
void refuse_files(const Fd& socket) {
  constexpr int kPassRights = 83;  // SO_PASSRIGHTS, from Linux 6.16.
  const int off = 0;
  setsockopt(socket.get(), SOL_SOCKET, kPassRights, &off, sizeof off);
}

Result<> remove_stale_socket(const std::string& path, const pool::SocketAddress& address) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) {
    return {};
  }
  if (!S_ISSOCK(status.st_mode)) {
    return Error{ErrorCode::kInvalidArgument,
                 path + " exists and is not a socket; remove it, or give another --socket"};
  }
  if (address.connect(pool::make_socket()) || errno != ECONNREFUSED) {
    return Error{ErrorCode::kSystem, "the socket " + path +
                                         " is in use; stop the owner that listens there, or give "
                                         "another --socket"};
  }
  unlink(path.c_str());
  return {};
}

// Workers trust whoever listens at the path, and go back to it by themselves. So whoever could take
// it while the owner is down would read what they put, and choose what they get.
Result<> check_folder_of(const std::string& path) {
  const Result<> checked = check_private(std::filesystem::path(path).parent_path() / ".");
  if (!checked) {
    return Error{checked.error().code,
                 "cannot create the socket " + path + ": " + checked.error().message +
                     "; give --socket a folder that only root and the owner's user can change"};
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<UnixListener>> UnixListener::open(const std::string& path,
                                                         std::optional<gid_t> group) {
  const Result<pool::SocketAddress> address = pool::SocketAddress::of(path);
  if (!address) {
    return address.error();
  }
  if (Result<> checked = check_folder_of(path); !checked) {
    return checked.error();
  }
  if (Result<> removed = remove_stale_socket(path, *address); !removed) {
    return removed.error();
  }
  Fd socket = pool::make_socket();
  refuse_files(socket);
  if (!address->bind(socket)) {
    return errno_error("cannot create the socket " + path + " (--socket needs a writable folder)");
  }
  std::unique_ptr<UnixListener> door(new UnixListener(path, std::move(socket)));
  if (group && chown(path.c_str(), -1, *group) != 0) {
    return errno_error("cannot give the socket " + path + " to the group " +
                       std::to_string(*group));
  }
  // Nobody can connect before `listen`, so the umask's permissions are never in force.
  if (chmod(path.c_str(), group ? 0660 : 0600) != 0 ||
      listen(door->socket().get(), SOMAXCONN) != 0) {
    return errno_error("cannot listen on the socket " + path);
  }
  return door;
}

UnixListener::~UnixListener() {
  unlink(path_.c_str());
}

}  // namespace poolkv::owner
