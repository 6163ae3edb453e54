#include <fmt/core.h>

#include <thread>

#include "admin/order.h"
#include "admin/status.h"
#include "cli/commands.h"

namespace poolkv::cli {
namespace {

using protocol::Action;

constexpr Duration kOrderPatience = 10s;
constexpr Duration kPollInterval = 100ms;

// Nothing until every shard has been heard, and has heard of the drain.
std::optional<uint64_t> copies_left(const admin::FleetStatus& status, const std::string& name) {
  for (const protocol::OwnerStatus& owner : status.owners) {
    if (owner.member.identity.name == name && status.is_complete() &&
        owner.member.state != protocol::OwnerState::kLive) {
      return owner.copies;
    }
  }
  return std::nullopt;
}

Result<> await_drained(const admin::Access& access, const std::string& name, Duration patience) {
  const Time deadline = Clock::now() + patience;
  while (true) {
    const auto status = admin::fetch_status(access);
    const std::optional<uint64_t> left = status ? copies_left(*status, name) : std::nullopt;
    if (left == 0U) {
      fmt::print("{} holds no saved values any more, and may be stopped.\n", name);
      return {};
    }
    if (Clock::now() > deadline) {
      return Error{ErrorCode::kOutcomeUnknown,
                   fmt::format("{} goes on draining, and still holds {} copies; see in `poolkv "
                               "status` whether enough other machines have room for them",
                               name, left ? std::to_string(*left) : "some")};
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

int send_order(Flags& flags, const Arguments& arguments, const protocol::Order& order) {
  return with_fleet(flags, arguments, [&](const admin::Access& access) {
    return admin::give_order(access, order, kOrderPatience);
  });
}

}  // namespace

int drain(Flags& flags, const Arguments& arguments) {
  protocol::Order order{.action = Action::kDrainOwner};
  Duration patience = 10min;
  flags.add("NAME", order.name, "the owner").required();
  flags.add("--timeout", patience, "how long to wait for its last copy to move");
  return with_fleet(flags, arguments, [&](const admin::Access& access) {
    const Result<> given = admin::give_order(access, order, kOrderPatience);
    return given ? await_drained(access, order.name, patience) : given;
  });
}

int remove_owner(Flags& flags, const Arguments& arguments) {
  protocol::Order order{.action = Action::kRemoveOwner};
  flags.add("NAME", order.name, "the owner; values that only it holds are lost").required();
  return send_order(flags, arguments, order);
}

int add_master(Flags& flags, const Arguments& arguments) {
  protocol::Order order{.action = Action::kAddMaster};
  flags.add("NAME", order.name, "the new master's --name").required();
  flags.add("ADDRESS", order.address, "its HOST:PORT").required();
  return with_fleet(flags, arguments, [&](const admin::Access& access) -> Result<> {
    const auto parts = net::split_address(order.address);
    return parts ? admin::give_order(access, order, kOrderPatience) : parts.error();
  });
}

int remove_master(Flags& flags, const Arguments& arguments) {
  protocol::Order order{.action = Action::kRemoveMaster};
  flags.add("NAME", order.name, "the master").required();
  return send_order(flags, arguments, order);
}

}  // namespace poolkv::cli
