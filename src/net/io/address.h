#pragma once

#include <poolkv/result.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace poolkv::net {

// An address in the form that is the same on every machine and for every kind of socket.
struct Endpoint {
  std::array<uint8_t, 16> host{};  // IPv4 is mapped into IPv6.
  uint16_t port = 0;

  friend bool operator==(const Endpoint&, const Endpoint&) = default;
};

// An IPv4 or IPv6 address with a port.
struct Address {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }

  uint16_t port() const;
  Address with_port(uint16_t port) const;
  bool is_loopback() const;
  bool is_wildcard() const;
  std::string text() const;
  Endpoint endpoint() const;
};

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// These take "HOST:PORT" or "[IPV6]:PORT".
Result<HostAndPort> split_address(std::string_view text);
// For what a person gives now. It also refuses an IP address that would be misread, which may yet
// be among those that the masters have stored.
Result<HostAndPort> split_typed_address(std::string_view text);
Result<Address> parse_address(std::string_view text);  // Numeric hosts only. Never blocks.
// These may wait for a name server. The error is kRetry if none answered.
Result<std::vector<Address>> resolve_addresses(std::string_view text);  // At least one. IPv4 first.
Result<Address> resolve_address(std::string_view text);                 // The first of those.

}  // namespace poolkv::net
