#include "cli/commands.h"
#include "cli/local/cluster.h"
#include "service/daemon.h"

namespace poolkv::cli {
namespace {

Result<admin::Access> access_by_dir(const std::string& dir) {
  const Result<local::Cluster> cluster = local::read_cluster(dir);
  return cluster ? cluster->access() : cluster.error();
}

Result<admin::Access> access_by_address(const std::vector<std::string>& masters,
                                        const std::string& credentials) {
  const auto parsed = service::parse_masters(masters);
  const auto loaded =
      credentials.empty() ? net::Credentials() : net::Credentials::load(credentials);
  if (!parsed || !loaded) {
    return parsed ? loaded.error() : parsed.error();
  }
  return admin::Access{service::addresses_of(*parsed), *loaded, credentials};
}

}  // namespace

int with_fleet(Flags& flags, const Arguments& arguments,
               const std::function<Result<>(const admin::Access&)>& body) {
  std::string dir;
  std::vector<std::string> masters;
  std::string credentials;
  flags.add("--dir", dir, "the folder of a cluster that `poolkv up` started");
  flags.add("--masters", masters, "or else one or more masters, as HOST:PORT")
      .or_from("POOLKV_MASTERS");
  flags.add("--credentials", credentials, "with --masters: the operator's credentials")
      .or_from("POOLKV_CREDENTIALS");
  if (const auto status = flags.parse(arguments)) {
    return *status;
  }
  if (dir.empty() && masters.empty()) {
    return complain({ErrorCode::kInvalidArgument, "say which fleet, with --dir or --masters"});
  }
  const auto access = dir.empty() ? access_by_address(masters, credentials) : access_by_dir(dir);
  return exit_status(access ? body(*access) : access.error());
}

}  // namespace poolkv::cli
