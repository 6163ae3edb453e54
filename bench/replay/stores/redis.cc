// Redis, and Valkey, which was forked from it and speaks the same protocol.
#include <fmt/core.h>

#include "bench/replay/stores/loopback.h"
#include "bench/replay/stores/sharded.h"
#include "bench/replay/stores/stores.h"

namespace poolkv::bench {
namespace {

// Its LRU has a clock of whole seconds, in which these pools turn over. Expiries have milliseconds.
// So each use sets the key's to a day from now, and the server evicts the soonest.
Envelope resp_request(Verb verb, Key key, size_t value_size) {
  const auto head = [&](int words, std::string_view name) {
    return fmt::format("*{}\r\n${}\r\n{}\r\n${}\r\n{}\r\n", words, name.size(), name, key.size(),
                       key);
  };
  switch (verb) {
    case Verb::kExists:
      return {head(3, "EXPIRE"), "$5\r\n86400\r\n"};
    case Verb::kGet:
      return {head(4, "GETEX"), "$2\r\nEX\r\n$5\r\n86400\r\n"};
    case Verb::kPut:
      return {fmt::format("{}${}\r\n", head(5, "SET"), value_size),
              "\r\n$2\r\nEX\r\n$5\r\n86400\r\n"};
    case Verb::kPutIfAbsent:
      return {fmt::format("{}${}\r\n", head(6, "SET"), value_size),
              "\r\n$2\r\nEX\r\n$5\r\n86400\r\n$2\r\nNX\r\n"};
    case Verb::kDelete:
      break;
  }
  return {head(2, "DEL")};
}

Reply resp_reply(const std::string& line) {
  if (line == "$-1" || line == ":0") {
    return {Reply::kNo};
  }
  if (line.starts_with('$')) {
    return {Reply::kValue, std::strtoull(line.c_str() + 1, nullptr, 10)};
  }
  return {line.starts_with('-') ? Reply::kError : Reply::kYes};
}

constexpr int kValkeyThreads = 4;  // With the main one. All hosts share this machine's cores.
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

class Redis : public ShardedPeer {
 public:
  explicit Redis(const StoreOptions& options) : ShardedPeer(options, {resp_request, resp_reply}) {}

  Result<> start() final {
    Result<> started = ShardedPeer::start();
    if (started) {
      governor_ = Child::fork([this] { return allow_for_buffers(ports(), server_bytes()); });
    }
    return started;
  }

 private:
  // The program, and the settings that are its alone.
  virtual std::vector<std::string> server() const { return {program("redis-server")}; }

  std::vector<std::string> command(uint16_t port) const final {
    std::vector<std::string> argv = server();
    argv.insert(argv.end(),
                {"--bind 127.0.0.1", fmt::format("--port {}", port), "--appendonly no",
                 fmt::format("--maxmemory {}", server_bytes()), "--maxmemory-policy volatile-ttl",
                 "--maxmemory-samples 64",
                 // Never reached, but with a limit it counts those buffers as they change.
                 "--maxmemory-clients 1000gb", "--dir", options_.scratch, "--save", ""});
    return argv;
  }

  // With the allocator's padding.
  std::optional<double> stored_bytes(uint16_t port) const final {
    const auto used = ask_number(port, kAskMemory, "used_memory:");
    const auto buffers = ask_number(port, kAskMemory, "mem_clients_normal:");
    return used && buffers ? std::optional(*used - *buffers) : std::nullopt;
  }

  std::optional<Child> governor_;  // The benchmark's own device, so its CPU time is not counted.
};

// journal/peers.md tells how its settings were chosen.
class Valkey final : public Redis {
 public:
  Valkey(const StoreOptions& options, int threads) : Redis(options), threads_(threads) {}

 private:
  std::vector<std::string> server() const override {
    return {"env",
            // This build has glibc's allocator, which wastes nothing on size classes. Here it keeps
            // large values on its heap, on huge pages, and gives no memory back.
            "GLIBC_TUNABLES=glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold=0x10000000000:"
            "glibc.malloc.hugetlb=1",
            program("valkey-server"), "--disable-thp no", fmt::format("--io-threads {}", threads_),
            "--lazyfree-lazy-eviction no"};
  }

  int threads_;
};

}  // namespace

Result<std::unique_ptr<Store>> start_redis(const StoreOptions& options) {
  return started(std::make_unique<Redis>(options));
}

Result<std::unique_ptr<Store>> start_valkey(const StoreOptions& options) {
  return started(std::make_unique<Valkey>(options, kValkeyThreads));
}

Result<std::unique_ptr<Store>> start_valkey_with_one_thread(const StoreOptions& options) {
  return started(std::make_unique<Valkey>(options, 1));
}

}  // namespace poolkv::bench
