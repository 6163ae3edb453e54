#include "bench/replay/seat.h"

#include <thread>

#include "bench/common/payload.h"
#include "bench/replay/stores/poolkv_session.h"

namespace poolkv::bench {
namespace {

class OneOwner final : public Store {
 public:
  OneOwner(std::string socket, StoreShape shape) : socket_(std::move(socket)), shape_(shape) {}

  StoreShape shape() const override { return shape_; }
  std::vector<StoreProcess> processes() const override { return {}; }
  Result<std::unique_ptr<Session>> connect(const Needs& /*needs*/) const override {
    return connect_poolkv(socket_);
  }
  std::optional<Fill> fill() const override { return std::nullopt; }

 private:
  std::string socket_;
  StoreShape shape_;
};

}  // namespace

void Seat::declare(Flags& flags) {
  flags.add("--seat-socket", &socket,
            "Play one host of a running fleet through this socket; --owners, --pool and --replicas "
            "describe the fleet");
  flags.add("--seat", &host, "Which host that is, from 0");
  flags.add("--start-at", &start_at,
            "The Unix time at which all seats start. It also names the run");
}

Result<std::unique_ptr<Store>> Seat::attach(const StoreOptions& fleet) const {
  if (host >= fleet.hosts) {
    return Error{ErrorCode::kInvalidArgument, "--seat must be below --owners"};
  }
  const StoreShape shape{fleet.masters, fleet.hosts, fleet.hosts * fleet.pool_bytes,
                         fleet.replicas};
  return {std::make_unique<OneOwner>(socket, shape)};
}

Result<Trace> Seat::own_part(const Trace& whole) const {
  Trace part{.keys = whole.keys, .tags = whole.tags, .shared_run = scramble(start_at)};
  for (const Request& request : whole.requests) {
    if (request.op != Op::kRestore || !whole.faults.empty()) {
      return Error{ErrorCode::kInvalidArgument, "a seat can play only restores, and no faults"};
    }
    if (request.host == host) {
      part.requests.push_back(request);
      part.requests.back().host = 0;
    }
  }
  return part;
}

Result<> Seat::await_start() const {
  const std::chrono::sys_seconds start{std::chrono::seconds(start_at)};
  if (std::chrono::system_clock::now() > start) {
    return Error{ErrorCode::kInvalidArgument,
                 "--start-at has passed; give every seat a later time"};
  }
  std::this_thread::sleep_until(start);
  return {};
}

}  // namespace poolkv::bench
