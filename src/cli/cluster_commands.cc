#include <fmt/core.h>

#include <iterator>
#include <sstream>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/local/launch.h"
#include "net/io/timer.h"
#include "service/daemon.h"
#include "service/units.h"

namespace poolkv::cli {
namespace {

constexpr unsigned kMaxLocalNodes = 2000;

std::vector<std::string> words_of(const std::string& text) {
  std::istringstream stream(text);
  return {std::istream_iterator<std::string>(stream), {}};
}

Result<> parse_pools(const std::vector<std::string>& texts, std::vector<uint64_t>& pools) {
  if (!texts.empty()) {
    pools.clear();
  }
  for (const std::string& text : texts) {
    const Result<uint64_t> size = service::parse_size(text);
    if (!size) {
      return Error{ErrorCode::kInvalidArgument, "--pool: " + size.error().message};
    }
    pools.push_back(*size);
  }
  return {};
}

void announce(const local::Cluster& cluster) {
  fmt::print("{} masters and {} owners are running.\n", cluster.masters.size(),
             cluster.owners.size());
  fmt::print("  to use it:   export POOLKV_SOCKET={}\n", shell_word(cluster.owners.front().socket));
  fmt::print("  to watch it: poolkv status --dir {}, or http://{}/\n", shell_word(cluster.dir),
             cluster.masters.front().http);
  fmt::print("  to stop it:  poolkv down --dir {}\n", shell_word(cluster.dir));
  std::fflush(stdout);
}

// Until Ctrl-C, or until `poolkv down` has been run elsewhere.
Result<> stay_with(const local::Cluster& cluster) {
  net::EventLoop loop;
  const service::StopSignals signals(loop, [&] { loop.stop(); });
  announce(cluster);
  const net::Timer watch(loop, 200ms, [&] {
    if (local::find_processes(cluster.nodes()).empty()) {
      loop.stop();
    }
  });
  loop.run();
  return local::stop(cluster);
}

}  // namespace

int up(Flags& flags, const Arguments& arguments) {
  local::LaunchOptions options;
  protocol::Settings& settings = options.settings;
  std::vector<std::string> pools;
  std::string master_flags;
  std::string owner_flags;
  std::string trust_memory;
  // Saves each new link a handshake of 1.2 ms. Off, since any local user could then join the
  // cluster or give it orders. Turn it on to look at the traffic, on a machine that is yours alone.
  // See journal/securing-links.md.
  bool no_tls = false;
  // Saves a small process for each owner, and has a killed owner's values repaired sooner. Off,
  // since every restart then empties a pool. Turn it on to see a fleet without keepers. See
  // journal/keeping-the-pool.md.
  bool no_keepers = false;
  // Gives the terminal back; there is no gain to measure, and no journal entry. Off, so that Ctrl-C
  // leaves nothing running. Turn it on in a script, and end with `poolkv down`.
  bool detach = false;
  flags.add("--dir", options.dir, "a folder for the cluster's files").required();
  flags.add("--masters", options.masters, "how many masters", 1, kMaxLocalNodes);
  flags.add("--owners", options.owners, "how many owners", 1, kMaxLocalNodes);
  flags.add("--zones", options.zones, "how many zones the nodes take in turn; 0 for none");
  flags.add("--pool", pools, "each owner's pool, or sizes to take in turn (256MiB)");
  flags.add_size("--disk", options.disk_bytes, "each owner's disk, inside --dir; 0 for none");
  flags.add("--drives", options.drives, "how many drives of that size each owner has", 1,
            protocol::kMostDrives);
  flags.add("--replicas", settings.replicas, "copies of each value", 1, protocol::kMaxReplicas);
  flags.add("--detach", detach, "return once puts succeed, and leave the cluster running");
  flags.add("--shards", settings.shards, "how many shards", 1);
  flags.add("--shard-replicas", settings.shard_replicas,
            "masters in each shard; 0 for the default");
  flags.add("--accept-loss-by-a-minority", settings.accepts_loss_by_a_minority,
            "allow too few --shard-replicas to outlive any minority of the masters");
  flags.add_size("--max-value", settings.max_value_bytes, "the largest value");
  flags.add("--no-tls", no_tls, "make no credentials, and encrypt nothing");
  flags.add("--no-keepers", no_keepers, "let each pool end with its owner");
  flags.add_choice("--trust-memory", trust_memory, {"auto", "yes", "no"},
                   "whether views go unverified (auto)");
  flags.add("--master-flags", master_flags, "more flags for each master, with spaces between");
  flags.add("--owner-flags", owner_flags, "more flags for each owner, with spaces between");
  flags.add("--timeout", options.patience, "how long the start may take");
  if (const auto status = flags.parse(arguments)) {
    return *status;
  }
  if (auto parsed = parse_pools(pools, options.pools); !parsed) {
    return exit_status(parsed);
  }
  if (options.drives > 1 && options.disk_bytes == 0) {
    return service::complain(
        {ErrorCode::kInvalidArgument, "--drives needs --disk, the size of each"});
  }
  options.tls = !no_tls;
  options.keepers = !no_keepers;
  options.master_flags = words_of(master_flags);
  options.owner_flags = words_of(owner_flags);
  if (!trust_memory.empty()) {
    options.owner_flags.push_back("--trust-memory=" + trust_memory);
  }
  options.lifetime = detach ? local::Lifetime::kDetached : local::Lifetime::kWithCaller;
  const Result<local::Cluster> cluster = local::launch(options);
  if (!cluster) {
    return complain(cluster.error());
  }
  if (!detach) {
    return exit_status(stay_with(*cluster));
  }
  announce(*cluster);
  return 0;
}

int down(Flags& flags, const Arguments& arguments) {
  std::string dir;
  flags.add("--dir", dir, "the folder that `poolkv up` was given").required();
  if (const auto status = flags.parse(arguments)) {
    return *status;
  }
  const Result<local::Cluster> cluster = local::read_cluster(dir);
  return exit_status(cluster ? local::stop(*cluster) : cluster.error());
}

int credentials(Flags& flags, const Arguments& arguments) {
  std::string folder;
  uint16_t days = 3650;
  flags.add("FOLDER", folder, "a new folder to write them in").required();
  flags.add("--days", days, "how long they are good for", 1);
  if (const auto status = flags.parse(arguments)) {
    return *status;
  }
  const Result<> issued = net::issue_credentials(folder, days);
  if (issued) {
    fmt::print(
        "Give {0}/master to the masters, {0}/owner to the owners and {0}/monitor to Prometheus. "
        "Keep {0}/operator.\n",
        folder);
  }
  return exit_status(issued);
}

}  // namespace poolkv::cli
