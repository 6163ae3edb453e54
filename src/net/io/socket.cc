#include "net/io/socket.h"

#include <linux/pkt_sched.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <cerrno>
#include <optional>

namespace poolkv::net {
namespace {

std::optional<Address> source;

// Accepted sockets inherit these options from their listener.
Fd open_socket(const Address& address) {
  Fd fd(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (fd) {
    const int on = 1;
    setsockopt(fd.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    set_urgent(fd.get(), true);
    // BBR, a common default, paces a mostly idle link's bursts as if the link were slow.
    choose_congestion_control(fd.get(), "cubic");
    // Also when dialling, so that a port that we were lent never keeps a listener from restarting.
    setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  }
  return fd;
}

bool bind_host(const Fd& fd, const Address& own) {
  const int on = 1;
  setsockopt(fd.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
  return bind(fd.get(), own.with_port(0).get(), own.size) == 0;
}

// It needs no privilege since Linux 5.7.
bool bind_device(const Fd& fd, const std::string& device) {
  return device.empty() ||
         setsockopt(fd.get(), SOL_SOCKET, SO_BINDTODEVICE, device.data(), device.size()) == 0;
}

bool begin_connecting(const Fd& fd, const Address& address) {
  return connect(fd.get(), address.get(), address.size) == 0 || errno == EINPROGRESS;
}

bool begin_attempt(const Fd& fd, const Address& address) {
  const bool has_source = source && source->storage.ss_family == address.storage.ss_family &&
                          source->is_loopback() == address.is_loopback();
  return (!has_source || bind_host(fd, *source)) && begin_connecting(fd, address);
}

bool begin_listening(const Fd& fd, const Address& address) {
  return bind(fd.get(), address.get(), address.size) == 0 && listen(fd.get(), SOMAXCONN) == 0;
}

void share_port(int socket, int shares) {
  setsockopt(socket, SOL_SOCKET, SO_REUSEPORT, &shares, sizeof shares);
}

int pending_error(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
  return error;
}

// Zero if it has connected, or has had no answer.
int try_connecting(const Address& address, Duration patience) {
  const Fd socket = open_socket(address);
  if (!socket || !begin_attempt(socket, address)) {
    return errno;
  }
  pollfd attempt{.fd = socket.get(), .events = POLLOUT};
  poll(&attempt, 1, static_cast<int>(patience / 1ms));
  return pending_error(socket.get());
}

// This machine has no way to that network at all.
bool is_out_of_reach(int error) {
  return error == ENETUNREACH || error == EADDRNOTAVAIL || error == EAFNOSUPPORT;
}

Error connect_error() {
  const bool has_no_way = errno == ENETUNREACH || errno == EHOSTUNREACH;
  Error error = errno_error("cannot connect");
  error.message += has_no_way ? advice_on_source() : "";
  return error;
}

}  // namespace

Result<Fd> listen_on(const Address& address) {
  const std::string what = "cannot listen on " + address.text();
  Fd fd = open_socket(address);
  if (fd && begin_listening(fd, address)) {
    return fd;
  }
  const bool in_use = errno == EADDRINUSE;
  Error error = errno_error(what);
  error.message += in_use ? "; stop the program that has this port, or choose another"
                          : "; choose an address of this machine";
  return error;
}

// `listener` shares its port only for this moment, so a second daemon is still refused.
Result<Fd> listen_beside(int listener, const Address& address, const std::string& device) {
  Fd fd = open_socket(address);
  share_port(listener, 1);
  share_port(fd.get(), 1);
  const bool listens = fd && bind_device(fd, device) && begin_listening(fd, address);
  Error error = errno_error("cannot listen on " + address.text() + " by " + device);
  error.message += errno == EPERM ? "; before Linux 5.7 that needs CAP_NET_RAW" : "";
  share_port(listener, 0);
  if (!listens) {
    return error;
  }
  return fd;
}

Result<Fd> start_connect_from(const Address& own, const std::string& device,
                              const Address& address) {
  Fd fd = open_socket(address);
  if (!fd || !bind_device(fd, device) || !bind_host(fd, own) || !begin_connecting(fd, address)) {
    return errno_error("cannot connect to " + address.text());
  }
  return fd;
}

Result<Fd> start_connect(const Address& address, PacketSize packets) {
  Fd fd = open_socket(address);
  if (fd && packets == PacketSize::kSmall) {
    const int segment_bytes = 1220;  // With its headers, the least that IPv6 must carry.
    setsockopt(fd.get(), IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, sizeof segment_bytes);
  }
  if (!fd || !begin_attempt(fd, address)) {
    return connect_error();
  }
  return fd;
}

Result<> connect_result(int socket) {
  if (const int error = pending_error(socket); error != 0) {
    errno = error;
    return connect_error();
  }
  return {};
}

bool is_deserted(std::string_view address, Duration patience) {
  const Result<std::vector<Address>> found = resolve_addresses(address);
  if (!found) {
    return found.error().code != ErrorCode::kRetry;
  }
  bool is_refused = false;
  for (const Address& one : *found) {
    const int error = try_connecting(one, patience);
    if (error != ECONNREFUSED && !(found->size() > 1 && is_out_of_reach(error))) {
      return false;
    }
    is_refused |= error == ECONNREFUSED;
  }
  return is_refused;
}

void connect_from(const Address& address) {
  source = address.with_port(0);
}

std::string advice_on_source() {
  if (!source || source->is_wildcard() || source->is_loopback()) {
    return "";
  }
  const std::string text = source->text();
  return "; it is dialled from " + text.substr(0, text.rfind(':')) +
         ", the host of --listen. If that network has no way there and back, listen on every "
         "address, and give an owner this one as --advertise";
}

void set_urgent(int socket, bool urgent) {
  const int mark = urgent ? IPTOS_DSCP_AF41 : 0;
  const int band = urgent ? TC_PRIO_INTERACTIVE : TC_PRIO_BESTEFFORT;
  setsockopt(socket, IPPROTO_IP, IP_TOS, &mark, sizeof mark);
  setsockopt(socket, IPPROTO_IPV6, IPV6_TCLASS, &mark, sizeof mark);
  setsockopt(socket, SOL_SOCKET, SO_PRIORITY, &band, sizeof band);
}

void resend_promptly(int socket) {
  constexpr int kTcpRtoMinUs = 45;      // Not in older headers.
  const int shortest_wait_us = 50'000;  // Just over a delayed acknowledgement's.
  const int on = 1;
  setsockopt(socket, IPPROTO_TCP, kTcpRtoMinUs, &shortest_wait_us, sizeof shortest_wait_us);
  setsockopt(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &on, sizeof on);
}

void choose_congestion_control(int socket, std::string_view name) {
  for (const std::string_view choice : {name, std::string_view("reno")}) {
    if (setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, choice.data(), choice.size()) == 0) {
      return;
    }
  }
}

SendProgress send_progress(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  int waiting = 0;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_bytes_acked == 0 ||
      ioctl(socket, SIOCOUTQ, &waiting) != 0) {
    return {};  // Some sandboxes do not count.
  }
  return {info.tcpi_bytes_acked, info.tcpi_bytes_acked + waiting, info.tcpi_snd_wnd};
}

bool is_resending(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 && info.tcpi_retransmits > 0;
}

Traffic traffic_of(int socket) {
  constexpr uint8_t kSynSent = 2;  // Its header clashes with the one that has `tcp_info`.
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return {};
  }
  if (info.tcpi_state == kSynSent) {
    return {.awaits_acknowledgement = true};
  }
  // Without a route, bytes stay unsent.
  const bool is_held_up = info.tcpi_notsent_bytes > 0 && info.tcpi_snd_wnd >= info.tcpi_snd_mss;
  return {info.tcpi_unacked > 0 || is_held_up,
          std::chrono::milliseconds(std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv)),
          std::chrono::microseconds(info.tcpi_rtt)};
}

Address local_address(int socket) {
  Address address;
  getsockname(socket, address.get(), &address.size);
  return address;
}

Address remote_address(int socket) {
  Address address;
  getpeername(socket, address.get(), &address.size);
  return address;
}

}  // namespace poolkv::net
