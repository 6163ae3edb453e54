#include <fmt/format.h>

#include "admin/recovery.h"
#include "cli/commands.h"

namespace poolkv::cli {
namespace {

constexpr Duration kElectionPatience = 30s;
constexpr const char* kWithout =
    "masters whose disks are gone for good; make sure that those are off";
constexpr const char* kWithoutOwners = "owners that are down, and so cannot be asked";
constexpr const char* kTimeout = "how long to wait for the groups to elect leaders";

}  // namespace

int recover(Flags& flags, const Arguments& arguments) {
  admin::Gone gone;
  Duration patience = kElectionPatience;
  flags.add("--without", gone.masters, kWithout).required();
  flags.add("--without-owners", gone.owners, kWithoutOwners);
  flags.add("--timeout", patience, kTimeout);
  return with_fleet(flags, arguments, [&](const admin::Access& access) {
    Result<> done = admin::recover(access, gone, patience);
    if (done) {
      fmt::print("Recovered. Unless that is done, replace {}, or run `poolkv remove-master`.\n",
                 fmt::join(gone.masters, " and "));
    }
    return done;
  });
}

int reset(Flags& flags, const Arguments& arguments) {
  admin::Gone gone;
  Duration patience = kElectionPatience;
  flags.add("--without", gone.masters, kWithout);
  flags.add("--without-owners", gone.owners, kWithoutOwners);
  flags.add("--timeout", patience, kTimeout);
  return with_fleet(flags, arguments, [&](const admin::Access& access) -> Result<> {
    const Result<std::vector<GroupId>> groups = admin::reset(access, gone, patience);
    if (!groups) {
      return groups.error();
    }
    if (groups->front() == kRootGroup) {
      fmt::print(
          "The root was lost, so the whole fleet has started again empty. Every value is gone, "
          "and the owners join it by themselves.\n");
      return {};
    }
    std::vector<uint16_t> numbers;
    std::ranges::transform(*groups, std::back_inserter(numbers), raw<GroupId>);
    fmt::print("These shards have started again empty, and all their values are gone: {}.\n",
               fmt::join(numbers, ", "));
    return {};
  });
}

}  // namespace poolkv::cli
