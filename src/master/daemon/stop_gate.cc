#include "master/daemon/stop_gate.h"

#include <spdlog/spdlog.h>

#include "base/thread.h"

namespace poolkv::master {
namespace {

// Far more than an election takes. A fleet that has no leader for so long has stopped already.
constexpr Duration kPatienceWithElections = 10s;
constexpr Duration kLeastTimeBetweenTries = 500ms;
constexpr Duration kTimeBetweenReasons = 30s;

bool must_stay(const std::string& name, std::vector<protocol::MasterStatus> answers) {
  std::set<std::string> asked;
  for (protocol::MasterStatus& answer : answers) {
    answer.caught_up &= answer.name == name || !answer.stop->is_imminent;
    // Whether the others suffice does not depend on this one's disk.
    answer.disk_stalled &= answer.name != name;
    if (answer.stop->is_asked) {
      asked.insert(answer.name);
    }
  }
  const admin::FleetStatus fleet = admin::combine(std::move(answers));
  std::set<std::string> counted_on;  // By some group's leader.
  for (const admin::MasterSummary& master : fleet.masters) {
    if (master.votes > master.unsound_votes) {
      counted_on.insert(master.info.name);
    }
  }
  const bool has_leaders = fleet.root_has_leader || fleet.leaderless_shards < fleet.settings.shards;
  const bool is_being_shut_down = std::ranges::includes(asked, counted_on);
  return has_leaders && !is_being_shut_down && counted_on.contains(name) &&
         fleet.spare_masters == 0 &&
         admin::is_laid_out_for_failure(fleet.settings, fleet.masters.size());
}

}  // namespace

bool StopGate::opens(Time now) {
  if (!survey_.valid() && now >= next_try_) {
    next_try_ = now + kLeastTimeBetweenTries;
    ask_masters();
  }
  if (!survey_.valid() || survey_.wait_for(0s) != std::future_status::ready) {
    return false;
  }
  // It fails if this master is of no fleet, as on an empty disk.
  if (const Result<admin::Survey> survey = survey_.get();
      !survey || !must_stay(name_, survey->answers)) {
    return true;
  }
  server_.set_stop_intent({.is_asked = true});
  next_try_ = now + kLeastTimeBetweenTries + static_cast<int>(entropy() % 1000) * 1ms;
  if (now >= next_complaint_) {
    next_complaint_ = now + kTimeBetweenReasons;
    spdlog::warn(
        "staying, since the fleet has no master to spare. Bring back those that `poolkv status` "
        "names. To stop regardless, kill this one: `kubectl delete pod NAME --now`");
  }
  return false;
}

// This thread answers for this master, so the intent is in its answer too.
void StopGate::ask_masters() {
  std::packaged_task<Result<admin::Survey>()> task(
      [this] { return admin::fetch_survey(access_, kPatienceWithElections); });
  survey_ = task.get_future();
  asker_ = try_thread(std::move(task));
  server_.set_stop_intent({.is_asked = true, .is_imminent = asker_.joinable()});
  if (!asker_.joinable()) {
    survey_ = {};
  }
}

}  // namespace poolkv::master
