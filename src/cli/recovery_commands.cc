#include <fmt/format.h>

#include "admin/order.h"
#include "admin/order_files.h"
#include "admin/roll_call_text.h"
#include "admin/status.h"
#include "cli/commands.h"

namespace poolkv::cli {
namespace {

constexpr const char* kStepsToFormat =
    R"(A fleet that has lost most of a group's disks is formatted anew, and every value is lost. If the
right disks can be put back, do that instead: `poolkv status` says which are missing.

  1. Stop every master.
  2. Empty each master's --data-dir.
  3. On each master's host, run `poolkv-master --format`, with the same --masters and settings.
  4. Start the masters. The owners join the new fleet by themselves.
  5. Only if most masters now have other addresses, or are left out: give the owners the new
     --masters, and restart them.

docs/operating/kubernetes.md has the same steps for the Helm chart.
)";

struct RecoveryFlags {
  explicit RecoveryFlags(Flags& flags) {
    flags.add("--without", order.masters,
              "masters whose disks are gone for good; make sure that those are off");
    flags.add("--without-owners", order.owners, "owners that are gone for good");
    flags.add("--timeout", patience, "how long to wait for the master's roll call; at least 5s");
  }

  protocol::RecoveryOrder order;
  Duration patience = 30s;
};

Result<> recover_here(const std::string& data_dir, const RecoveryFlags& given) {
  if (given.order.masters.empty() && given.order.owners.empty()) {
    return Error{ErrorCode::kInvalidArgument,
                 "say who is gone, with --without or --without-owners"};
  }
  const Result<std::string> master = admin::recover_through(data_dir, given.order, given.patience);
  if (!master) {
    return master.error();
  }
  fmt::print(
      "{} waits for nobody now. Do the same on every other waiting master's host. Then replace or "
      "remove the nodes that are gone.\n",
      *master);
  return {};
}

Result<> print_recovery_commands(const admin::Access& access) {
  const Result<admin::FleetStatus> status = admin::fetch_status(access);
  if (!status) {
    return status.error();
  }
  bool has_printed = false;
  for (const protocol::RollCall& call : status->roll_calls) {
    if (call.can_be_excused) {
      fmt::print("{}  # on the host of {}\n", admin::command_for(call.awaited), call.master);
      has_printed = true;
    }
  }
  return Error{ErrorCode::kRefused,
               fmt::format("nothing was recovered, since a master takes this order only on its own "
                           "host, through --data-dir; {}",
                           has_printed ? "run those commands only if the nodes are gone for good"
                                       : "no master seems to need one, so see `poolkv status`")};
}

Result<> order_to_reclaim(const admin::Access& access, Duration patience) {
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
  Result<> given = admin::give_order(access, {protocol::Action::kReclaimDisks}, patience);
  if (given) {
    fmt::print("{} owners reclaim their disks. One that starts later needs the order again.\n",
               heirs);
  }
  return given;
}

}  // namespace

int recover(Flags& flags, const Arguments& arguments) {
  std::string data_dir;
  flags.add("--data-dir", data_dir,
            "the waiting master's, on this host; without it, the commands are only printed");
  RecoveryFlags given(flags);
  FleetFlags fleet(flags);
  if (const auto status = flags.parse(arguments)) {
    return *status;
  }
  return exit_status(data_dir.empty() ? fleet.run(print_recovery_commands)
                                      : recover_here(data_dir, given));
}

int reclaim_disks(Flags& flags, const Arguments& arguments) {
  Duration patience = 10s;
  flags.add("--timeout", patience, "how long to wait for the masters");
  return with_fleet(flags, arguments, [&](const admin::Access& access) {
    return order_to_reclaim(access, patience);
  });
}

// It takes the flags of release 0.1, so that a script is told the steps too.
int reset(Flags& flags, const Arguments& arguments) {
  RecoveryFlags unused(flags);
  FleetFlags unused_too(flags);
  if (const auto status = flags.parse(arguments)) {
    return *status;
  }
  fmt::print("{}", kStepsToFormat);
  return complain(
      {ErrorCode::kRefused, "nothing was reset; take those steps on the masters' hosts"});
}

}  // namespace poolkv::cli
