#include "admin/upgrade.h"

#include <thread>

#include "admin/order.h"

namespace poolkv::admin {
namespace {

constexpr Duration kUpgradePollInterval = 100ms;

// A master knows no format beyond its own, so an old one takes every node for old.
Format newest_known_to(const protocol::MasterStatus& answer) {
  Format newest{};
  for (const protocol::NodeFormat& master : answer.formats->masters) {
    newest = std::max(newest, master.newest);
  }
  return newest;
}

// The root's leader decides, so its view counts unless it is old.
const protocol::MasterStatus& best_informed(const std::vector<protocol::MasterStatus>& answers) {
  return *std::ranges::max_element(answers, {}, [](const protocol::MasterStatus& answer) {
    return std::tuple(newest_known_to(answer), answer.leads_root, answer.version);
  });
}

void find_lagging_replicas(const std::vector<protocol::MasterStatus>& answers,
                           UpgradeStatus& status) {
  const Format fleet = status.formats.fleet;
  const protocol::MasterStatus& best = best_informed(answers);
  std::set<GroupId> current;
  for (const protocol::MasterStatus& answer : answers) {
    for (const protocol::ShardStatus& shard : answer.shards) {
      if (*shard.format >= fleet) {
        current.insert(shard.shard);
      }
    }
  }
  status.lagging_shards =
      best.settings.shards - std::min<size_t>(current.size(), best.settings.shards);
  for (const protocol::OwnerStatus& owner : best.owners) {
    const protocol::OwnerState state = owner.member.state;
    const bool is_present =
        state == protocol::OwnerState::kLive || state == protocol::OwnerState::kDraining;
    if (is_present && *owner.report.fleet_format < fleet) {
      status.lagging_owners.push_back(owner.member.identity.name);
    }
  }
}

}  // namespace

std::string UpgradeStatus::next_step() const {
  if (*formats.is_finishing) {
    return "A `finish` has been accepted, so take no node back. The masters complete it once they "
           "hear every node in the new release.";
  }
  if (!can_go_back) {
    return "No master leads, so a `finish` may have been accepted. Take no node back if one has "
           "been tried.";
  }
  return std::string(obstacles().empty() ? "Every node is ready for"
                                         : "Upgrade every node, and then run") +
         " `poolkv upgrade finish`. Until then any node can go back.";
}

Result<UpgradeStatus> fetch_upgrade_status(const Access& access) {
  const Result<Survey> survey = fetch_survey(access);
  if (!survey) {
    return survey.error();
  }
  const protocol::MasterStatus& best = best_informed(survey->answers);
  UpgradeStatus status{*best.formats};
  for (const protocol::MasterStatus& answer : survey->answers) {
    status.formats.fleet = std::max(status.formats.fleet, answer.formats->fleet);
    *status.formats.is_finishing |= *answer.formats->is_finishing;
  }
  status.can_go_back = !status.is_finished() && !*status.formats.is_finishing &&
                       std::ranges::any_of(survey->answers, &protocol::MasterStatus::leads_root);
  if (status.is_finished()) {
    find_lagging_replicas(survey->answers, status);
  }
  return status;
}

// The root's leader checks the nodes too, unless it is itself too old to understand the order.
Result<UpgradeStatus> finish_upgrade(const Access& access, Duration patience) {
  const Time deadline = Clock::now() + patience;
  Result<UpgradeStatus> status = fetch_upgrade_status(access);
  if (!status) {
    return status.error();
  }
  if (std::string obstacles = status->obstacles(); !obstacles.empty()) {
    return status->can_go_back
               ? Error{ErrorCode::kRefused, std::move(obstacles)}
               : Error{ErrorCode::kOutcomeUnknown, obstacles + "\n" + status->next_step()};
  }
  if (Result<> given = give_order(access, {protocol::Action::kFinishUpgrade}, patience); !given) {
    if (given.error().code == ErrorCode::kOutcomeUnknown) {  // So that the next status is final.
      std::this_thread::sleep_for(with_drift(protocol::kFinishHoldsFor));
    }
    return given.error();
  }
  while (!(status = fetch_upgrade_status(access)) || !status->is_finished() ||
         !status->is_taken_up()) {
    if (Clock::now() > deadline) {
      return Error{ErrorCode::kOutcomeUnknown,
                   "the upgrade is finished, and cannot be taken back, but some shards or owners "
                   "have yet to hear of it; see `poolkv upgrade status`"};
    }
    std::this_thread::sleep_for(kUpgradePollInterval);
  }
  return status;
}

}  // namespace poolkv::admin
