// TCP sockets. All are non-blocking, close on exec, and send small writes without delay.
#pragma once

#include "base/system.h"
#include "net/address.h"

namespace poolkv::net {

// Port 0 picks a free one, which `local_address` tells.
Result<Fd> listen_on(const Address& address);

// The socket turns writable once the attempt has ended, and `connect_result` says how.
Result<Fd> start_connect(const Address& address);
Result<> connect_result(int socket);

// Makes this process's connections leave from the host of `address`, so that routes and firewalls
// know a node by one address in both directions. Call it before any thread starts.
void connect_from(const Address& address);

// Chooses the band in this machine's queues, and marks the packets (DSCP AF41, none, AF11) so that
// switches can do the same. Sockets start as urgent: a lookup must not wait behind values.
enum class Priority : uint8_t { kUrgent, kOrdinary, kBulk };
void set_priority(int socket, Priority priority);

// Falls back on Reno, which every user may choose. Call it before the socket connects.
void choose_congestion_control(int socket, std::string_view name);

// Bytes since the connection was made.
struct SendProgress {
  uint64_t delivered = 0;
  uint64_t accepted = 0;  // By the kernel, delivered or not.
};

SendProgress send_progress(int socket);

Address local_address(int socket);

}  // namespace poolkv::net
