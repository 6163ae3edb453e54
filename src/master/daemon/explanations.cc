#include "master/daemon/explanations.h"

#include <fmt/format.h>

#include "admin/roll_call_text.h"

namespace poolkv::master {
namespace {

std::vector<std::string> reasons_for_stop(const Master& master, const consensus::NodeStatus& node,
                                          Time now) {
  std::vector<std::string> reasons;
  const protocol::MasterStatus status = master.status(now);
  if (status.roll_call->awaited != protocol::Awaited{}) {
    reasons.push_back(admin::sentence_for(*status.roll_call));
  }
  if (node.is_ignored) {
    reasons.emplace_back(
        "other masters are linked, but do not answer its roll call. If this disk is a copy of one "
        "that is in use, stop this master and give no order: a successor starts on an empty disk");
  }
  if (!status.rivals->empty()) {
    reasons.push_back(
        fmt::format("the fleet has two histories, which never merge: that of this disk, and that "
                    "of {}. `poolkv status` says what to do",
                    fmt::join(*status.rivals, ", ")));
  }
  if (const auto strangers = master.strangers(now); !strangers.empty() && !reasons.empty()) {
    reasons.push_back(fmt::format(
        "this disk may be out of date: it knows nothing of {}, which --masters or the owners name",
        fmt::join(strangers, ",")));
  } else if (node.outdated > 0) {
    reasons.push_back(fmt::format(
        "{} groups have stopped, because this disk lacks writes or a change of members that owners "
        "or other masters have seen. Start every master, also those that were added since. If they "
        "all run, `poolkv status` says what to do",
        node.outdated));
  } else if (node.lost > 0) {
    reasons.push_back(fmt::format(
        "{} groups have stopped, because most of their masters have empty disks or are gone. Put "
        "the right disks back. If that cannot be done, `poolkv status` says what to do",
        node.lost));
  }
  return reasons;
}

}  // namespace

Explanation explain_wait(const Master& master, const consensus::NodeStatus& node, Time now) {
  using spdlog::level::err;
  using spdlog::level::warn;
  if (node.is_retired) {
    return {warn,
            "this disk is retired, and keeps its votes only until its successor can take them"};
  }
  if (node.replicas == 0) {
    return {
        warn,
        "the disk is empty, and no group has called for it. A new fleet needs --format first. A "
        "new master, or a successor at a new address, needs `poolkv add-master NAME HOST:PORT`. If "
        "this host has taken over the host name of a master that still runs, give its IP address "
        "as HOST"};
  }
  if (node.supplanted > 0) {
    return {
        err,
        fmt::format(
            "this disk has gone its own way in {} groups, as a restored backup can, and histories "
            "never merge. If the other masters are right, start this one on an empty disk once "
            "those groups have leaders, and restart the owners that followed it with --fresh",
            node.supplanted)};
  }
  if (const auto reasons = reasons_for_stop(master, node, now); !reasons.empty()) {
    return {node.lost + node.outdated > 0 ? err : warn, fmt::to_string(fmt::join(reasons, "; "))};
  }
  return {.text = fmt::format("catching up: {} of {} groups to go", node.rejoining, node.replicas)};
}

}  // namespace poolkv::master
