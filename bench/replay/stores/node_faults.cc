#include "bench/replay/stores/node_faults.h"

#include <csignal>
#include <filesystem>

#include "admin/status.h"
#include "bench/replay/stores/deafen.h"
#include "bench/replay/stores/throttle.h"

namespace poolkv::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStatusPatience = 300ms;

}  // namespace

Result<Victim> NodeFaults::inflict(const Fault& fault) {
  const bool is_owner = fault.role == Role::kOwner;
  Victims& victims = victims_[fault.role];
  const Result<size_t> named = is_owner || victims.target_of(fault.what)
                                   ? Result<size_t>(fault.host)
                                   : find_master(fault.role);
  if (!named) {
    return named.error();
  }
  const size_t index = victims.choose(fault.what, *named);
  local::Node& node = (is_owner ? cluster_.owners : cluster_.masters)[index];
  if (const Result<> applied = apply(fault.what, node); !applied) {
    return applied.error();
  }
  return Victim{node.name, is_owner ? std::optional<uint32_t>(index) : std::nullopt};
}

// Of those that no fault holds down, the one that leads most shards or fewest.
Result<size_t> NodeFaults::find_master(Role role) const {
  const Result<admin::Access> access = cluster_.access();
  const auto status = access ? admin::fetch_status(*access, kStatusPatience) : access.error();
  std::map<std::string, uint32_t> leads;
  if (status) {
    for (const admin::MasterSummary& master : status->masters) {
      leads[master.info.name] = master.leads;
    }
  }
  std::multimap<uint32_t, size_t> by_leads;
  for (size_t index = 0; index < cluster_.masters.size(); ++index) {
    const std::string& name = cluster_.masters[index].name;
    if (!killed_.contains(name) && !paused_.contains(name) && !isolated_.contains(name)) {
      by_leads.emplace(leads[name], index);
    }
  }
  if (by_leads.empty()) {
    return Error{ErrorCode::kInvalidArgument, "every master is down already"};
  }
  return role == Role::kMasterLeader ? by_leads.rbegin()->second : by_leads.begin()->second;
}

Result<> NodeFaults::apply(Mishap what, local::Node& node) {
  const auto signal = [&](int number) {
    if (!killed_.contains(node.name) && node.pid > 0) {
      kill(node.pid, number);
    }
  };
  if (what != Mishap::kIsolate && what != Mishap::kHeal) {
    throttles_.erase(node.name);
  }
  switch (what) {
    case Mishap::kStarve:
    case Mishap::kStutter:
      if (!killed_.contains(node.name) && node.pid > 0) {
        const Duration quota = what == Mishap::kStarve ? kStarvingQuota : kStutteringQuota;
        throttles_.emplace(node.name, throttle(node.pid, quota));
        paused_.insert(node.name);
      }
      return {};
    case Mishap::kKill:
      signal(SIGKILL);
      killed_.insert(node.name);
      return {};
    case Mishap::kRoll:
      if (Result<> ended = local::kill_nodes({node}, node.socket.empty() ? SIGTERM : SIGUSR2);
          !ended) {
        return ended;
      }
      [[fallthrough]];
    case Mishap::kRestart:
    case Mishap::kRestartEmpty:
      return restart(node, what == Mishap::kRestartEmpty);
    case Mishap::kPause:
      signal(SIGSTOP);
      paused_.insert(node.name);
      return {};
    case Mishap::kResume:
      signal(SIGCONT);
      paused_.erase(node.name);
      return {};
    case Mishap::kIsolate:
      isolated_.insert(node.name);
      return apply_isolations();
    case Mishap::kHeal:
      isolated_.erase(node.name);
      return apply_isolations();
  }
  return {};
}

Result<> NodeFaults::restart(local::Node& node, bool empty) {
  if (const Result<> killed = local::kill_nodes({node}); !killed) {
    return killed;
  }
  std::error_code error;
  if (empty && !node.data_dir.empty()) {
    fs::remove_all(node.data_dir, error);
    fs::create_directory(node.data_dir, error);
  }
  const auto start = empty ? local::start_node_afresh : local::start_node;
  if (const Result<> started = start(node, lifetime_); !started) {
    return started;
  }
  killed_.erase(node.name);
  paused_.erase(node.name);
  return local::write_cluster(cluster_);
}

Result<> NodeFaults::apply_isolations() {
  const std::vector<local::Node> nodes = cluster_.nodes();
  for (const local::Node& node : nodes) {
    if (killed_.contains(node.name)) {
      continue;
    }
    std::vector<std::string> unheard;
    for (const local::Node& other : nodes) {
      if (other.name != node.name &&
          (isolated_.contains(node.name) || isolated_.contains(other.name))) {
        unheard.push_back(other.address);
      }
    }
    // Twice, for a connection that was accepted while the first round was under way.
    for (int round = 0; round < 2; ++round) {
      if (const Result<> done = deafen(node.pid, unheard); !done) {
        isolated_.clear();
        return done;
      }
    }
  }
  return {};
}

void NodeFaults::sustain() {
  if (!isolated_.empty()) {
    (void)apply_isolations();  // It has worked before.
  }
}

void NodeFaults::end() {
  for (local::Node& node : cluster_.nodes()) {
    if (paused_.contains(node.name)) {
      (void)apply(Mishap::kResume, node);
    }
    if (isolated_.contains(node.name)) {
      (void)apply(Mishap::kHeal, node);
    }
  }
}

}  // namespace poolkv::bench
