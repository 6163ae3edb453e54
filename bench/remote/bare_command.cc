// The yardstick for a replay on separate machines. It runs beside each seat, under the same load,
// and times round trips and fetches from other machines with nothing but TCP.
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <thread>

#include "base/random.h"
#include "bench/common/command.h"
#include "bench/common/payload.h"
#include "bench/common/process.h"
#include "net/io/socket.h"
#include "transfer/tcp/tcp_transport.h"

namespace poolkv::bench {
namespace {

constexpr uint32_t kLargestFetch = kMiB;
constexpr uint32_t kSourceBytes = 64 * kMiB;  // So that few fetches come from the CPU's cache.
constexpr uint64_t kStamp = 1;                // The same bytes everywhere, so all can be checked.
constexpr Duration kPause = 100ms;            // Adds 2.6 MB a second to each machine's load.
constexpr timeval kTimeout{.tv_sec = 5};
constexpr Duration kLinger = 2s;  // For machines whose clocks are behind.

struct Order {
  uint32_t offset = 0;
  uint32_t size = 0;
};

// With an owner's congestion control, since the yardstick must not be the slower for that.
void prepare(const Fd& socket) {
  net::choose_congestion_control(socket.get(), transfer::TcpOptions().congestion_control);
  fcntl(socket.get(), F_SETFL, 0);
}

void answer_orders(Fd socket, ByteSpan source) {
  Order order;
  while (recv(socket.get(), &order, sizeof order, MSG_WAITALL) == sizeof order &&
         uint64_t{order.offset} + order.size <= source.size()) {
    send(socket.get(), source.data() + order.offset, order.size, MSG_NOSIGNAL);
  }
}

Result<> serve(const Fd& listener, ByteSpan source) {
  while (Fd socket{accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)}) {
    std::thread(answer_orders, std::move(socket), source).detach();
  }
  return errno_error("cannot accept a connection");
}

Result<Fd> connect_to(const std::string& machine) {
  const Result<net::Address> address = net::resolve_address(machine);
  Result<Fd> socket = address ? net::start_connect(*address) : address.error();
  if (!socket) {
    return socket;
  }
  prepare(*socket);
  setsockopt(socket->get(), SOL_SOCKET, SO_RCVTIMEO, &kTimeout, sizeof kTimeout);
  pollfd connected{.fd = socket->get(), .events = POLLOUT};
  if (poll(&connected, 1, kTimeout.tv_sec * 1000) != 1 || !net::connect_result(socket->get())) {
    return Error{ErrorCode::kSystem, "cannot connect to " + machine};
  }
  return socket;
}

class BareCommand final : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add("--listen", &address_, "HOST:PORT at which it answers the others");
    flags.add("--others", &others_, "HOST:PORT of each other machine's `bare`");
    flags.add("--start-at", &start_at_, "The Unix time at which all start");
    flags.add("--duration", &seconds_, "Seconds to run. As in a replay, a quarter is not timed");
  }

  Result<Report> run() override {
    if (others_.empty()) {
      return Error{ErrorCode::kInvalidArgument, "give the other machines in --others"};
    }
    const Duration until_start = std::chrono::sys_seconds(std::chrono::seconds(start_at_)) -
                                 std::chrono::system_clock::now();
    if (until_start < 0s) {
      return Error{ErrorCode::kInvalidArgument, "--start-at has passed; give a later time"};
    }
    const Time start = Clock::now() + until_start;
    const Result<net::Address> own = net::resolve_address(address_);
    const Result<Fd> listener = own ? net::listen_on(*own) : own.error();
    if (!listener) {
      return listener.error();
    }
    prepare(*listener);
    source_.resize(kSourceBytes);
    received_.resize(kLargestFetch);
    fill_payload(source_, kStamp);
    const Child server = Child::fork([&] { return serve(*listener, source_); });
    sleep_until(start);
    Result<Report> report = measure(start, std::chrono::seconds(seconds_));
    // Even after a failure, or the others would fail in turn.
    sleep_until(start + std::chrono::seconds(seconds_) + kLinger);
    return report;
  }

  std::string describe(const Report& report) const override {
    return std::to_string(report.rows("fetches").size()) + " fetches were timed; see --json.\n";
  }

 private:
  Result<Report> measure(Time start, Duration length) {
    for (const std::string& machine : others_) {
      Result<Fd> socket = connect_to(machine);
      if (!socket) {
        return socket.error();
      }
      sockets_.push_back(std::move(*socket));
    }
    Report report;
    // A round trip is a fetch of one byte. Each follows a pause, as a restore's would.
    for (bool is_round_trip = true; Clock::now() < start + length; is_round_trip = !is_round_trip) {
      const uint32_t size = is_round_trip ? 1 : 1 + random_.below(kLargestFetch);
      const Result<Duration> taken = fetch(size);
      if (!taken) {
        return taken.error();
      }
      if (Clock::now() >= start + length / 4) {
        Report row;
        row.set("bytes", size);
        row.set("us", in_seconds(*taken) * 1e6);
        report.add_row(is_round_trip ? "round_trips" : "fetches", row);
      }
      sleep_until(Clock::now() + kPause);
    }
    return report;
  }

  Result<Duration> fetch(uint32_t size) {
    const int socket = sockets_[random_.below(sockets_.size())].get();
    const Order order{static_cast<uint32_t>(random_.below(kSourceBytes - size)), size};
    const Time began = Clock::now();
    if (send(socket, &order, sizeof order, MSG_NOSIGNAL) != sizeof order ||
        recv(socket, received_.data(), size, MSG_WAITALL) != size) {
      return Error{ErrorCode::kSystem, "another machine did not answer a fetch"};
    }
    const Duration taken = Clock::now() - began;
    if (!std::equal(received_.begin(), received_.begin() + size, source_.begin() + order.offset)) {
      return Error{ErrorCode::kSystem, "a fetch brought wrong bytes"};
    }
    return taken;
  }

  std::string address_ = "127.0.0.1:7300";
  std::vector<std::string> others_;
  uint64_t start_at_ = 0;
  uint32_t seconds_ = 20;
  Bytes source_;
  Bytes received_;
  std::vector<Fd> sockets_;
  Random random_{entropy()};
};

const Registration<BareCommand> kBare("bare",
                                      "Time bare TCP between machines, beside `replay --seat`");

}  // namespace
}  // namespace poolkv::bench
