#include "consensus/election/election_timer.h"

#include "consensus/timing.h"

namespace poolkv::consensus {
namespace {

// The other followers may have got the last beat a little later.
constexpr Duration kMargin = 10ms;
constexpr Duration kRetry = 100ms;
constexpr int kMostDoublings = 6;  // Enough for a vote on the slowest disk.

}  // namespace

ElectionTimer::ElectionTimer(Context& context, GroupId group, Time now)
    : context_(context), group_(group) {
  promise(MasterId{}, now);
}

void ElectionTimer::on_beat(MasterId leader, Time now) {
  if (const Duration silence = now - last_had_leader_;
      leader == last_leader_ && silence < kLeaderless) {
    context_.unrest = std::clamp(3 * (silence - 3 * kTick), context_.unrest, kMostUnrest);
    if (silence > kOwnStall + 2 * kTick) {
      ++context_.counters.silences;
      context_.counters.last_silence = silence;
    }
  }
  promise(leader, now);
}

void ElectionTimer::promise(MasterId leader, Time now) {
  last_leader_ = leader;
  bound_until_ = now + kPromise;
  last_had_leader_ = now;
  first_campaign_ = now + kPromise + kMargin;
  attempts_ = 0;
  terms_in_vain_ = 0;
}

void ElectionTimer::on_new_term(Time now) {
  defer(now);
  terms_in_vain_ = std::min(terms_in_vain_ + 1, kMostDoublings);
}

void ElectionTimer::on_deposed(Time now) {
  promise(context_.options.self, now);
  bound_until_ = now;
}

bool ElectionTimer::is_bound(Time now) const {
  return now < bound_until_;
}

bool ElectionTimer::is_leaderless(Time now) const {
  return now >= last_had_leader_ + kLeaderless;
}

// The wait grows, so that an election can finish however slow the network is. A vote waits for the
// sync that is under way, and then for its own. That the others' disks are slower shows only by
// terms that end without a leader.
void ElectionTimer::defer(Time now) {
  const int steps = std::max(std::min(1 + attempts_, 8), 1 << terms_in_vain_);
  const Duration wait = std::max<Duration>(kRetry * steps, 2 * context_.log.pace());
  const Duration jitter(context_.random.below(static_cast<uint64_t>(wait.count())));
  first_campaign_ = std::max(first_campaign_, now + wait + jitter);
}

bool ElectionTimer::should_campaign(const Membership& members, Time now) {
  first_campaign_ = std::max(first_campaign_, context_.awake_since + kOwnStall);
  if (now < first_campaign_ ||
      now < first_campaign_ + patience() + rank(members) * kCampaignStagger) {
    return false;
  }
  defer(now);
  ++attempts_;
  return true;
}

// No stall closes a link, so a leader without one is not waited for.
Duration ElectionTimer::patience() const {
  const bool is_gone = attempts_ == 0 && terms_in_vain_ == 0 && last_leader_ != MasterId{} &&
                       last_leader_ != context_.options.self &&
                       !contains(context_.network.connected(), last_leader_);
  return is_gone ? 0s : std::max(context_.patience, context_.unrest);
}

int ElectionTimer::rank(const Membership& members) const {
  const auto placement = context_.placements.find(group_);
  std::vector<MasterId> order =
      placement == context_.placements.end() ? members.voters : placement->second.voters;
  std::erase(order, last_leader_);
  const auto turn =
      context_.would_lead ? std::ranges::find(order, context_.options.self) : order.end();
  return static_cast<int>(turn - order.begin());
}

}  // namespace poolkv::consensus
