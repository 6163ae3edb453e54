// TCP sockets. All are non-blocking, close on exec, and send small writes without delay.
#pragma once

#include <optional>

#include "base/clock.h"
#include "base/system.h"
#include "net/io/address.h"

namespace poolkv::net {

// Of both directions of a connection. Small packets pass any path, whatever the cards' MTU says.
enum class PacketSize : uint8_t { kLargest, kSmall };

// Port 0 picks a free one, which `local_address` tells.
Result<Fd> listen_on(const Address& address);
// Takes from `listener`, which has the same port, the connections that come by this device, and
// answers them by it.
Result<Fd> listen_beside(int listener, const Address& address, const std::string& device);

// The socket turns writable once the attempt has ended, and `connect_result` says how.
Result<Fd> start_connect(const Address& address, PacketSize packets = PacketSize::kLargest);
// From this host address and, unless it is empty, by this device, whatever the routes prefer.
Result<Fd> start_connect_from(const Address& own, const std::string& device,
                              const Address& address);
Result<> connect_result(int socket);
// Whether the name server or the host says that nothing listens at this "HOST:PORT". Silence says
// no such thing. It blocks.
bool is_deserted(std::string_view address, Duration patience);

// Makes this process's connections leave from the host of `address`, so that routes and firewalls
// know a node by one address in both directions. Call it before any thread starts.
void connect_from(const Address& address);
// What to add to the news that a connection could not be made, if `connect_from` may be the cause.
std::string advice_on_source();

// An urgent socket's packets go first in this machine's queues, and are marked (DSCP AF41) so that
// switches can do the same. Dialled sockets start so: a lookup must not wait behind values.
void set_urgent(int socket, bool urgent);

// For a connection with few packets in flight, where TCP would notice a loss only after 200 ms, and
// double that each time. Kernels before 6.15 only leave out the doubling.
void resend_promptly(int socket);

// Falls back on Reno, which every user may choose. Call it before the socket connects.
void choose_congestion_control(int socket, std::string_view name);

// Bytes since the connection was made.
struct SendProgress {
  uint64_t delivered = 0;
  uint64_t accepted = 0;  // By the kernel, delivered or not.
  uint32_t window = 0;    // The peer's, as this end reads it. Zero before Linux 5.4.
};

SendProgress send_progress(int socket);
// Whether its oldest bytes have timed out, and are still not acknowledged.
bool is_resending(int socket);

// What the kernel has seen of the other end's, whether or not any program has run.
struct Traffic {
  bool awaits_acknowledgement = false;  // Of bytes that the peer has room for, or of the SYN.
  std::optional<Duration> quiet;  // Since its last packet, to a jiffy. Empty before the first.
  Duration round_trip{};          // Smoothed.
};

Traffic traffic_of(int socket);

Address local_address(int socket);
Address remote_address(int socket);

}  // namespace poolkv::net
