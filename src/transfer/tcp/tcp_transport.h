// The transport over TCP. It runs on a few threads of its own, which sleep when idle.
#pragma once

#include <memory>
#include <vector>

#include "base/system.h"
#include "net/io/interfaces.h"
#include "protocol/fleet.h"
#include "transfer/transport.h"

namespace poolkv::net {
class Credentials;
}

namespace poolkv::transfer {

// One of the pool's segments. Neither the file nor the mapping is owned.
struct Segment {
  int memfd = -1;
  MutableByteSpan mapping;
};

// Who is at one end of a link.
struct Identity {
  protocol::FleetId fleet{};
  Incarnation incarnation{};
};

// See cards/card.h.
struct CardOption {
  net::Interface interface;
  bool shares_subnet = false;
};

// "eth1 (10.1.0.7:7200)"
std::string name_of_card(const net::Interface& card);

struct TcpOptions {
  unsigned threads = 0;  // The most for each kind of transfer. Zero goes by the cores.
  // With credentials, which must outlive the transport, both ends of a link prove who they are.
  const net::Credentials* credentials = nullptr;
  // Needs credentials. By default, for links that leave the machine. One that is not direct is
  // encrypted in any case.
  std::optional<bool> encrypt;
  // Whether an encrypted link is sealed, if its other end agrees. Otherwise it stays in TLS.
  bool seal = true;
  // How long a transfer may take, and a second more for each 4 MB. The same in the whole fleet.
  Duration lease = 10s;
  // The dialer replaces an encrypted link before it is this old, which erases its keys.
  Duration link_lifetime = 1h;
  // The kernel's name for it; reno if that is not allowed. BBR, a common default, paces every
  // burst as if the link were new: see journal/congestion-control.md.
  std::string congestion_control = "cubic";
  Duration spin{};                // How long the threads for small reads poll before they sleep.
  std::vector<CardOption> cards;  // With none, the routes choose.
  std::optional<net::Interface> home;  // That of this owner's address.
};

struct CardCounters {
  net::Interface interface;
  bool is_dead = false;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  uint64_t failures = 0;  // Of paths through it, whichever end was at fault.
};

// Totals since the start, except for `connections` and `spool_bytes`.
struct TcpCounters {
  uint64_t connections = 0;
  uint64_t connections_opened = 0;
  uint64_t bytes_sent = 0;  // Of values.
  uint64_t bytes_received = 0;
  uint64_t silent_sources = 0;   // Times that a pull's patience ran out.
  uint64_t rationed_pieces = 0;  // Asked for while small reads had imposed a limit.
  uint64_t protocol_errors = 0;  // Links closed for what they sent.
  uint64_t indirect_links = 0;   // Encrypted only because something stood between their ends.
  uint64_t spool_bytes = 0;
  uint64_t spool_misses = 0;  // Long sealed chunks that found no slot there.
  std::vector<CardCounters> cards;
};

class TcpTransport : public Transport {
 public:
  // Every segment but the last has the same size.
  static std::unique_ptr<TcpTransport> create(std::vector<Segment> pool, TransportEvents& events,
                                              const TcpOptions& options);

  // Call it once, before any pull or note, and before `accept_from`.
  virtual void set_identity(Identity self) = 0;

  // The fleet's format, each time that it rises. Every link takes it up with its next request.
  virtual void set_format(Format format) = 0;

  // Lets peers in, through a non-blocking socket that is already listening. Once for each.
  virtual void accept_from(Fd listener) = 0;

  // The calls of Transport only queue their work, since they are made under the core's lock. This
  // starts it, in batches. Call it each time that lock has been released. It calls no event.
  virtual void flush() = 0;

  // Of a link that is set aside. It is open until the link is taken back.
  virtual int socket_of(protocol::LoanId loan) = 0;

  // Joins the threads, so it must not be called under a lock that the events take. No event
  // follows. The destructor does it too, but by then the events could no longer use their pointer
  // to this.
  virtual void stop() = 0;

  virtual TcpCounters counters() const = 0;
};

}  // namespace poolkv::transfer
