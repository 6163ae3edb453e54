#include "bench/replay/stores/peer.h"

#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "bench/replay/stores/loopback.h"
#include "bench/replay/stores/sockets_of.h"

namespace poolkv::bench {
namespace {

constexpr Duration kLongestStart = 60s;
constexpr size_t kLogTailBytes = 1000;

std::string tail_of(const std::string& path) {
  std::ostringstream content;
  content << std::ifstream(path).rdbuf();
  const std::string text = content.str();
  return text.substr(text.size() - std::min(text.size(), kLogTailBytes));
}

}  // namespace

std::vector<StoreProcess> Peer::processes() const {
  std::vector<StoreProcess> processes;
  for (const Server& server : servers_) {
    processes.push_back({server.kind, server.child.pid()});
  }
  return processes;
}

std::string Peer::program(const std::string& name) const {
  const std::filesystem::path installed = std::filesystem::path(options_.peers) / "bin" / name;
  return exists(installed) ? installed.string() : name;
}

std::vector<std::string> Peer::with_server_flags(std::vector<std::string> argv) const {
  argv.insert(argv.end(), options_.server_flags.begin(), options_.server_flags.end());
  return argv;
}

Result<> Peer::start_server(const std::string& kind, const std::vector<std::string>& argv,
                            uint16_t port) {
  const std::string log_path = fmt::format("{}/{}.log", options_.scratch, port);
  servers_.push_back({kind, log_path, Child::exec(argv, log_path)});
  if (Result<> listens = await([port] { return connect_to(port).ok(); }); !listens) {
    return listens;
  }
  // No peer has a setting for this. The connections that it accepts follow their listener.
  const Result<> tuned = for_each_tcp_socket(servers_.back().child.pid(), [](int socket) {
    send_as_owners_do(socket);
    return Result<>();
  });
  if (!tuned) {
    fmt::print(stderr, "A server keeps the machine's congestion control: {}\n",
               tuned.error().message);
  }
  return {};
}

Result<> Peer::await(const std::function<bool()>& is_ready) {
  const Time deadline = Clock::now() + kLongestStart;
  while (!is_ready()) {
    for (Server& server : servers_) {
      if (!server.child.is_running()) {
        return Error{ErrorCode::kSystem, "a server did not start (`make peers` installs them):\n" +
                                             tail_of(server.log_path)};
      }
    }
    if (Clock::now() > deadline) {
      return Error{ErrorCode::kSystem,
                   fmt::format("the servers are not ready after {} seconds", kLongestStart / 1s)};
    }
    sleep_until(Clock::now() + 10ms);
  }
  return {};
}

Result<std::unique_ptr<Store>> started(std::unique_ptr<Peer> peer) {
  if (const Result<> result = peer->start(); !result) {
    return result.error();
  }
  return {std::move(peer)};
}

}  // namespace poolkv::bench
