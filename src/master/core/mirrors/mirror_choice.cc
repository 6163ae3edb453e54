#include "master/core/mirrors/mirror_choice.h"

#include "base/scramble.h"
#include "protocol/timing.h"

namespace poolkv::master {

using protocol::FeedStage;
using protocol::OwnerState;

namespace {

// Lateness is counted in reviews, so that a leader which has stood still blames nobody. And a
// mirror is judged by its partner, so that an overload of all starts no loads.
constexpr Duration kNoticeableLag = 100ms;
constexpr int kStrikesOfAMirror = 3;
constexpr int kStrikesOfANewcomer = 10;  // Or of one that has yet to resume.
constexpr int kStrikesWithoutPartner = 20;

// For how long an owner that has failed is passed over. It doubles with each failure.
constexpr Duration kFirstPenalty = 5s;
constexpr Duration kLongestPenalty = 320s;

// Owners come and go in crowds. A vacancy waits briefly for the rest of one, and a mirror that
// works is not replaced until it is over. Then the shards take turns.
constexpr Duration kCalmForAVacancy = 300ms;
constexpr Duration kLongestVacancy = 2s;
constexpr Duration kCalmForThePlan = 5s;
constexpr Duration kTurnsOfAllShards = 5s;

bool is_unfit(const protocol::Fill& fill) {
  return *fill.is_cut_off || *fill.declines_tables;
}

}  // namespace

std::optional<NameMirrors> MirrorChoice::review(Time now) {
  if (*state_.roster().format < NameMirrors::kSince) {
    return std::nullopt;
  }
  follow_roster(now);
  dismiss_faulty(now);
  finish_replacement(now);
  recruit(now);

  const Lineups& lineups = state_.lineups();
  NameMirrors command{wanted_lineup()};
  if (is_proposing_ || feeds_.has_former_lineup() ||
      (command.mirrors == lineups.present.mirrors && lineups.former.empty())) {
    return std::nullopt;
  }
  is_proposing_ = true;
  return command;
}

void MirrorChoice::follow_roster(Time now) {
  const Roster& roster = state_.roster();
  if (std::exchange(roster_, roster.rank()) == roster.rank()) {
    return;
  }
  uint64_t hash = 0;
  size_t live = 0;
  size_t silent = 0;
  for (const Roster::Entry& entry : roster.entries) {
    silent += entry.state == OwnerState::kSilent ? 1 : 0;
    if (entry.state == OwnerState::kLive) {
      hash = scramble(hash + (uint64_t{entry.machine} << 32 | raw(entry.incarnation)));
      ++live;
    }
  }
  is_mostly_live_ = live >= silent;
  if (std::exchange(live_owners_, hash) != hash) {
    calm_since_ = now;
    plan_.reset();
  }
  std::erase_if(failures_, [&](const auto& failure) { return roster.is_fenced(failure.first); });
}

void MirrorChoice::dismiss_faulty(Time now) {
  std::map<Incarnation, int> strikes;
  for (const Feed& feed : feeds_.feeds()) {
    if (feed.stage != FeedStage::kDismissed) {
      strikes[feed.owner] = lag_of(feed, now) > kNoticeableLag ? strikes_[feed.owner] + 1 : 0;
    }
  }
  strikes_ = std::move(strikes);
  for (const auto& [owner, count] : strikes_) {
    if (is_faulty(*feeds_.find(owner), now)) {
      Failure& failure = failures_[owner];
      const bool is_forgiven = now > failure.until + kLongestPenalty;
      failure.penalty = std::clamp(is_forgiven ? Duration{} : 2 * failure.penalty, kFirstPenalty,
                                   kLongestPenalty);
      failure.until = now + failure.penalty;
      feeds_.dismiss(owner, now);
    }
  }
}

// An idle shard sends nothing, and goes by the renewals.
Duration MirrorChoice::lag_of(const Feed& feed, Time now) const {
  return std::max(feed.lag(now), leases_.renewal_overdue_for(feed.owner, now));
}

bool MirrorChoice::is_faulty(const Feed& feed, Time now) const {
  const bool has_left = feed.stage != FeedStage::kBegin && !leases_.has_epoch(feed.owner);
  if (has_left || state_.roster().is_away(feed.owner) || is_unfit(leases_.fill_of(feed.owner))) {
    return true;
  }
  const int strikes = strikes_.at(feed.owner);
  // A leader that is short of cores makes both lag alike, and one may just miss its strike.
  const auto is_prompt_beside_it = [&](const Feed& other) {
    return other.has_confirmed_table() && strikes_.at(other.owner) == 0 &&
           lag_of(other, now) + kNoticeableLag < lag_of(feed, now);
  };
  if (std::ranges::any_of(feeds_.feeds(), is_prompt_beside_it)) {
    return strikes >= (feed.is_whole() ? kStrikesOfAMirror : kStrikesOfANewcomer);
  }
  return strikes >= kStrikesWithoutPartner && lag_of(feed, now) >= protocol::kLateAnswer;
}

void MirrorChoice::finish_replacement(Time now) {
  if (!replacement_) {
    return;
  }
  const auto is_fed = [&](Incarnation owner) {
    const Feed* feed = feeds_.find(owner);
    return feed != nullptr && feed->stage != FeedStage::kDismissed;
  };
  const auto [leaver, newcomer] = *replacement_;
  if (!is_fed(leaver) || !is_fed(newcomer)) {
    replacement_.reset();
  } else if (state_.lineups().names(newcomer)) {
    feeds_.dismiss(leaver, now);
    replacement_.reset();
  }
}

void MirrorChoice::recruit(Time now) {
  std::vector<Incarnation> mirrors;
  for (const Feed& feed : feeds_.feeds()) {
    if (feed.is_whole()) {
      mirrors.push_back(feed.owner);
    } else if (feed.stage != FeedStage::kDismissed) {
      return;
    }
  }
  if (mirrors.size() >= kMirrorsOfAShard) {
    vacant_since_.reset();
    replace_if_better(mirrors[0], mirrors[1], now);
    replace_if_better(mirrors[1], mirrors[0], now);
  } else if (may_fill_vacancy(now)) {
    const Incarnation partner = mirrors.empty() ? Incarnation{} : mirrors[0];
    if (const Incarnation newcomer = best_candidate(partner, now); newcomer != Incarnation{}) {
      feeds_.enlist(newcomer, now);
    } else {
      vacant_since_.reset();
    }
  }
}

// The first few owners of a fleet that is starting again must not get all its tables.
bool MirrorChoice::may_fill_vacancy(Time now) {
  vacant_since_ = vacant_since_.value_or(now);
  if (!is_mostly_live_) {
    return now >= calm_since_ + kCalmForThePlan;
  }
  return now >= calm_since_ + kCalmForAVacancy || now >= *vacant_since_ + kLongestVacancy;
}

void MirrorChoice::replace_if_better(Incarnation leaver, Incarnation partner, Time now) {
  const Roster::Entry* entry = state_.roster().find(leaver);
  const Time turn =
      calm_since_ + kCalmForThePlan + kTurnsOfAllShards * raw(shard_) / static_cast<int>(shards_);
  if (replacement_ || entry == nullptr || (entry->state == OwnerState::kLive && now < turn)) {
    return;
  }
  const Merit merit = merit_of(*entry, partner);
  if (merit == Merit{Separation::kApart, true}) {
    return;
  }
  const Incarnation newcomer = best_candidate(partner, now);
  if (newcomer != Incarnation{} && (entry->state != OwnerState::kLive ||
                                    merit_of(*state_.roster().find(newcomer), partner) > merit)) {
    replacement_ = {leaver, newcomer};
    feeds_.enlist(newcomer, now);
  }
}

Incarnation MirrorChoice::best_candidate(Incarnation partner, Time now) {
  Incarnation best{};
  std::pair<Merit, uint64_t> best_rank{};
  for (const Roster::Entry& entry : state_.roster().entries) {
    const Incarnation owner = entry.incarnation;
    const auto failure = failures_.find(owner);
    if (entry.state != OwnerState::kLive || !leases_.has_epoch(owner) ||
        leases_.renewal_overdue_for(owner, now) > kNoticeableLag ||
        is_unfit(leases_.fill_of(owner)) || feeds_.find(owner) != nullptr ||
        (failure != failures_.end() && now < failure->second.until)) {
      continue;
    }
    const std::pair rank(merit_of(entry, partner), scramble(raw(owner) * shards_ + raw(shard_)));
    if (std::get<Separation>(rank.first) != Separation::kSameMachine && rank >= best_rank) {
      best = owner;
      best_rank = rank;
    }
  }
  return best;
}

MirrorChoice::Merit MirrorChoice::merit_of(const Roster::Entry& owner, Incarnation partner) {
  const Roster& roster = state_.roster();
  if (!plan_) {
    plan_ = planned_mirrors(roster, shard_, shards_);
  }
  const Roster::Entry* other = roster.find(partner);
  return {other != nullptr ? separation(roster, owner, *other) : Separation::kApart,
          std::ranges::count(*plan_, owner.incarnation) > 0};
}

// A mirror stays in it while it resumes, and joins it only once it has confirmed its table.
std::vector<Incarnation> MirrorChoice::wanted_lineup() const {
  std::vector<Incarnation> mirrors;
  for (const Feed& feed : feeds_.feeds()) {
    const bool stays = state_.lineups().names(feed.owner) && feed.stage != FeedStage::kLoading &&
                       feed.stage != FeedStage::kDismissed;
    if (stays || feed.has_confirmed_table()) {
      mirrors.push_back(feed.owner);
    }
  }
  if (replacement_ && std::ranges::count(mirrors, replacement_->newcomer) > 0) {
    std::erase(mirrors, replacement_->leaver);
  }
  std::ranges::sort(mirrors);
  return mirrors;
}

}  // namespace poolkv::master
