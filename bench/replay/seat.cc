#include "bench/replay/seat.h"

#include "bench/common/payload.h"
#include "bench/common/process.h"
#include "bench/replay/stores/poolkv_session.h"

namespace poolkv::bench {
namespace {

constexpr Duration kTimeToConnect = 1s;
constexpr Duration kLongestOwnersStart = 30s;  // On a host that joins late.

class OneOwner final : public Store {
 public:
  OneOwner(std::string socket, StoreShape shape, bool copies)
      : socket_(std::move(socket)), shape_(shape), copies_(copies) {}

  StoreShape shape() const override { return shape_; }
  std::vector<StoreProcess> processes() const override { return {}; }
  Result<std::unique_ptr<Session>> connect(const Needs& needs) const override {
    for (const Time deadline = Clock::now() + kLongestOwnersStart;;
         sleep_until(Clock::now() + 20ms)) {
      auto session = copies_ ? connect_poolkv_with_copies(socket_, needs) : connect_poolkv(socket_);
      if (session || Clock::now() > deadline) {
        return session;
      }
    }
  }
  std::optional<Fill> fill() const override { return std::nullopt; }

 private:
  std::string socket_;
  StoreShape shape_;
  bool copies_;
};

}  // namespace

void Seat::declare(Flags& flags) {
  flags.add("--seat-socket", &socket,
            "Play one host of a running fleet through this socket; --owners, --pool and --replicas "
            "describe the fleet");
  flags.add(
      "--seat-servers", &servers,
      "Or start this host's memcached, which listens on all addresses; IP:PORT for each host");
  flags.add("--seat-credentials", &credentials, "For those with TLS, from `poolkv credentials`");
  flags.add("--seat", &host, "Which host that is, from 0");
  flags.add("--start-at", &start_at,
            "The Unix time at which all seats start. It also names the run");
  flags.add("--seat-from", &from, "Join this many seconds after the others have started");
}

Result<> Seat::check(std::string_view store_name, uint32_t hosts) const {
  const bool suits =
      socket.empty() ? store_name.starts_with("memcached") && servers.size() == hosts
                     : servers.empty() && (store_name == "poolkv" || store_name == "poolkv-copies");
  if (!suits) {
    return Error{ErrorCode::kInvalidArgument,
                 "give --seat-socket with --store poolkv or poolkv-copies, or --seat-servers for "
                 "all --owners with memcached or memcached-tls"};
  }
  return host < hosts ? Result<>()
                      : Error{ErrorCode::kInvalidArgument, "--seat must be below --owners"};
}

std::unique_ptr<Store> Seat::attach(const StoreOptions& fleet, bool copies) const {
  const StoreShape shape{fleet.masters, fleet.hosts, fleet.hosts * fleet.pool_bytes,
                         fleet.replicas};
  return std::make_unique<OneOwner>(socket, shape, copies);
}

Result<Trace> Seat::own_part(const Trace& whole) const {
  Trace part{.keys = whole.keys, .tags = whole.tags, .shared_run = scramble(start_at)};
  for (const Request& request : whole.requests) {
    if (request.op != Op::kRestore || !whole.faults.empty()) {
      return Error{ErrorCode::kInvalidArgument, "a seat can play only restores, and no faults"};
    }
    if (request.host == host && request.due >= from * 1s) {
      part.requests.push_back(request);
      part.requests.back().host = 0;
    }
  }
  return part;
}

Result<Time> Seat::await_start() const {
  const std::chrono::sys_seconds by_calendar{std::chrono::seconds(start_at)};
  const Time start = Clock::now() + (by_calendar - std::chrono::system_clock::now());
  const Time own_start = start + duration_cast<Duration>(from * 1s);
  if (Clock::now() > own_start) {
    return Error{ErrorCode::kInvalidArgument,
                 "--start-at has passed; give every seat a later time"};
  }
  sleep_until(own_start - kTimeToConnect);
  return start;
}

}  // namespace poolkv::bench
