#include "owner/ipc/unix_listener.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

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

// Workers trust whoever listens at the path, and go back to it by themselves. It is no error, since
// a volume that only one pod can see is often open to all.
void warn_if_others_can_take(const std::string& path) {
  const std::filesystem::path folder = std::filesystem::path(path).parent_path() / ".";
  struct stat status {};
  if (stat(folder.c_str(), &status) == 0 &&
      ((status.st_mode & S_IWOTH) != 0 || (status.st_uid != 0 && status.st_uid != geteuid()))) {
    spdlog::warn(
        "another user can write to the folder of {}, and so pass for this owner while it is down; "
        "give --socket a folder of the owner's own",
        path);
  }
}

}  // namespace

Result<std::unique_ptr<UnixListener>> UnixListener::open(const std::string& path,
                                                         std::optional<gid_t> group) {
  const Result<pool::SocketAddress> address = pool::SocketAddress::of(path);
  if (!address) {
    return address.error();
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
  warn_if_others_can_take(path);
  return door;
}

UnixListener::~UnixListener() {
  unlink(path_.c_str());
}

}  // namespace poolkv::owner
