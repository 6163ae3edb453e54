#include "transfer/tcp/channel.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/sendfile.h>

#include "net/io/socket.h"

namespace poolkv::transfer {
namespace {

using namespace std::string_view_literals;

// A request that stays unacknowledged this long ends its link, so that a healed network is found
// by a new connection and not by TCP's ever slower retries.
constexpr int kUnacknowledgedMilliseconds = 3000;
constexpr int kKeepAliveSeconds = 60;

template <class T>
void set_option(int socket, int level, int name, T value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

std::optional<size_t> moved_by(const Result<size_t>& result) {
  return result ? std::optional(*result) : std::nullopt;
}

// A peer that is set up wrongly dials again and again.
Channel::Handshake refuse(std::string_view why) {
  static std::atomic<Time> next_warning{};
  if (const Time now = Clock::now(); now >= next_warning.load()) {
    next_warning = now + 10s;
    spdlog::warn("no link for transfers: {}", why);
  }
  return Channel::Handshake::kFailed;
}

}  // namespace

Channel::Channel(Fd socket, net::Side side, const TcpOptions& options)
    : stream_(std::move(socket), side,
              options.credentials != nullptr ? *options.credentials : net::Credentials()),
      side_(side),
      authenticates_(options.credentials != nullptr && *options.credentials),
      encrypts_(authenticates_ && options.encrypt) {
  net::choose_congestion_control(stream_.fd(), options.congestion_control);
}

std::optional<Channel> Channel::dial(const std::string& address, const TcpOptions& options) {
  const auto resolved = net::resolve_address(address);
  auto socket = resolved ? net::start_connect(*resolved) : resolved.error();
  if (!socket) {
    refuse(socket.error().message);
    return std::nullopt;
  }
  set_option(socket->get(), IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedMilliseconds);
  return Channel(std::move(*socket), net::Side::kDialer, options);
}

Channel Channel::accept(Fd socket, const TcpOptions& options) {
  // Only the dialer closes an idle link, so one whose machine has gone must be found out.
  set_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveSeconds);
  // Closing drops what is unsent, and with it the kernel's hold on the pool's pages.
  set_option(socket.get(), SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  return {std::move(socket), net::Side::kListener, options};
}

Channel::Handshake Channel::handshake() {
  if (!authenticates_) {
    return Handshake::kDone;
  }
  const auto awaited = stream_.handshake();
  if (!awaited) {
    return refuse(awaited.error().message);
  }
  if (*awaited != 0) {
    return *awaited == EPOLLIN ? Handshake::kWantsInput : Handshake::kWantsRoom;
  }
  if (!stream_.peer_may_act_as(net::Role::kOwner)) {
    return refuse("the peer's certificate is not an owner's");
  }
  return agree_on_encryption();
}

// The source says it in one byte, which also tells the dialer that it has been admitted.
Channel::Handshake Channel::agree_on_encryption() {
  const bool is_dialer = side_ == net::Side::kDialer;
  std::array choice{std::byte{encrypts_}};
  const auto moved = is_dialer ? stream_.read(choice) : stream_.write(choice);
  if (!moved) {
    return refuse(moved.error().message);
  }
  if (*moved == 0) {
    return is_dialer ? Handshake::kWantsInput : Handshake::kWantsRoom;
  }
  if (choice[0] != std::byte{encrypts_}) {
    return refuse("only one side encrypts values; give every owner the same setting");
  }
  if (encrypts_) {
    stream_.keep_encryption();
  } else {
    stream_.drop_encryption();
  }
  return Handshake::kDone;
}

std::optional<size_t> Channel::read(MutableByteSpan first, MutableByteSpan then) {
  if (encrypts_) {
    return moved_by(stream_.read(first.empty() ? then : first));
  }
  std::array parts{iovec{first.data(), first.size()}, iovec{then.data(), then.size()}};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t moved = recvmsg(socket(), &message, 0);
  if (moved == 0) {
    was_hung_up_ = true;
    return std::nullopt;
  }
  return outcome(moved);
}

std::optional<size_t> Channel::write(ByteSpan bytes, bool more_follows) {
  if (encrypts_) {
    return moved_by(stream_.write(bytes));
  }
  const int flags = MSG_NOSIGNAL | (more_follows ? MSG_MORE : 0);
  return outcome(send(socket(), bytes.data(), bytes.size(), flags));
}

std::optional<size_t> Channel::write(const PoolRange& range) {
  if (!encrypts_) {
    auto offset = static_cast<off_t>(range.file_offset);
    const ssize_t moved = sendfile(socket(), range.memfd, &offset, range.bytes.size());
    if (moved >= 0 || errno != EINVAL) {  // As it is for a pool in reserved huge pages.
      return outcome(moved);
    }
  }
  return write(range.bytes, false);
}

std::optional<size_t> Channel::outcome(ssize_t moved) {
  if (moved >= 0 || errno == EAGAIN || errno == EINTR) {
    return std::max<ssize_t>(moved, 0);
  }
  was_hung_up_ = errno == ECONNRESET || errno == EPIPE;
  return std::nullopt;
}

bool Channel::is_ready(bool also_for_writing) const {
  pollfd query{socket(), static_cast<int16_t>(also_for_writing ? POLLIN | POLLOUT : POLLIN)};
  return poll(&query, 1, 0) == 1;
}

// The least one seen. The average counts the 40 ms for which a stopped peer's kernel delays its
// acknowledgements.
Duration Channel::round_trip() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::microseconds(std::min(info.tcpi_rtt, info.tcpi_min_rtt));
}

// No lane goes below large reads: on a full link, saves and repair would starve there.
void Channel::set_priority(Urgency lane) {
  net::set_urgent(socket(), lane == Urgency::kSmallRead);
}

}  // namespace poolkv::transfer
