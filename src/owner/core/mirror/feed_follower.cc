#include "owner/core/mirror/feed_follower.h"

#include "base/sabotage.h"

namespace poolkv::owner {

using protocol::FeedStage;

namespace {

// Two MiB, which take about a tenth of a millisecond to free.
constexpr int kChunksFreedPerStep = 32;
constexpr size_t kMostUsesInMessage = 1024;
constexpr Duration kRestAfterLackOfMemory = 10min;

}  // namespace

FeedFollower::FeedFollower(const LocalState& state, MasterLinks& links, Mirror& mirror)
    : state_(state), links_(links), mirror_(mirror) {
  links.set_observer(*this);
}

void FeedFollower::on_enlisted(GroupId id) {
  Shard& shard = at(id);
  shard.is_enlisted = true;
  links_.send(id, protocol::Watch{shard.position});
}

void FeedFollower::on_changes(GroupId id, const protocol::Changes& changes) {
  Shard& shard = at(id);
  if (changes.stage == FeedStage::kBegin) {
    drop(id);
    shard.stage = Stage::kLoading;
  } else if (changes.stage == FeedStage::kDismissed && enforced(Safeguard::kDropDismissedTable)) {
    drop(id);
  }
  if (shard.stage != Stage::kNone) {
    apply(id, changes);
  }
  links_.confirm_revocation(id);
  if (!std::exchange(shard.owes_confirmation, true)) {
    owing_.push_back(id);
  }
}

void FeedFollower::apply(GroupId id, const protocol::Changes& changes) {
  Shard& shard = at(id);
  const bool is_whole =
      changes.stage == FeedStage::kWhole || !enforced(Safeguard::kMirrorNeedsWholeTable);
  if (shard.stage == Stage::kLoading) {
    if (!is_whole) {
      shard.loading.apply(changes);
      return;
    }
    mirror_.exchange_table(id, std::exchange(shard.loading, {}));
  }
  mirror_.apply(id, changes);
  if (is_whole) {
    shard.position = changes.position;
    if (std::exchange(shard.stage, Stage::kWhole) != Stage::kWhole) {
      leave_earlier_lease(id);
    }
  } else {
    shard.position = {};  // The table has changes now that a log with that position may lack.
  }
}

void FeedFollower::on_cleared(GroupId shard, const protocol::Cleared& cleared) {
  at(shard);
  mirror_.begin(shard, cleared.begun);
}

void FeedFollower::on_roster(LogIndex version, std::optional<KnownHolders> holders) {
  if (holders) {
    mirror_.set_holders(*std::move(holders));
  }
  if (std::exchange(roster_, version) != version) {
    for (size_t id = 1; id < shards_.size(); ++id) {
      show(static_cast<GroupId>(id));
    }
  }
}

void FeedFollower::poll() {
  for (const GroupId id : owing_) {
    at(id).owes_confirmation = false;
    links_.confirm_now(id);
  }
  owing_.clear();
  if (mirror_.has_uses()) {
    report_uses();
  }
}

// They must reach the leader before the evictions that the reader's next save causes, or it cannot
// spare what has just been read. See journal/mirror-uses.md.
void FeedFollower::report_uses() {
  for (const auto& [shard, uses] : mirror_.take_uses()) {
    for (std::span rest(uses); !rest.empty();) {
      const std::span some = rest.first(std::min(rest.size(), kMostUsesInMessage));
      links_.send_soon(shard, protocol::Uses{{some.begin(), some.end()}});
      rest = rest.subspan(some.size());
    }
  }
}

void FeedFollower::step(uint64_t allowance) {
  for (size_t index = 1; index < shards_.size(); ++index) {
    const auto id = static_cast<GroupId>(index);
    if (state_.now >= at(id).earlier_deadline.value_or(Time::max())) {
      leave_earlier_lease(id);
    }
  }
  keep_within(allowance);
  for (int chunks = 0; chunks < kChunksFreedPerStep && !dropped_.empty(); ++chunks) {
    if (!dropped_.back().free_a_chunk()) {
      dropped_.pop_back();
    }
  }
}

// Tables that answer nobody yet go first. Until it is dismissed it goes on confirming, which is
// safe since it abstains.
void FeedFollower::keep_within(uint64_t allowance) {
  for (const Stage stage : {Stage::kLoading, Stage::kEarlier, Stage::kWhole}) {
    for (size_t index = shards_.size(); index-- > 1;) {
      if (shards_[index].stage == stage && bytes() > allowance) {
        drop(static_cast<GroupId>(index));
        lacks_memory_until_ = state_.now + kRestAfterLackOfMemory;
      }
    }
  }
}

uint64_t FeedFollower::bytes() const {
  uint64_t bytes = mirror_.totals(state_.now).bytes;
  for (const Shard& shard : shards_) {
    bytes += shard.loading.bytes();
  }
  return bytes;
}

// A later leader waits until the lease has run out, or is said to be given up. But the same leader
// takes a new epoch as proof that the last is void.
void FeedFollower::on_new_epoch(GroupId id, bool has_later_term) {
  if (raw(id) >= shards_.size()) {
    return;  // This owner has had no lease yet, or its fleet has no such shard.
  }
  Shard& shard = at(id);
  if (shard.stage == Stage::kWhole) {
    shard.stage = Stage::kEarlier;
    shard.earlier_deadline = shard.deadline;
  } else if (shard.stage == Stage::kLoading) {
    drop(id);
  }
  if (!has_later_term && enforced(Safeguard::kMirrorVoidsEpoch)) {
    shard.earlier_deadline.reset();
  }
  shard.is_enlisted = false;
  shard.deadline = {};
  show(id);
}

void FeedFollower::on_renewed(GroupId id, Time deadline, LogIndex roster) {
  Shard& shard = at(id);
  shard.deadline = deadline;
  shard.roster = roster;
  if (!shard.is_enlisted) {
    drop(id);
  }
  show(id);
}

bool FeedFollower::keeps_earlier_lease(GroupId id) const {
  return raw(id) < shards_.size() && shards_[raw(id)].earlier_deadline &&
         enforced(Safeguard::kMirrorTellsEarlierLease);
}

// If it gave up the tables that fit too, those would overflow the next owners in their turn.
bool FeedFollower::declines_table(GroupId id) const {
  return state_.now < lacks_memory_until_ &&
         (raw(id) >= shards_.size() || shards_[raw(id)].stage == Stage::kNone);
}

// Only a registered owner has replies, and that knows its name and the number of shards.
FeedFollower::Shard& FeedFollower::at(GroupId id) {
  if (shards_.empty()) {
    shards_.resize(state_.settings.shards + 1);
    mirror_.start(state_.self, state_.settings.shards);
  }
  return shards_.at(raw(id));
}

void FeedFollower::drop(GroupId id) {
  if (Shard& shard = at(id); std::exchange(shard.stage, Stage::kNone) != Stage::kNone) {
    shard.position = {};
    dropped_.push_back(std::exchange(shard.loading, {}));
    dropped_.push_back(mirror_.exchange_table(id, {}));
    leave_earlier_lease(id);
  }
}

// A fence holds only a whole lease after the shard has it. So while a lease runs that was given
// under a roster which this owner knows, no other fence holds. It need not be the latest lease, and
// so a mirror goes on answering while the news of a change is on its way.
void FeedFollower::show(GroupId id) {
  Shard& shard = at(id);
  if (shard.roster <= roster_ || !enforced(Safeguard::kMirrorKnowsFences)) {
    shard.informed_until = std::max(shard.informed_until, shard.deadline);
  }
  if (shard.stage == Stage::kNone) {
    return;
  }
  const Time leased_until =
      shard.stage == Stage::kWhole ? shard.deadline : shard.earlier_deadline.value_or(Time{});
  const Time deadline = std::min(leased_until, shard.informed_until);
  const bool ignores_lease = deadline != Time{} && !enforced(Safeguard::kMirrorNeedsLease);
  mirror_.answer_until(id, ignores_lease ? Time::max() : deadline);
}

// Overwrites wait for the renewal that says so.
void FeedFollower::leave_earlier_lease(GroupId id) {
  const bool kept_it = std::exchange(at(id).earlier_deadline, std::nullopt).has_value();
  show(id);
  if (kept_it) {
    links_.renew_lease(id);
  }
}

}  // namespace poolkv::owner
