#include "cli/local/launch.h"

#include <fmt/format.h>
#include <poolkv/client.h>

#include <filesystem>
#include <thread>

#include "admin/status.h"

namespace poolkv::local {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kProbeTimeout = 2s;
constexpr const char* kProbeKey = "poolkv up";

Result<> clear_out(const std::string& dir) {
  const Result<Cluster> old = read_cluster(dir);
  if (!old) {
    return {};
  }
  if (!find_processes(old->nodes()).empty()) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("a cluster is running in {0}; stop it with `poolkv down --dir {0}`, "
                             "or choose another --dir",
                             dir)};
  }
  std::error_code shows_in_the_next_step;
  fs::remove_all(dir + "/credentials", shows_in_the_next_step);
  for (const Node& master : old->masters) {
    if (fs::path(master.data_dir).parent_path() == dir) {
      fs::remove_all(master.data_dir, shows_in_the_next_step);
    }
  }
  return {};
}

Result<> format_disks(const Cluster& cluster, const protocol::Settings& settings) {
  std::vector<Node> formats;
  for (const Node& master : cluster.masters) {
    formats.push_back(plan_format(master, settings));
    if (auto started = start_node(formats.back(), Lifetime::kWithCaller); !started) {
      return started;
    }
  }
  for (const Node& format : formats) {
    if (auto done = await_success(format); !done) {
      return done;
    }
  }
  return {};
}

Result<> start_all(Cluster& cluster, Lifetime lifetime) {
  for (std::vector<Node>* nodes : {&cluster.masters, &cluster.owners}) {
    for (Node& node : *nodes) {
      if (auto started = start_node(node, lifetime); !started) {
        return started;
      }
    }
  }
  return write_cluster(cluster);
}

Result<> check_health(const Cluster& cluster) {
  const Result<admin::Access> access = cluster.access();
  const auto status = access ? admin::fetch_status(*access, 0s) : access.error();
  if (!status) {
    return status.error();
  }
  if (const auto problems = status->problems(); !problems.empty()) {
    return Error{ErrorCode::kRetry, problems.front()};
  }
  if (status->owners.size() < cluster.owners.size()) {
    return Error{ErrorCode::kRetry, "not every owner has joined"};
  }
  return {};
}

Result<> look_up_probe(Client& client) {
  const auto placement = client.where(kProbeKey, kProbeTimeout);
  return placement ? Result<>() : placement.error();
}

Result<> put_and_delete_probe(Client& client) {
  const Result<> put = client.put(kProbeKey, as_bytes("?"), {}, kProbeTimeout);
  return put ? client.delete_(kProbeKey, kProbeTimeout) : put;
}

Result<> as_worker_of(const Node& owner, Result<> action(Client&)) {
  Result<Client> client = Client::connect(owner.socket, kProbeTimeout);
  return client ? action(*client) : client.error();
}

// Tries until it succeeds, a node stops, or the time is up.
Result<> await(const Cluster& cluster, Time deadline, const std::function<Result<>()>& attempt) {
  while (true) {
    const Result<> result = attempt();
    if (result) {
      return {};
    }
    for (const Node& node : cluster.nodes()) {
      if (auto running = check_running(node); !running) {
        return running;
      }
    }
    if (Clock::now() > deadline) {
      return Error{ErrorCode::kSystem, fmt::format("the cluster did not come up: {}\nIts logs are "
                                                   "in {}",
                                                   result.error().message, cluster.dir)};
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<> bring_up(Cluster& cluster, const LaunchOptions& options) {
  const Time deadline = Clock::now() + options.patience;
  Result<> done = write_cluster(cluster);  // First, so that a failed start can be cleared out.
  if (done && options.tls) {
    done = net::issue_credentials(cluster.dir + "/credentials");
  }
  if (done) {
    done = format_disks(cluster, options.settings);
  }
  if (done) {
    done = start_all(cluster, options.lifetime);
  }
  if (done) {
    done = await(cluster, deadline, [&] { return check_health(cluster); });
  }
  // An owner that has yet to reach the probe's shard would hear nothing of the copy that it holds,
  // and keep it for a whole placement lease.
  for (const auto step : {look_up_probe, put_and_delete_probe}) {
    for (size_t i = 0; done && i < cluster.owners.size(); ++i) {
      done = await(cluster, deadline, [&] { return as_worker_of(cluster.owners[i], step); });
    }
  }
  return done;
}

}  // namespace

Result<Cluster> launch(LaunchOptions options) {
  if (options.owners < options.settings.replicas) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{} replicas need as many machines, and each owner stands for one; "
                             "raise --owners from {}, or lower --replicas",
                             options.settings.replicas, options.owners)};
  }
  std::error_code error;
  fs::create_directories(options.dir, error);
  if (error) {
    return Error{ErrorCode::kSystem, "cannot create " + options.dir + ": " + error.message()};
  }
  options.dir = fs::canonical(options.dir);
  if (auto cleared = clear_out(options.dir); !cleared) {
    return cleared.error();
  }
  PortPicker ports;
  Cluster cluster = plan_cluster(options, ports);
  if (auto done = bring_up(cluster, options); !done) {
    (void)stop(cluster);  // The first error is the one to tell.
    return done.error();
  }
  return cluster;
}

Result<> stop(const Cluster& cluster) {
  Result<> killed = kill_nodes(cluster.nodes());
  for (const Node& owner : cluster.owners) {
    if (std::error_code ignored; killed && fs::is_socket(owner.socket, ignored)) {
      fs::remove(owner.socket, ignored);
    }
  }
  return killed;
}

}  // namespace poolkv::local
