#include "admin/status.h"
#include "bench/common/report.h"
#include "bench/replay/stores/node_faults.h"
#include "bench/replay/stores/poolkv_session.h"
#include "bench/replay/stores/stores.h"
#include "cli/local/launch.h"

namespace poolkv::bench {
namespace {

enum class Reads : uint8_t { kViews, kCopies };

class PoolkvStore final : public Store {
 public:
  PoolkvStore(local::Cluster cluster, local::Lifetime lifetime, Reads reads)
      : cluster_(std::move(cluster)),
        lifetime_(lifetime),
        reads_(reads),
        faults_(cluster_, lifetime),
        disks_(cluster_.owners.size()) {}

  ~PoolkvStore() override {
    faults_.end();
    if (lifetime_ == local::Lifetime::kWithCaller) {
      (void)local::stop(cluster_);  // Whatever is left ends with this process.
    }
  }

  Result<> learn_shape() {
    const Result<admin::FleetStatus> fleet = status(10s);
    if (!fleet) {
      return fleet.error();
    }
    shape_.masters = cluster_.masters.size();
    shape_.hosts = cluster_.owners.size();
    shape_.replicas = fleet->settings.replicas;
    for (const protocol::OwnerStatus& owner : fleet->owners) {
      shape_.total_pool_bytes += owner.member.identity.pool_bytes;
      shape_.total_disk_bytes += owner.member.identity.disk_bytes;
    }
    if (shape_.hosts == 0 || shape_.total_pool_bytes == 0) {
      return Error{ErrorCode::kInvalidArgument, "the cluster has no owners; see `poolkv status`"};
    }
    return {};
  }

  StoreShape shape() const override { return shape_; }

  std::vector<StoreProcess> processes() const override {
    std::vector<StoreProcess> processes;
    for (const local::Node& node : cluster_.nodes()) {
      if (node.pid > 0) {
        processes.push_back({node.socket.empty() ? "masters" : "owners", node.pid});
      }
    }
    return processes;
  }

  Result<std::unique_ptr<Session>> connect(const Needs& needs) const override {
    const std::string& socket = cluster_.owners[needs.host].socket;
    return reads_ == Reads::kViews ? connect_poolkv(socket)
                                   : connect_poolkv_with_copies(socket, needs);
  }

  std::optional<Fill> fill() const override {
    const Result<admin::FleetStatus> fleet = status(300ms);
    if (!fleet || !fleet->root_has_leader) {
      return std::nullopt;
    }
    uint64_t pools = 0;
    uint64_t saved = 0;
    uint64_t cached = 0;
    for (const protocol::OwnerStatus& owner : fleet->owners) {
      note_disk_use(owner);
      if (owner.member.state == protocol::OwnerState::kLive) {
        pools += owner.member.identity.pool_bytes;
        saved += owner.report.saved_bytes;
        cached += owner.report.cached_bytes;
      }
    }
    return Fill{ratio(saved + cached, pools), ratio(saved, pools)};
  }

  std::optional<double> local_hit_share() const override {
    if (reads_ == Reads::kViews) {
      return std::nullopt;
    }
    const Result<admin::FleetStatus> fleet = status(300ms);
    if (!fleet) {
      return std::nullopt;
    }
    uint64_t local = 0;
    uint64_t remote = 0;
    for (const protocol::OwnerStatus& owner : fleet->owners) {
      local += owner.report.local_hits;
      remote += owner.report.remote_hits;
    }
    return ratio(local, local + remote);
  }

  DiskUse disk_use() const override {
    DiskUse total;
    for (const DiskCounters& disk : disks_) {
      total = total + disk.earlier + disk.latest;
    }
    return total;
  }

  bool keeps_pins() const override { return true; }
  Result<Victim> inflict(const Fault& fault) override { return faults_.inflict(fault); }
  void sustain_faults() override { faults_.sustain(); }

 private:
  // An owner's counters begin again with each of its incarnations.
  struct DiskCounters {
    Incarnation incarnation;
    DiskUse latest;
    DiskUse earlier;
  };

  void note_disk_use(const protocol::OwnerStatus& owner) const {
    const auto node =
        std::ranges::find(cluster_.owners, owner.member.identity.name, &local::Node::name);
    if (node == cluster_.owners.end()) {
      return;
    }
    DiskCounters& counters = disks_[node - cluster_.owners.begin()];
    if (owner.report.incarnation > counters.incarnation) {
      counters = {owner.report.incarnation, {}, counters.earlier + counters.latest};
    }
    if (const protocol::DiskReport& disk = owner.report.disk;
        owner.report.incarnation == counters.incarnation) {
      counters.latest = {disk.hits, disk.written_bytes, disk.skipped_bytes};
    }
  }

  Result<admin::FleetStatus> status(Duration patience) const {
    const Result<admin::Access> access = cluster_.access();
    return access ? admin::fetch_status(*access, patience) : access.error();
  }

  local::Cluster cluster_;
  local::Lifetime lifetime_;
  Reads reads_;
  NodeFaults faults_;
  StoreShape shape_;
  SharedArray<DiskCounters> disks_;
};

Result<std::unique_ptr<Store>> store_of(Result<local::Cluster> cluster, local::Lifetime lifetime,
                                        Reads reads) {
  if (!cluster) {
    return cluster.error();
  }
  local::refresh_pids(*cluster);
  auto store = std::make_unique<PoolkvStore>(std::move(*cluster), lifetime, reads);
  if (const Result<> learnt = store->learn_shape(); !learnt) {
    return learnt.error();
  }
  return {std::move(store)};
}

Result<std::unique_ptr<Store>> launch_store(const StoreOptions& options, Reads reads) {
  local::LaunchOptions launch{.dir = options.scratch,
                              .masters = options.masters,
                              .owners = options.hosts,
                              .pools = {options.pool_bytes},
                              .disk_bytes = options.disk_bytes,
                              .settings = {.replicas = static_cast<uint8_t>(options.replicas)},
                              .owner_flags = options.server_flags,
                              .programs = options.programs};
  if (options.disk_write_limit > 0) {
    launch.owner_flags.push_back("--disk-write-limit=" + std::to_string(options.disk_write_limit));
  }
  return store_of(local::launch(launch), launch.lifetime, reads);
}

}  // namespace

Result<std::unique_ptr<Store>> start_poolkv(const StoreOptions& options) {
  return launch_store(options, Reads::kViews);
}

Result<std::unique_ptr<Store>> start_poolkv_with_copies(const StoreOptions& options) {
  return launch_store(options, Reads::kCopies);
}

Result<std::unique_ptr<Store>> attach_poolkv(const std::string& dir) {
  return store_of(local::read_cluster(dir), local::Lifetime::kDetached, Reads::kViews);
}

}  // namespace poolkv::bench
