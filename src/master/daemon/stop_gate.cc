#include "master/daemon/stop_gate.h"

#include <spdlog/spdlog.h>

#include "base/thread.h"
#include "net/io/socket.h"

namespace poolkv::master {
namespace {

using protocol::MasterStatus;
using Names = std::set<std::string>;

constexpr Duration kPatienceWithElections = 10s;
constexpr Duration kPatienceWithHosts = 2s;
constexpr Duration kLeastTimeBetweenTries = 500ms;
constexpr Duration kTimeBetweenReasons = 30s;
// By then every other master that waits has asked again, and seen that all are stopping.
constexpr Duration kNoticeOfShutdown = 2s;

// Those that do not answer, but may only be paused or cut off.
Names silent_masters(const admin::FleetStatus& fleet) {
  Names silent;
  for (const admin::MasterSummary& master : fleet.masters) {
    if (master.state == admin::MasterState::kUnreachable &&
        !net::is_deserted(master.info.address, kPatienceWithHosts)) {
      silent.insert(master.info.name);
    }
  }
  return silent;
}

// A group goes on by itself, with or without a leader now, as long as most of its voters have not
// restarted. After that it waits for every one of them.
bool may_avert_roll_call(const MasterStatus& own, const admin::FleetStatus& fleet) {
  const Names silent = silent_masters(fleet);
  const auto depends_on_it = [&](const protocol::ReplicaStatus& group) {
    size_t able = 0;
    size_t perhaps_able = 0;
    for (const admin::MasterSummary& other : fleet.masters) {
      if (other.info.name != own.name && consensus::has_name_of(group.voters, other.info.id)) {
        const bool is_live = other.state == admin::MasterState::kLive;
        const bool is_only_cut_off = silent.contains(other.info.name) &&
                                     std::ranges::count(own.witnesses.heard, other.info.id,
                                                        &protocol::Witnesses::Heard::disk) > 0;
        able += (is_live && !other.disk_stalled) || is_only_cut_off ? 1 : 0;
        perhaps_able += is_live || silent.contains(other.info.name) ? 1 : 0;
      }
    }
    const size_t majority = group.voters.size() / 2 + 1;
    return consensus::contains(group.voters, own.id) && majority < group.voters.size() &&
           able < majority && perhaps_able + 1 >= majority;
  };
  return own.caught_up && std::ranges::any_of(own.groups, depends_on_it);
}

}  // namespace

StopGate::Verdict StopGate::judge(const MasterStatus& before) const {
  Result<admin::Survey> survey = admin::fetch_survey(access_, kPatienceWithElections);
  if (!survey) {  // For good if this is a stray master. Any other was paused, or short of
                  // something.
    const bool may_be_needed =
        before.caught_up && before.claimants.empty() &&
        admin::is_laid_out_for_failure(before.settings, before.masters.size());
    return may_be_needed ? Verdict::kStay : Verdict::kGo;
  }
  Names asked;
  MasterStatus own = before;
  for (MasterStatus& answer : survey->answers) {
    if (answer.name == name_) {
      answer.disk_stalled = false;  // Whether the others suffice does not depend on it.
    } else {
      answer.disk_stalled |= answer.stop->is_imminent;  // Nor can that one be counted on.
    }
    if (answer.id == own.id) {
      own = answer;
    }
    if (answer.stop->is_asked) {
      asked.insert(answer.name);
    }
  }
  const admin::FleetStatus fleet = admin::combine(std::move(survey->answers));
  const bool has_leaders = fleet.root_has_leader || fleet.leaderless_shards < fleet.settings.shards;
  Names counted_on;  // By some group's leader.
  for (const admin::MasterSummary& master : fleet.masters) {
    if (has_leaders && master.votes > master.unsound_votes) {
      counted_on.insert(master.info.name);
    }
  }
  if (has_leaders ? std::ranges::includes(asked, counted_on)
                  : 2 * asked.size() > fleet.masters.size()) {
    return asked.size() > 1 ? Verdict::kGoWithAll : Verdict::kGo;
  }
  const bool is_needed_now = counted_on.contains(name_) && fleet.spare_masters == 0 &&
                             admin::is_laid_out_for_failure(fleet.settings, fleet.masters.size());
  return is_needed_now || may_avert_roll_call(own, fleet) ? Verdict::kStay : Verdict::kGo;
}

bool StopGate::opens(Time now) {
  if (opens_at_) {
    return now >= *opens_at_;
  }
  if (!verdict_.valid() && now >= next_try_) {
    next_try_ = now + kLeastTimeBetweenTries;
    ask_masters();
  }
  if (!verdict_.valid() || verdict_.wait_for(0s) != std::future_status::ready) {
    return false;
  }
  if (const Verdict verdict = verdict_.get(); verdict != Verdict::kStay) {
    opens_at_ = verdict == Verdict::kGo ? now : now + kNoticeOfShutdown;
    return now >= *opens_at_;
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
  std::packaged_task<Verdict()> task(
      [this, own = server_.master().status(Clock::now())] { return judge(own); });
  verdict_ = task.get_future();
  asker_ = try_thread(std::move(task));
  server_.set_stop_intent({.is_asked = true, .is_imminent = asker_.joinable()});
  if (!asker_.joinable()) {
    verdict_ = {};
  }
}

}  // namespace poolkv::master
