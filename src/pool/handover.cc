#include "pool/handover.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>
#include <filesystem>

namespace poolkv::pool {
namespace {

// A message of one piece, with room for one file.
struct Envelope {
  Envelope(ByteSpan bytes, bool with_file) : piece{const_cast<std::byte*>(bytes.data()), bytes.size()} {
    header.msg_iov = &piece;
    header.msg_iovlen = 1;
    if (with_file) {
      header.msg_control = control.data();
      header.msg_controllen = control.size();
    }
  }

  iovec piece;
  msghdr header{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
};

}  // namespace

Fd make_socket() {
  return Fd(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

Result<SocketAddress> SocketAddress::of(const std::string& path) {
  SocketAddress result;
  std::string name = path;
  if (name.size() >= sizeof address_.sun_path) {
    const std::filesystem::path parts(path);
    result.folder_ = Fd(open(parts.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!result.folder_) {
      return errno_error("cannot open the folder of the socket " + path);
    }
    name = "/proc/self/fd/" + std::to_string(result.folder_.get()) / parts.filename();
  }
  if (name.empty() || name.size() >= sizeof address_.sun_path) {
    return Error{ErrorCode::kInvalidArgument, "a socket's file name must have 1 to 80 bytes"};
  }
  result.address_.sun_family = AF_UNIX;
  name.copy(result.address_.sun_path, name.size());
  return result;
}

bool SocketAddress::bind(const Fd& socket) const {
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address_), sizeof address_) == 0;
}

bool SocketAddress::connect(const Fd& socket) const {
  return ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address_), sizeof address_) == 0;
}

bool send_message(const Fd& socket, ByteSpan message, const Fd& file) {
  Envelope envelope(message, static_cast<bool>(file));
  if (cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header)) {
    const int number = file.get();
    rights->cmsg_len = CMSG_LEN(sizeof number);
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), &number, sizeof number);
  }
  return sendmsg(socket.get(), &envelope.header, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

std::optional<ByteSpan> receive_message(const Fd& socket, MutableByteSpan buffer, Fd* file) {
  Envelope envelope(buffer, file != nullptr);
  const ssize_t size = recvmsg(socket.get(), &envelope.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0) {
    return std::nullopt;
  }
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header)) {
    int number = -1;
    std::memcpy(&number, CMSG_DATA(rights), sizeof number);
    *file = Fd(number);
  }
  if (size == 0 || (envelope.header.msg_flags & MSG_TRUNC) != 0) {
    errno = size == 0 ? EPIPE : EMSGSIZE;
    return std::nullopt;
  }
  return buffer.first(size);
}

}  // namespace poolkv::pool
