#include "bench/control/echo.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/bytes.h"
#include "base/random.h"
#include "bench/common/command.h"
#include "net/io/socket.h"

namespace poolkv::bench::control {
namespace {

struct Probe {
  uint64_t number = 0;
  Duration last_sync{};
};

Fd open_socket(const net::Address& address) {
  Fd fd(socket(address.get()->sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const timeval patience{.tv_usec = 500'000};
  setsockopt(fd.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  return fd;
}

class EchoCommand final : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add("--listen", &address_, "HOST:PORT");
    flags.add("--dir", &folder_, "A folder on the masters' disk");
    flags.add("--duration", &seconds_, "Seconds to serve for");
  }

  Result<Report> run() override {
    const auto server = EchoServer::start(address_, folder_);
    if (!server) {
      return server.error();
    }
    std::this_thread::sleep_for(std::chrono::seconds(seconds_));
    return Report();
  }

 private:
  std::string address_ = "127.0.0.1:9300";
  std::string folder_ = ".";
  uint32_t seconds_ = 3600;
};

const Registration<EchoCommand> kEcho("echo", "Answer `control --echo` from a master's machine");

}  // namespace

Result<std::unique_ptr<EchoServer>> EchoServer::start(const std::string& address,
                                                      const std::string& folder) {
  const Result<net::Address> resolved = net::resolve_address(address);
  if (!resolved) {
    return resolved.error();
  }
  Fd socket = open_socket(*resolved);
  if (bind(socket.get(), resolved->get(), resolved->size) != 0) {
    return errno_error("cannot listen on " + address);
  }
  Fd file(open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (!file) {
    return errno_error("cannot make a file in " + folder);
  }
  return std::make_unique<EchoServer>(std::move(socket), std::move(file));
}

EchoServer::EchoServer(Fd socket, Fd file)
    : socket_(std::move(socket)),
      file_(std::move(file)),
      syncer_([this](const std::stop_token& stop) { time_syncs(stop); }),
      server_([this](const std::stop_token& stop) { serve(stop); }) {}

std::string EchoServer::address() const {
  return net::local_address(socket_.get()).text();
}

// On a thread of its own, or the round trips would include it.
void EchoServer::time_syncs(const std::stop_token& stop) {
  const Bytes page(4 * kKiB);
  for (; !stop.stop_requested(); std::this_thread::sleep_for(25ms)) {
    // Over the same bytes each time, as in a log that was written out beforehand.
    const Time start = Clock::now();
    if (pwrite(file_.get(), page.data(), page.size(), 0) > 0 && fdatasync(file_.get()) == 0) {
      last_sync_ = Clock::now() - start;
    }
  }
}

void EchoServer::serve(const std::stop_token& stop) const {
  while (!stop.stop_requested()) {
    Probe probe;
    net::Address from;
    if (recvfrom(socket_.get(), &probe, sizeof probe, 0, from.get(), &from.size) == sizeof probe) {
      probe.last_sync = last_sync_;
      sendto(socket_.get(), &probe, sizeof probe, 0, from.get(), from.size);
    }
  }
}

Result<> measure_yardsticks(const std::vector<std::string>& echoes, Time end, Yardsticks& into) {
  if (echoes.empty()) {
    std::this_thread::sleep_for(end - Clock::now());
    return {};
  }
  std::vector<net::Address> addresses;
  for (const std::string& echo : echoes) {
    const Result<net::Address> address = net::resolve_address(echo);
    if (!address) {
      return address.error();
    }
    addresses.push_back(*address);
  }
  const Fd socket = open_socket(addresses.front());
  Random random(entropy());
  for (uint64_t number = 1; Clock::now() < end; ++number) {
    const net::Address* address = &addresses[random.below(addresses.size())];
    const Probe probe{number};
    const Time start = Clock::now();
    sendto(socket.get(), &probe, sizeof probe, 0, address->get(), address->size);
    Probe answer;
    while (answer.number != number && recv(socket.get(), &answer, sizeof answer, 0) > 0) {
    }
    if (answer.number != number) {
      ++into.unanswered;
    } else {
      into.round_trip.record(Clock::now() - start);
      into.fdatasync.record(answer.last_sync);
    }
    std::this_thread::sleep_for(3ms);
  }
  return {};
}

}  // namespace poolkv::bench::control
