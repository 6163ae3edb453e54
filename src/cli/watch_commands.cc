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
  return with_fleet(flags, arguments, [&](const admin::Access& access) -> Result<> {
    admin::Session session(access);
    std::set<std::tuple<GroupId, LogIndex, uint32_t>> seen;
    session.on_connected = [&](LinkId link) {
      session.send(link, protocol::Subscribe{});
      session.send(link, protocol::AskStatus{});
    };
    session.on_message = [&](LinkId, const protocol::FromMaster& message) {
      const auto* event = std::get_if<protocol::Event>(&message);
      if (event != nullptr && seen.emplace(event->group, event->index, event->ordinal).second) {
        fmt::print("{}\n", admin::to_json(*event));
      }
    };
    session.run_until([] { return std::fflush(stdout) != 0; }, Time::max());
    return {};
  });
}

}  // namespace poolkv::cli
