#include "pool/handover.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>

#include "base/check.h"

namespace poolkv::pool {
namespace {

constexpr size_t kFilesInAMessage = 128;

// A message that carries files.
struct Envelope {
  iovec piece;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kFilesInAMessage * sizeof(int))> control{};
  msghdr header{.msg_iov = &piece,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};

  // As recvmsg.
  ssize_t receive(const Fd& socket, std::vector<Fd>& files) {
    const ssize_t size =
        recvmsg(socket.get(), &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC | MSG_TRUNC);
    if (const cmsghdr* rights = size >= 0 ? CMSG_FIRSTHDR(&header) : nullptr) {
      const auto* numbers = reinterpret_cast<const int*>(CMSG_DATA(rights));
      for (const int number : std::span(numbers, (rights->cmsg_len - CMSG_LEN(0)) / sizeof(int))) {
        files.emplace_back(number);
      }
    }
    return size;
  }
};

std::optional<ByteSpan> whole_message(ssize_t size, MutableByteSpan buffer) {
  if (size > 0 && static_cast<size_t>(size) <= buffer.size()) {
    return buffer.first(size);
  }
  if (size >= 0) {
    errno = size == 0 ? EPIPE : EMSGSIZE;
  }
  return std::nullopt;
}

}  // namespace

Duration clock_offset() {
  std::ifstream offsets("/proc/self/timens_offsets");
  std::string clock;
  for (int64_t seconds = 0, nanoseconds = 0; offsets >> clock >> seconds >> nanoseconds;) {
    if (clock == "boottime") {
      return seconds * 1s + nanoseconds * 1ns;
    }
  }
  return {};
}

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
    name =
        "/proc/self/fd/" + std::to_string(result.folder_.get()) + "/" + parts.filename().string();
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
  return ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address_), sizeof address_) ==
         0;
}

bool send_message(const Fd& socket, ByteSpan message) {
  return send(socket.get(), message.data(), message.size(), MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

std::optional<ByteSpan> receive_message(const Fd& socket, MutableByteSpan buffer) {
  return whole_message(recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT | MSG_TRUNC),
                       buffer);
}

std::optional<ByteSpan> receive_message_without_files(const Fd& socket, MutableByteSpan buffer) {
  msghdr header{};
  if (recvmsg(socket.get(), &header, MSG_DONTWAIT | MSG_PEEK) < 0) {
    return std::nullopt;
  }
  if ((header.msg_flags & MSG_CTRUNC) != 0) {
    errno = EPROTO;
    return std::nullopt;
  }
  return receive_message(socket, buffer);
}

bool send_message(const Fd& socket, ByteSpan message, std::span<const int> files) {
  POOLKV_CHECK(files.size() <= kFilesInAMessage);
  Envelope envelope{{const_cast<std::byte*>(message.data()), message.size()}};
  envelope.header.msg_controllen = CMSG_SPACE(files.size_bytes());
  cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header);
  rights->cmsg_len = CMSG_LEN(files.size_bytes());
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::ranges::copy(files, reinterpret_cast<int*>(CMSG_DATA(rights)));
  return sendmsg(socket.get(), &envelope.header, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

std::optional<ByteSpan> receive_message(const Fd& socket, MutableByteSpan buffer,
                                        std::vector<Fd>& files) {
  Envelope envelope{{buffer.data(), buffer.size()}};
  return whole_message(envelope.receive(socket, files), buffer);
}

// Each message has one byte, since an empty one means that the socket closed.
bool send_files(const Fd& socket, std::span<const Fd* const> files) {
  while (!files.empty()) {
    std::vector<int> numbers((files.size() - 1) % kFilesInAMessage + 1);
    std::ranges::transform(files.first(numbers.size()), numbers.begin(), &Fd::get);
    if (!send_message(socket, Bytes(1), numbers)) {
      return false;
    }
    files = files.subspan(numbers.size());
  }
  return true;
}

bool receive_files(const Fd& socket, std::vector<Fd>& files) {
  char byte = 0;
  Envelope envelope{{&byte, 1}};
  const size_t before = files.size();
  if (envelope.receive(socket, files) < 0) {
    return false;
  }
  const bool some_were_dropped = (envelope.header.msg_flags & MSG_CTRUNC) != 0;
  if (files.size() == before || some_were_dropped) {
    errno = some_were_dropped ? EMFILE : EPIPE;
    return false;
  }
  return true;
}

}  // namespace poolkv::pool
