#include "bench/replay/stores/loopback.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <array>

#include "net/io/socket.h"
#include "transfer/tcp/tcp_transport.h"

namespace poolkv::bench {
namespace {

// All workers dial at once, tens of thousands of times.
constexpr Duration kLongestHandshake = 60s;

template <class Call>
Result<Fd> socket_for(const char* host, uint16_t port, Call bind_or_connect) {
  const sockaddr_in address{AF_INET, htons(port), {inet_addr(host)}};
  Fd fd(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  send_as_owners_do(fd.get());
  if (bind_or_connect(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return errno_error(fmt::format("{}:{}", host, port));
  }
  return fd;
}

Result<Fd> dial(const char* host, uint16_t port) {
  Result<Fd> fd = socket_for(host, port, connect);
  if (fd) {
    const int on = 1;
    const timeval patience{.tv_sec = 2};
    setsockopt(fd->get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    setsockopt(fd->get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  }
  return fd;
}

}  // namespace

void send_as_owners_do(int socket) {
  net::choose_congestion_control(socket, transfer::TcpOptions().congestion_control);
}

uint16_t free_port() {
  while (true) {
    const auto port = static_cast<uint16_t>(20000 + entropy() % 10000);
    if (socket_for(kPlainHost, port, bind)) {
      return port;
    }
  }
}

Result<Fd> connect_to(uint16_t port, const char* host) {
  return dial(host, port);
}

Result<net::Stream> connect_by_tls(uint16_t port, const net::Credentials& credentials,
                                   const char* host) {
  Result<Fd> fd = dial(host, port);
  if (!fd) {
    return fd.error();
  }
  net::Stream stream(std::move(*fd), net::Side::kDialer, credentials);
  for (const Time deadline = Clock::now() + kLongestHandshake; Clock::now() < deadline;) {
    const Result<uint32_t> awaited = stream.handshake();
    if (!awaited) {
      return awaited.error();
    }
    if (*awaited == 0) {
      stream.keep_encryption();
      fcntl(stream.fd(), F_SETFL, O_NONBLOCK);
      return stream;
    }
  }
  return Error{ErrorCode::kSystem, fmt::format("{}:{} does not shake hands", host, port)};
}

std::optional<double> ask_number(uint16_t port, std::string_view request, std::string_view label) {
  const Result<Fd> fd = connect_to(port);
  if (!fd || write(fd->get(), request.data(), request.size()) < 0) {
    return std::nullopt;
  }
  std::string answer;
  std::array<char, 4096> piece{};
  for (ssize_t got = 0; (got = read(fd->get(), piece.data(), piece.size())) > 0;) {
    answer.append(piece.data(), got);
  }
  const size_t place = answer.find(label);
  if (place == std::string::npos) {
    return std::nullopt;
  }
  return std::strtod(answer.c_str() + place + label.size(), nullptr);
}

}  // namespace poolkv::bench
