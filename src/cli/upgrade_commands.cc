#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/upgrade.h"
#include "cli/commands.h"

namespace poolkv::cli {
namespace {

constexpr Duration kFinishPatience = 30s;

nlohmann::ordered_json formats_as_json(const std::vector<protocol::NodeFormat>& nodes) {
  auto list = nlohmann::ordered_json::array();
  for (const protocol::NodeFormat& node : nodes) {
    list.push_back({{"name", node.name}, {"format", nullptr}});
    if (node.is_linked) {
      list.back()["format"] = raw(node.newest);
    }
  }
  return list;
}

void print_upgrade_as_json(const admin::UpgradeStatus& status) {
  const nlohmann::ordered_json json{
      {"fleet_format", raw(status.formats.fleet)},
      {"newest_format", raw(kNewestFormat)},
      {"finished", status.is_finished()},
      {"can_finish", status.obstacles().empty()},
      {"can_go_back", status.can_go_back},
      {"masters", formats_as_json(status.formats.masters)},
      {"owners", formats_as_json(status.formats.owners)},
      {"lagging_shards", status.lagging_shards},
      {"lagging_owners", status.lagging_owners},
  };
  fmt::print("{}\n", json.dump(2, ' ', false, nlohmann::ordered_json::error_handler_t::replace));
}

void print_by_format(std::string_view role, const std::vector<protocol::NodeFormat>& nodes) {
  std::map<std::string, std::vector<std::string>> names;
  for (const protocol::NodeFormat& node : nodes) {
    names[node.is_linked ? "speak format " + to_string(node.newest) : "are not heard"].push_back(
        node.name);
  }
  for (const auto& [what, those] : names) {
    fmt::print("{} that {} ({}): {}\n", role, what, those.size(), fmt::join(those, ", "));
  }
}

void print_upgrade(const admin::UpgradeStatus& status) {
  fmt::print("The fleet's format is {}. This program's newest is {}.\n", raw(status.formats.fleet),
             raw(kNewestFormat));
  print_by_format("Masters", status.formats.masters);
  print_by_format("Owners", status.formats.owners);
  if (!status.is_finished()) {
    fmt::print("{}\n", status.next_step());
  } else if (status.is_taken_up()) {
    fmt::print("No upgrade is under way.\n");
  } else {
    fmt::print("The upgrade is finished, but {} shards and {} owners have yet to say so.\n",
               status.lagging_shards, status.lagging_owners.size());
  }
}

}  // namespace

int upgrade(Flags& flags, const Arguments& arguments) {
  std::string step;
  bool as_json = false;
  Duration patience = kFinishPatience;
  flags
      .add("STEP", step,
           "`status`, or `finish`, which starts the new features, and after which no node can go "
           "back")
      .required();
  flags.add("--json", as_json, "print JSON");
  flags.add("--timeout", patience, "how long `finish` waits for every shard and owner to hear");
  return with_fleet(flags, arguments, [&](const admin::Access& access) -> Result<> {
    if (step != "status" && step != "finish") {
      return Error{ErrorCode::kInvalidArgument,
                   "'" + step + "' is no step of an upgrade; give `status` or `finish`"};
    }
    const Result<admin::UpgradeStatus> status = step == "finish"
                                                    ? admin::finish_upgrade(access, patience)
                                                    : admin::fetch_upgrade_status(access);
    if (!status) {
      return status.error();
    }
    (as_json ? print_upgrade_as_json : print_upgrade)(*status);
    return {};
  });
}

}  // namespace poolkv::cli
