#include <fmt/core.h>

#include "admin/json.h"
#include "cli/commands.h"
#include "cli/status_text.h"

namespace poolkv::cli {

int status(Flags& flags, const Arguments& arguments) {
  bool json = false;
  Duration patience = 2s;
  flags.add("--json", json, "print JSON");
  flags.add("--timeout", patience, "how long to wait for every shard's leader");
  return with_fleet(flags, arguments, [&](const admin::Access& access) -> Result<> {
    const Result<admin::FleetStatus> status = admin::fetch_status(access, patience);
    if (!status) {
      return status.error();
    }
    fmt::print("{}", json ? admin::to_json(*status) + "\n" : status_text(*status));
    return {};
  });
}

int events(Flags& flags, const Arguments& arguments) {
  const auto print = [](const admin::EventOrGap& item) { std::puts(admin::to_json(item).c_str()); };
  const auto flush = [] { return std::fflush(stdout) == 0; };
  const auto announce = [] { fmt::print(stderr, "poolkv: following every shard\n"); };
  return with_fleet(flags, arguments, [&](const admin::Access& access) {
    return admin::follow_events(access, print, flush, announce);
  });
}

}  // namespace poolkv::cli
