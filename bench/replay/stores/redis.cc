#include <fmt/core.h>

#include <algorithm>

#include "bench/common/report.h"
#include "bench/replay/stores/buffers.h"
#include "bench/replay/stores/loopback.h"
#include "bench/replay/stores/resp.h"
#include "bench/replay/stores/stores.h"

namespace poolkv::bench {
namespace {

class RedisSession final : public Session {
 public:
  RedisSession(std::vector<uint16_t> ports, const Needs& needs)
      : ports_(std::move(ports)), buffers_(needs, allocate_private) {
    for (uint32_t thread = 0; thread < needs.threads; ++thread) {
      idle_.push_back(connect_all());
    }
  }

  Reading read(Keys keys, std::span<const size_t> sizes, bool prefix) override {
    Reading reading;
    // Without this round, the blocks beyond a gap would be sent for nothing.
    if (prefix && keys.size() > 1) {
      std::vector<RedisCall> probes = calls_for("EXISTS", keys);
      reading.failed = !run(probes);
      keys = keys.first(std::ranges::find(probes, 0, &RedisCall::number) - probes.begin());
    }
    const Buffers::Loan loan = buffers_.borrow(sizes);
    std::vector<RedisCall> calls = calls_for("GET", keys);
    for (size_t index = 0; index < calls.size(); ++index) {
      calls[index].room = loan.pieces[index];
    }
    reading.failed |= !run(calls);
    reading.hold = loan.hold;
    for (const RedisCall& call : calls) {
      if (call.type == '$' && call.number >= 0) {
        reading.values.emplace_back(Found{call.room.first(call.number)});
      } else if (prefix) {
        break;
      } else {
        reading.values.emplace_back();
      }
    }
    return reading;
  }

  std::vector<Written> write(Keys keys, std::span<const size_t> sizes, PutOptions options,
                             const Filler& fill) override {
    const Buffers::Loan loan = buffers_.borrow(sizes);
    std::vector<RedisCall> calls = calls_for("SET", keys);
    for (size_t index = 0; index < calls.size(); ++index) {
      fill(index, loan.pieces[index]);
      calls[index].words.push_back(as_text(loan.pieces[index]));
      if (options.if_absent) {
        calls[index].words.emplace_back("NX");
      }
    }
    return run_writes(calls);
  }

  std::vector<Written> erase(Keys keys) override {
    std::vector<RedisCall> calls = calls_for("DEL", keys);
    return run_writes(calls);
  }

 private:
  std::vector<Fd> connect_all() const {
    std::vector<Fd> sockets;
    for (const uint16_t port : ports_) {
      Result<Fd> socket = connect_to(port);
      sockets.push_back(socket ? std::move(*socket) : Fd());
    }
    return sockets;
  }

  std::vector<RedisCall> calls_for(std::string_view command, Keys keys) const {
    std::vector<RedisCall> calls;
    for (const Key key : keys) {
      calls.push_back({std::hash<Key>()(key) % ports_.size(), {command, key}});
    }
    return calls;
  }

  bool run(std::span<RedisCall> calls) {
    std::unique_lock lock(mutex_);
    std::vector<Fd> sockets = std::move(idle_.back());
    idle_.pop_back();
    lock.unlock();
    const bool answered = call_redis(sockets, calls, Clock::now() + kRequestTimeout);
    if (!answered) {
      sockets = connect_all();
    }
    lock.lock();
    idle_.push_back(std::move(sockets));
    return answered;
  }

  std::vector<Written> run_writes(std::span<RedisCall> calls) {
    run(calls);
    std::vector<Written> results;
    for (const RedisCall& call : calls) {
      results.push_back(call.type == 0     ? Written::kUnknown
                        : call.type == '-' ? Written::kRefused
                                           : Written::kDone);
    }
    return results;
  }

  std::vector<uint16_t> ports_;
  Buffers buffers_;
  std::mutex mutex_;
  std::vector<std::vector<Fd>> idle_;  // A socket to each server, for each thread.
};

constexpr const char* kAskMemory = "INFO memory\r\nQUIT\r\n";

// Redis counts its connections' buffers against `maxmemory`, and with large values they can crowd
// out all the data. The other stores have their buffers on top of their pools, so Redis gets that
// too.
Result<> allow_for_buffers(const std::vector<uint16_t>& ports, uint64_t server_bytes) {
  while (true) {
    for (const uint16_t port : ports) {
      const double buffers = ask_number(port, kAskMemory, "mem_clients_normal:").value_or(0);
      const double limit = static_cast<double>(server_bytes) + buffers;
      ask_number(port, fmt::format("CONFIG SET maxmemory {:.0f}\r\nQUIT\r\n", limit), "+OK");
    }
    sleep_until(Clock::now() + 100ms);
  }
}

class RedisStore final : public Store {
 public:
  explicit RedisStore(const StoreOptions& options)
      : options_(options), server_bytes_(options.pool_bytes / options.replicas) {}

  Result<> start_server_for(uint32_t host) {
    const uint16_t port = ports_.emplace_back(free_port());
    std::vector<std::string> argv{"redis-server",
                                  "--bind 127.0.0.1",
                                  fmt::format("--port {}", port),
                                  "--appendonly no",
                                  fmt::format("--maxmemory {}", server_bytes_),
                                  "--maxmemory-policy allkeys-lru",
                                  "--maxmemory-samples 10",
                                  "--dir",
                                  options_.scratch,
                                  "--save",
                                  ""};
    argv.insert(argv.end(), options_.server_flags.begin(), options_.server_flags.end());
    Result<Child> server =
        start_server(argv, port, fmt::format("{}/redis{}.log", options_.scratch, host));
    if (!server) {
      return server.error();
    }
    servers_.push_back(std::move(*server));
    return {};
  }

  void start_governor() {
    governor_ = Child::fork([this] { return allow_for_buffers(ports_, server_bytes_); });
  }

  StoreShape shape() const override {
    return {0, options_.hosts, server_bytes_ * options_.hosts, 1};
  }

  std::vector<StoreProcess> processes() const override {
    std::vector<StoreProcess> processes;
    for (const Child& server : servers_) {
      processes.push_back({"owners", server.pid()});
    }
    return processes;
  }

  Result<std::unique_ptr<Session>> connect(const Needs& needs) const override {
    return {std::make_unique<RedisSession>(ports_, needs)};
  }

  // Redis counts its allocator's padding too.
  std::optional<Fill> fill() const override {
    double bytes = 0;
    for (const uint16_t port : ports_) {
      const auto used = ask_number(port, kAskMemory, "used_memory:");
      const auto buffers = ask_number(port, kAskMemory, "mem_clients_normal:");
      if (!used || !buffers) {
        return std::nullopt;
      }
      bytes += *used - *buffers;
    }
    const double share = ratio(bytes, shape().total_pool_bytes);
    return Fill{share, share};
  }

 private:
  StoreOptions options_;
  uint64_t server_bytes_;
  std::vector<uint16_t> ports_;
  std::vector<Child> servers_;
  std::optional<Child> governor_;
};

}  // namespace

Result<std::unique_ptr<Store>> start_redis(const StoreOptions& options) {
  auto store = std::make_unique<RedisStore>(options);
  for (uint32_t host = 0; host < options.hosts; ++host) {
    if (const Result<> started = store->start_server_for(host); !started) {
      return started.error();
    }
  }
  store->start_governor();
  return {std::move(store)};
}

}  // namespace poolkv::bench
