#include <dlfcn.h>
#include <fmt/core.h>

#include <algorithm>
#include <filesystem>

#include "bench/replay/stores/loopback.h"
#include "bench/replay/stores/peer.h"
#include "bench/replay/stores/stores.h"
#include "bench/replay/stores/yuanrong_session.h"

namespace poolkv::bench {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kMostExclusiveConnections = 128;  // That one daemon takes.
// A call locks all its keys while it waits for room, and evicting a key takes that lock on every
// host that has it. So calls that need more than the tenth of a pool that is kept free wait for
// each other until they time out. A long chain therefore goes in parts, a few of which fit there.
constexpr uint64_t kBatchesInPool = 32;

// journal/peers.md tells how these were chosen.
constexpr const char* kDaemonFlags[] = {
    // All pages are there from the start, as in poolkv's pools. That requires the next two.
    "--shared_memory_populate=true",
    "--arena_per_tenant=1",
    "--enable_fallocate=false",
    // Every value goes through shared memory.
    "--oc_shm_transfer_threshold_kb=1",
    // As by default. With it, when one value of a batch finds no room, the next gets its bytes.
    "--enable_worker_worker_batch_get=false",
    // Copies that are cached where they were read would push out values, and cost it its hits.
    "--enable_data_replication=false",
    // Nothing is written to disk: no metadata, and no line for each request.
    "--rocksdb_write_mode=none",
    "--minloglevel=2",
    "--log_monitor=false",
    // The stream service is not used, and its threads would poll.
    "--sc_regular_socket_num=0",
    "--sc_stream_socket_num=0",
    "--add_node_wait_time_s=0",
};

class Yuanrong final : public Peer {
 public:
  using Peer::Peer;

  Result<> start() override {
    if (!fs::exists(module_path())) {
      return Error{ErrorCode::kSystem, module_path() + " is missing; `make peers` builds it"};
    }
    setenv("DATASYSTEM_CLIENT_LOG_DIR", options_.scratch.c_str(), /*replace=*/1);
    setenv("DATASYSTEM_MIN_LOG_LEVEL", "2", /*replace=*/0);
    setenv("DATASYSTEM_LOG_MONITOR_ENABLE", "false", /*replace=*/0);
    Result<> started;
    while (started && ports_.size() < options_.hosts) {
      started = start_daemon();
    }
    return started ? await([this] { return is_ready(); }) : started;
  }

  StoreShape shape() const override {
    return {0, options_.hosts, options_.pool_bytes * options_.hosts, options_.replicas};
  }

  Result<std::unique_ptr<Session>> connect(const Needs& needs) const override {
    void* module = dlopen(module_path().c_str(), RTLD_NOW);
    void* symbol = module == nullptr ? nullptr : dlsym(module, "connect_yuanrong");
    if (symbol == nullptr) {
      return Error{ErrorCode::kSystem, dlerror()};
    }
    const uint32_t exclusive = kMostExclusiveConnections * options_.hosts / needs.workers;
    std::string error;
    std::unique_ptr<Session> session(reinterpret_cast<decltype(&connect_yuanrong)>(symbol)(
        ports_[needs.host], exclusive, options_.pool_bytes / kBatchesInPool, needs, error));
    if (!session) {
      return Error{ErrorCode::kSystem, "cannot connect to openYuanrong: " + error};
    }
    return session;
  }

  std::optional<Fill> fill() const override { return std::nullopt; }

 private:
  std::string module_path() const { return options_.peers + "/yuanrong_session.so"; }
  std::string folder_of(uint16_t port) const {
    return fmt::format("{}/{}", options_.scratch, port);
  }

  // The first also serves the membership, in place of an etcd.
  Result<> start_daemon() {
    const uint16_t port = ports_.emplace_back(free_port());
    const std::string wheel = options_.peers + "/yuanrong";
    fs::create_directory(folder_of(port));
    std::vector<std::string> argv{
        "env",
        "--chdir=" + folder_of(port),
        "HOME=" + folder_of(port),  // Its files go there by default.
        fmt::format("LD_LIBRARY_PATH={}/lib", wheel),
        wheel + "/datasystem_worker",
        fmt::format("--worker_address=127.0.0.1:{}", port),
        fmt::format("--metastore_address=127.0.0.1:{}", metastore_port_),
        fmt::format("--start_metastore_service={}", ports_.size() == 1),
        fmt::format("--shared_memory_size_mb={}", options_.pool_bytes / kMiB),
        fmt::format("--unix_domain_socket_dir={}/sockets", folder_of(port)),
        fmt::format("--log_dir={}/logs", folder_of(port)),
        fmt::format("--ready_check_path={}/ready", folder_of(port))};
    argv.insert(argv.end(), std::begin(kDaemonFlags), std::end(kDaemonFlags));
    return start_server("owners", with_server_flags(argv),
                        ports_.size() == 1 ? metastore_port_ : port);
  }

  bool is_ready() const {
    return std::ranges::all_of(
        ports_, [&](uint16_t port) { return fs::exists(folder_of(port) + "/ready"); });
  }

  uint16_t metastore_port_ = free_port();
  std::vector<uint16_t> ports_;
};

}  // namespace

Result<std::unique_ptr<Store>> start_yuanrong(const StoreOptions& options) {
  return started(std::make_unique<Yuanrong>(options));
}

}  // namespace poolkv::bench
