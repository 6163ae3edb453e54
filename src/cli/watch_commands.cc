#include <fmt/format.h>

#include <thread>

#include "admin/event_follower.h"
#include "admin/json.h"
#include "cli/commands.h"
#include "cli/status_text.h"
#include "protocol/timing.h"

namespace poolkv::cli {

namespace {

// A proof takes two answers from the root, which the owners of a large fleet get a second apart.
constexpr Duration kTimeForProofs = 3s;

bool is_live(const admin::FleetStatus& status, const std::string& name) {
  const auto is_that_owner = [&](const protocol::OwnerStatus& owner) {
    return owner.member.identity.name == name && owner.member.state == protocol::OwnerState::kLive;
  };
  const auto is_that_master = [&](const admin::MasterSummary& master) {
    return master.info.name == name && master.state == admin::MasterState::kLive;
  };
  return std::ranges::any_of(status.owners, is_that_owner) ||
         std::ranges::any_of(status.masters, is_that_master);
}

// An owner that died just before the wait began counts as live for a while yet, and its values as
// whole. So every owner must prove that it has run since.
Result<> check_health(const admin::Access& access, const std::string& name, Time began) {
  const Duration waited = Clock::now() - began;
  const Result<admin::FleetStatus> status = admin::fetch_status(access);
  if (!status) {
    return status.error();
  }
  std::vector<std::string> problems = status->problems(waited);
  if (!name.empty() && !is_live(*status, name)) {
    problems.push_back("there is no live node named " + name);
  }
  return problems.empty() ? Result<>()
                          : Error{ErrorCode::kRetry,
                                  fmt::format("gave up waiting: {}", fmt::join(problems, "; "))};
}

}  // namespace

Result<admin::FleetStatus> fetch_fresh_status(const admin::Access& access, Duration patience) {
  std::this_thread::sleep_for(protocol::kRenewalInterval * 5 / 4);
  return admin::fetch_status(access, patience);
}

int status(Flags& flags, const Arguments& arguments) {
  // Gives output that a program can read; there is no gain to measure, and no journal entry. Off,
  // since people read the status more often. Turn it on in a script.
  bool json = false;
  Duration patience = 2s;
  flags.add("--json", json, "print JSON");
  flags.add("--timeout", patience, "how long to wait for every shard's leader");
  return with_fleet(flags, arguments, [&](const admin::Access& access) -> Result<> {
    const Result<admin::FleetStatus> status = fetch_fresh_status(access, patience);
    if (!status) {
      return status.error();
    }
    fmt::print("{}", json ? admin::to_json(*status) + "\n" : status_text(*status));
    return {};
  });
}

int wait(Flags& flags, const Arguments& arguments) {
  std::string name;
  Duration patience = 10min;
  flags.add("NAME", name, "a master or an owner");
  flags.add("--timeout", patience, "how long to wait; at least 3s");
  return with_fleet(flags, arguments, [&](const admin::Access& access) {
    const Time began = Clock::now();
    const Time deadline = began + std::max(patience, kTimeForProofs);
    Result<> health = check_health(access, name, began);
    while (!health && Clock::now() < deadline) {
      std::this_thread::sleep_for(100ms);
      health = check_health(access, name, began);
    }
    return health;
  });
}

int events(Flags& flags, const Arguments& arguments) {
  const auto print = [](const admin::EventOrGap& item) { std::puts(admin::to_json(item).c_str()); };
  const auto flush = [] { return std::fflush(stdout) == 0; };
  const auto announce = [] { remark("following every shard"); };
  const auto warn = [](const std::string& why) { remark(why); };
  return with_fleet(flags, arguments, [&](const admin::Access& access) {
    return admin::follow_events(access, {print, flush, announce, warn});
  });
}

}  // namespace poolkv::cli
