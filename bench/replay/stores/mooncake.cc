#include <fmt/core.h>

#include <fstream>

#include "bench/common/report.h"
#include "bench/replay/stores/loopback.h"
#include "bench/replay/stores/mooncake_session.h"
#include "bench/replay/stores/peer.h"
#include "bench/replay/stores/stores.h"

namespace poolkv::bench {
namespace {

constexpr const char* kFindWheel = R"(
import mooncake, os, sysconfig
print(sysconfig.get_config_var("INSTSONAME"))
print(os.path.dirname(mooncake.__path__[0]))
)";

// journal/peers.md tells how these were chosen. The caller's environment overrides them.
constexpr std::pair<const char*, const char*> kEnvironment[] = {
    {"MC_TCP_BIND_ADDRESS", "127.0.0.1"},
    {"MC_FORCE_TCP", "1"},
    {"MC_TCP_ENABLE_CONNECTION_POOL", "1"},
    {"MC_TCP_SLICE_SIZE", "1048576"},
    // A long chain would overflow its queues, and fail.
    {"MC_TCP_MAX_QUEUED_TRANSFERS_PER_PEER", "65535"},
    {"MC_STORE_CLIENT_METRIC", "0"},
    {"MC_LOG_LEVEL", "ERROR"},
    {"GLOG_minloglevel", "3"},
};

class MooncakeStore final : public Peer {
 public:
  explicit MooncakeStore(const StoreOptions& options)
      : Peer(options), client_{.master_port = free_port(), .replicas = options.replicas} {}

  Result<> start() override {
    for (const auto& [name, value] : kEnvironment) {
      setenv(name, value, /*replace=*/0);
    }
    Result<> started = find_wheel();
    started = started ? start_master() : started;
    for (uint32_t host = 0; started && host < options_.hosts; ++host) {
      started = start_service();
    }
    return started;
  }

  StoreShape shape() const override {
    return {1, options_.hosts, options_.pool_bytes * options_.hosts, options_.replicas};
  }

  Result<std::unique_ptr<Session>> connect(const Needs& needs) const override {
    return connect_mooncake(client_, needs);
  }

  std::optional<Fill> fill() const override {
    const auto bytes =
        ask_number(metrics_port_, "GET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n",
                   "\nmaster_allocated_bytes ");
    if (!bytes) {
      return std::nullopt;
    }
    const double share = ratio(*bytes, shape().total_pool_bytes);
    return Fill{share, share};
  }

 private:
  Result<> find_wheel() {
    const std::string answer_path = options_.scratch + "/wheel.txt";
    const std::string python = program(options_.python);
    if (!Child::exec({python, "-c", kFindWheel}, answer_path).join()) {
      return Error{ErrorCode::kSystem,
                   fmt::format("{} cannot import mooncake; `make peers` installs it", python)};
    }
    std::ifstream answer(answer_path);
    std::getline(answer, client_.libpython);
    std::getline(answer, client_.site_packages);
    return {};
  }

  Result<> start_master() {
    const std::vector<std::string> argv{
        in_wheel("mooncake_master"), "--rpc_address=127.0.0.1",
        fmt::format("--rpc_port={}", client_.master_port), "--metrics_host=127.0.0.1",
        fmt::format("--metrics_port={}", metrics_port_),
        // A block that was read cannot be evicted for this long. The default is most of a run, and
        // at a high load these pools turn over in a second. A read that takes longer fails.
        "--default_kv_lease_ttl=250", "--eviction_high_watermark_ratio=0.95",
        "--eviction_ratio=0.02"};
    return start_server("masters", with_server_flags(argv), client_.master_port);
  }

  Result<> start_service() {
    const uint16_t port = free_port();
    return start_server(
        "owners",
        // Its guide advises huge pages. These need not be reserved beforehand.
        {"env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1", in_wheel("mooncake_client"),
         "--host=127.0.0.1", fmt::format("--port={}", port), "--protocol=tcp",
         "--metadata_server=P2PHANDSHAKE", "--start_offload_rpc_server=false",
         fmt::format("--master_server_address=127.0.0.1:{}", client_.master_port),
         fmt::format("--global_segment_size={}", options_.pool_bytes)},
        port);
  }

  std::string in_wheel(const char* name) const {
    return fmt::format("{}/mooncake/{}", client_.site_packages, name);
  }

  MooncakeClientOptions client_;
  uint16_t metrics_port_ = free_port();
};

}  // namespace

Result<std::unique_ptr<Store>> start_mooncake(const StoreOptions& options) {
  return started(std::make_unique<MooncakeStore>(options));
}

}  // namespace poolkv::bench
