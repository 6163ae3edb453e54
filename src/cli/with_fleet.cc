#include <charconv>

#include "admin/status.h"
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
  return admin::Access{service::addresses_of(*parsed), *loaded};
}

}  // namespace

FleetIdFlag::FleetIdFlag(Flags& flags) {
  flags.add("--fleet", text_, "heed only the fleet with this id, which `poolkv status` prints")
      .or_from("POOLKV_FLEET")
      .never_empty();
}

Result<protocol::FleetId> parse_fleet_id(std::string_view flag, const std::string& text) {
  uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, 16);
  const protocol::FleetId fleet{number};
  if (number == 0 || admin::name_of(fleet) != text) {
    return Error{
        ErrorCode::kInvalidArgument,
        std::string(flag) + " must be the 16 hexadecimal digits that `poolkv status` prints"};
  }
  return fleet;
}

Result<protocol::FleetId> FleetIdFlag::id() const {
  return text_.empty() ? protocol::FleetId{} : parse_fleet_id("--fleet", text_);
}

FleetFlags::FleetFlags(Flags& flags) : fleet_(flags) {
  flags.add("--dir", dir_, "the folder of a cluster that `poolkv up` started").never_empty();
  flags.add("--masters", masters_, "or else one or more masters, as HOST:PORT")
      .or_from("POOLKV_MASTERS");
  flags.add("--credentials", credentials_, "with --masters: the operator's credentials")
      .or_from("POOLKV_CREDENTIALS");
}

Result<> FleetFlags::run(const std::function<Result<>(const admin::Access&)>& body) const {
  if (dir_.empty() && masters_.empty()) {
    return Error{ErrorCode::kInvalidArgument, "say which fleet, with --dir or --masters"};
  }
  const Result<protocol::FleetId> fleet = fleet_.id();
  auto access = dir_.empty() ? access_by_address(masters_, credentials_) : access_by_dir(dir_);
  if (!fleet || !access) {
    return fleet ? access.error() : fleet.error();
  }
  access->fleet = *fleet;
  return body(*access);
}

int with_fleet(Flags& flags, const Arguments& arguments,
               const std::function<Result<>(const admin::Access&)>& body) {
  FleetFlags fleet(flags);
  const auto status = flags.parse(arguments);
  return status ? *status : exit_status(fleet.run(body));
}

}  // namespace poolkv::cli
