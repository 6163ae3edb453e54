#include <fmt/format.h>

#include "admin/order.h"
#include "admin/order_files.h"
#include "admin/status.h"
#include "cli/commands.h"

namespace poolkv::cli {
namespace {

Result<> recover_here(const std::string& data_dir, const protocol::RecoveryOrder& order,
                      const Result<protocol::FleetId>& fleet, Duration patience) {
  if (!fleet) {
    return fleet.error();
  }
  if (order.masters.empty() && order.owners.empty()) {
    return Error{ErrorCode::kInvalidArgument,
                 "say who is gone, with --without or --without-owners"};
  }
  const Result<std::string> master = admin::recover_through(data_dir, order, patience, *fleet);
  if (!master) {
    return master.error();
  }
  fmt::print(
      "{} waits for nobody now. Do the same on every other waiting master's host. Then replace or "
      "remove the nodes that are gone.\n",
      *master);
  return {};
}

Result<> order_to_reclaim(const admin::Access& access, bool is_forced, Duration patience) {
  const Result<admin::FleetStatus> status = fetch_fresh_status(access, patience);
  if (!status) {
    return status.error();
  }
  // Not by their reports, which a new leader of the root has yet to hear.
  const size_t heirs = std::ranges::count_if(status->owners, protocol::is_reclaiming,
                                             &protocol::OwnerStatus::member);
  if (heirs == 0 && status->is_complete()) {
    fmt::print("No owner waits for this order.\n");
    return {};
  }
  Result<> given = admin::give_order(
      access, {.action = protocol::Action::kReclaimDisks, .is_forced = is_forced}, patience);
  if (given) {
    fmt::print("{} owners reclaim their disks. One that starts later needs the order again.\n",
               heirs);
  }
  return given;
}

Result<> order_to_erase(const admin::Access& access, protocol::FleetId fleet, Duration patience) {
  Result<> given = admin::give_order(
      access, {.action = protocol::Action::kEraseDisks, .former_fleet = fleet}, patience);
  if (given) {
    fmt::print("Owners now empty and use their disks of fleet {}, also those that start later.\n",
               admin::name_of(fleet));
  }
  return given;
}

}  // namespace

int recover(Flags& flags, const Arguments& arguments) {
  std::string data_dir;
  protocol::RecoveryOrder order;
  Duration patience = 30s;
  flags.add("--data-dir", data_dir, "the waiting master's, on this host").required();
  flags.add("--without", order.masters,
            "masters whose disks are gone for good; make sure that those are off");
  flags.add("--without-owners", order.owners, "owners that are gone for good");
  flags.add("--timeout", patience, "how long to wait for the master's roll call; at least 5s");
  const FleetFlags fleet(flags);  // Scripts give them all to every command. Only the id is used.
  if (const auto status = flags.parse(arguments)) {
    return *status;
  }
  return exit_status(recover_here(data_dir, order, fleet.fleet_id(), patience));
}

int reclaim_disks(Flags& flags, const Arguments& arguments) {
  Duration patience = 10s;
  flags.add("--timeout", patience, "how long to wait for the masters");
  bool is_forced = false;
  flags.add("--force", is_forced,
            "even without some owners, which alone might know that the masters are on backups");
  return with_fleet(flags, arguments, [&](const admin::Access& access) {
    return order_to_reclaim(access, is_forced, patience);
  });
}

int erase_disks(Flags& flags, const Arguments& arguments) {
  std::string former;
  flags.add("FLEET", former, "the former fleet's id, which `poolkv status` prints").required();
  Duration patience = 10s;
  flags.add("--timeout", patience, "how long to wait for the masters");
  return with_fleet(flags, arguments, [&](const admin::Access& access) -> Result<> {
    const Result<protocol::FleetId> fleet = parse_fleet_id("FLEET", former);
    return fleet ? order_to_erase(access, *fleet, patience) : fleet.error();
  });
}

}  // namespace poolkv::cli
