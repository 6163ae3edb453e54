#include "net/io/address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstddef>
#include <cstring>

namespace poolkv::net {
namespace {

const sockaddr_in& v4(const Address& address) {
  return reinterpret_cast<const sockaddr_in&>(address.storage);
}

const sockaddr_in6& v6(const Address& address) {
  return reinterpret_cast<const sockaddr_in6&>(address.storage);
}

bool is_v4(const Address& address) {
  return address.storage.ss_family == AF_INET;
}

// The resolver would take 127.0.0.010 for 127.0.0.8, and 10.1.2 for 10.1.0.2.
bool is_misleading_ip(const std::string& host) {
  in_addr parsed{};
  if (inet_aton(host.c_str(), &parsed) == 0) {
    return false;
  }
  std::string unpadded;
  for (const char next : host) {
    if (next != '.' && (unpadded == "0" || unpadded.ends_with(".0"))) {
      unpadded.pop_back();
    }
    unpadded += next;
  }
  in_addr meant{};
  return inet_pton(AF_INET, unpadded.c_str(), &meant) != 1 || meant.s_addr != parsed.s_addr;
}

Result<std::vector<Address>> look_up(std::string_view text, int flags) {
  const auto parts = split_address(text);
  if (!parts) {
    return parts.error();
  }
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const std::string port = std::to_string(parts->port);
  if (const int error = getaddrinfo(parts->host.c_str(), port.c_str(), &hints, &found)) {
    const bool may_pass = error == EAI_AGAIN || error == EAI_SYSTEM || error == EAI_MEMORY;
    return Error{may_pass ? ErrorCode::kRetry : ErrorCode::kSystem,
                 "cannot resolve '" + parts->host + "': " + gai_strerror(error)};
  }
  std::vector<Address> addresses;
  for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
    addresses.push_back({.size = one->ai_addrlen});
    std::memcpy(&addresses.back().storage, one->ai_addr, one->ai_addrlen);
  }
  freeaddrinfo(found);
  // A listener takes the first, so a dialer should begin with the same kind.
  std::ranges::stable_partition(addresses, is_v4);
  return addresses;
}

Result<Address> first_of(const Result<std::vector<Address>>& found) {
  return found ? Result<Address>(found->front()) : found.error();
}

}  // namespace

uint16_t Address::port() const {
  return ntohs(is_v4(*this) ? v4(*this).sin_port : v6(*this).sin6_port);
}

Address Address::with_port(uint16_t port) const {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  Address address = *this;
  reinterpret_cast<sockaddr_in&>(address.storage).sin_port = htons(port);
  return address;
}

bool Address::is_loopback() const {
  return is_v4(*this) ? ntohl(v4(*this).sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET
                      : IN6_IS_ADDR_LOOPBACK(&v6(*this).sin6_addr);
}

bool Address::is_wildcard() const {
  return is_v4(*this) ? v4(*this).sin_addr.s_addr == INADDR_ANY
                      : IN6_IS_ADDR_UNSPECIFIED(&v6(*this).sin6_addr);
}

std::string Address::text() const {
  std::array<char, NI_MAXHOST> buffer{};
  getnameinfo(get(), size, buffer.data(), buffer.size(), nullptr, 0, NI_NUMERICHOST);
  const std::string host = buffer.data();
  return (is_v4(*this) ? host : "[" + host + "]") + ":" + std::to_string(port());
}

Endpoint Address::endpoint() const {
  Endpoint endpoint{.port = port()};
  if (is_v4(*this)) {
    endpoint.host[10] = endpoint.host[11] = 0xff;
    std::memcpy(&endpoint.host[12], &v4(*this).sin_addr, sizeof(in_addr));
  } else {
    std::memcpy(endpoint.host.data(), &v6(*this).sin6_addr, sizeof(in6_addr));
  }
  return endpoint;
}

Result<HostAndPort> split_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  if (colon != std::string_view::npos && !host.empty()) {
    const std::string_view digits = text.substr(colon + 1);
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
    if (error == std::errc() && end == digits.end()) {
      return HostAndPort{std::string(host), port};
    }
  }
  return Error{ErrorCode::kInvalidArgument,
               "'" + std::string(text) + "' is not an address: write HOST:PORT"};
}

Result<HostAndPort> split_typed_address(std::string_view text) {
  Result<HostAndPort> parts = split_address(text);
  if (parts && is_misleading_ip(parts->host)) {
    return Error{
        ErrorCode::kInvalidArgument,
        "'" + std::string(text) + "' is not an address: write four numbers, with no leading zeros"};
  }
  return parts;
}

Result<Address> parse_address(std::string_view text) {
  return first_of(look_up(text, AI_NUMERICHOST));
}

Result<std::vector<Address>> resolve_addresses(std::string_view text) {
  return look_up(text, 0);
}

Result<Address> resolve_address(std::string_view text) {
  return first_of(resolve_addresses(text));
}

}  // namespace poolkv::net
