// TCP to the servers that the benchmark starts.
#pragma once

#include <optional>

#include "net/tls/stream.h"

namespace poolkv::bench {

// Below the ports that the kernel gives to outgoing connections, so that none of those takes it.
uint16_t free_port();

// The congestion control of poolkv's owners. The machine's may be BBR, which is slow on loopback.
void send_as_owners_do(int socket);

// A server that speaks TLS does so at the second address, and stays plain at the first.
inline constexpr const char* kPlainHost = "127.0.0.1";
inline constexpr const char* kTlsHost = "127.0.0.2";

// A blocking socket.
Result<Fd> connect_to(uint16_t port, const char* host = kPlainHost);

// With the cipher and the reading ahead of an owner's TLS links. It does not block.
Result<net::Stream> connect_by_tls(uint16_t port, const net::Credentials& credentials,
                                   const char* host = kTlsHost);

// Sends `request`, reads until the server closes, and gives the number that follows `label`.
std::optional<double> ask_number(uint16_t port, std::string_view request, std::string_view label);

}  // namespace poolkv::bench
