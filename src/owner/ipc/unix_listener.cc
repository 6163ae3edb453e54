#include "owner/ipc/unix_listener.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <system_error>
#include <thread>

#include "base/private_path.h"
#include "pool/handover.h"

namespace poolkv::owner {
namespace {

constexpr size_t kMostClosing = 256;

// False if the kernel cannot.
bool refuse_files(const Fd& socket) {
  constexpr int kPassRights = 83;  // SO_PASSRIGHTS, from Linux 6.16.
  const int off = 0;
  return setsockopt(socket.get(), SOL_SOCKET, kPassRights, &off, sizeof off) == 0;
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
                                         " is in use; stop the program that listens there, or give "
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
                                                         std::optional<gid_t> group,
                                                         PeersFiles files) {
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
  const bool refuses_files = files == PeersFiles::kRefused && refuse_files(socket);
  if (!address->bind(socket)) {
    return errno_error("cannot create the socket " + path + " (--socket needs a writable folder)");
  }
  std::unique_ptr<UnixListener> door(new UnixListener(path, std::move(socket), refuses_files));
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

UnixListener::FileId UnixListener::file_at(const std::string& path) {
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 ? FileId({status.st_dev, status.st_ino}) : std::nullopt;
}

bool UnixListener::is_in_place() const {
  return socket_ && file_ && file_at(path_) == file_;
}

void UnixListener::stop() {
  if (is_in_place()) {
    unlink(path_.c_str());
  }
  close(std::move(socket_));  // Those who wait to be accepted can have sent files too.
}

std::optional<ByteSpan> UnixListener::receive(const Fd& socket, MutableByteSpan buffer) const {
  return refuses_files_ ? pool::receive_message(socket, buffer)
                        : pool::receive_message_without_files(socket, buffer);
}

void UnixListener::close(Fd socket) {
  if (refuses_files_ || !socket) {
    return;
  }
  shutdown(socket.get(), SHUT_RDWR);  // The worker need not wait for the thread.
  ++*closing_;
  auto* const to_close = new Fd(std::move(socket));
  try {
    std::thread([to_close, closing = closing_] {
      delete to_close;
      --*closing;
    }).detach();
  } catch (const std::system_error& error) {
    spdlog::warn("left a worker's socket open, for want of a thread: {}", error.what());
  }
}

bool UnixListener::is_backed_up() const {
  return *closing_ >= kMostClosing;
}

}  // namespace poolkv::owner
