// What poolkv-master and poolkv-owner have in common as processes.
#pragma once

#include <csignal>
#include <thread>

#include "net/io/event_loop.h"
#include "net/tls/credentials.h"
#include "service/flags.h"

namespace poolkv::service {

struct DaemonOptions {
  std::string config;  // The file that the others may have come from.
  std::string name;
  std::string zone;
  std::string listen;
  std::string http;
  std::vector<std::string> masters;
  std::string credentials;
  // Spares a fleet its credentials; what that saves in time was not measured. Off, since whoever
  // reaches a port could then read and change every value. Turn it on only for a trial on a closed
  // network. See journal/securing-links.md.
  bool insecure = false;
  // Lets a browser or a scraper in without a certificate; no gain in speed was measured. Off, since
  // it shows the fleet's status to the whole network, and probes work without it. Turn it on where
  // all who reach --http are trusted. See journal/installing.md.
  bool plain_http = false;
  // With 20 ms, the median remote get of 256 KiB took 281 µs instead of about 510, and one of 1 MiB
  // 488 instead of about 830. Off, since it costs an owner up to five cores. Turn it on where cores
  // are spare and single small gets matter. See journal/wake-ups.md.
  Duration spin{};
  std::string log_level = "info";
};

// Those options' flags, and --config. Set the defaults of `listen` and `http` first.
void add_daemon_flags(Flags& flags, DaemonOptions& options);

struct NamedAddress {
  std::string name;  // Empty if none was given.
  std::string address;
};

// Each is "HOST:PORT" or "NAME=HOST:PORT".
Result<std::vector<NamedAddress>> parse_masters(const std::vector<std::string>& masters);
std::vector<std::string> addresses_of(const std::vector<NamedAddress>& masters);
// The addresses that the file lists now. None if it is a pipe, which can be read only once.
Result<std::vector<std::string>> masters_in_config(const std::string& path);

struct Endpoints {
  net::Credentials credentials;
  Fd listening;
  Fd http;
  net::Credentials http_credentials;  // None on loopback, or with --plain-http.
  std::jthread credentials_watcher;
};

// Keeps these for StopSignals, in this thread and those that it starts.
sigset_t block_stop_signals(std::initializer_list<int> numbers = {SIGTERM, SIGINT});

// Call before any thread starts. Sets up logging (spdlog), signals and limits.
Result<> prepare_process(const DaemonOptions& options);

// Does that, loads the credentials and opens both ports. Refuses to listen beyond loopback without
// credentials.
Result<Endpoints> start_daemon(const DaemonOptions& options);

// Flushes the log, and joins no thread.
[[noreturn]] void exit_at_once(int status);

// Runs a task on the loop at each of these, including one that came since they were blocked.
class StopSignals {
 public:
  StopSignals(net::EventLoop& loop, net::EventLoop::Task task,
              std::initializer_list<int> numbers = {SIGTERM, SIGINT});
  ~StopSignals();

 private:
  net::EventLoop& loop_;
  Fd fd_;
};

}  // namespace poolkv::service
