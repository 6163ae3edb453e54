#include "master/core/shard_leader/last_copy_count.h"

#include "base/sabotage.h"
#include "protocol/timing.h"

namespace poolkv::master {

using protocol::DiskHealth;

namespace {

constexpr int kPagesSearchedPerStep = 256;
constexpr Duration kTimeToRenew = 2 * protocol::kRenewalOverdue;

}  // namespace

void LastCopyCount::begin(const AskLastCopies& question, Time now) {
  if (question.id != question_.id) {
    question_ = question;
    next_page_ = 0;
    values_ = 0;
    renewed_by_ = now + kTimeToRenew;
    is_second_walk_ = false;
  }
}

// A holder may have yet to tell this leader that its disk works. So the first walk ends at any last
// copy, and only a second one counts them.
bool LastCopyCount::step(Time now) {
  if (!next_page_ || state_.roster().version < question_.version ||
      (is_second_walk_ && now < renewed_by_)) {
    return false;
  }
  const RecordTable& records = state_.records();
  for (int page = 0; page < kPagesSearchedPerStep && *next_page_ < records.page_count(); ++page) {
    for (const protocol::Record& record : records.page((*next_page_)++)) {
      values_ +=
          !records.is_cleared(record) && has_last_copy(question_.owner, record, state_, leases_)
              ? 1
              : 0;
    }
  }
  if (values_ > 0 && !std::exchange(is_second_walk_, true)) {
    next_page_ = 0;
    values_ = 0;
  } else if (*next_page_ >= records.page_count()) {
    next_page_.reset();
  }
  return !next_page_;
}

std::optional<LastCopyCount::Result> LastCopyCount::result() const {
  return next_page_ ? std::nullopt : std::optional(Result{question_.id, values_});
}

bool has_last_copy(Incarnation owner, const protocol::Record& record, const ShardState& state,
                   const ServingLeases& leases) {
  const auto own = [&](Incarnation holder) {
    return state.roster().heir_of(holder).value_or(holder) == owner;
  };
  const auto holders = protocol::named(record.holders);
  const Handover* handover = state.handovers().find(record.value.key);
  const bool is_former = handover != nullptr && std::ranges::any_of(handover->formers, own) &&
                         enforced(Safeguard::kGuardFormerCopies);
  if (!is_former && std::ranges::none_of(holders, own)) {
    return false;
  }
  for (size_t place = 0; place < holders.size(); ++place) {
    const Roster::Entry* other = state.roster().find(holders[place]);
    if (other == nullptr || own(holders[place]) || other->state != protocol::OwnerState::kLive ||
        !leases.has_epoch(holders[place])) {
      continue;
    }
    const protocol::Fill fill = leases.fill_of(holders[place]);
    const bool has_sound_disk =
        (*fill.disk == DiskHealth::kSound ||
         (*fill.disk == DiskHealth::kUnwritable && !enforced(Safeguard::kDoubtUnwritableDisks))) &&
        !(*fill.is_mending && enforced(Safeguard::kDoubtMendingOwners));
    if (is_former ? has_sound_disk && handover->places[place] == Handover::Place::kSettled
                  : has_sound_disk || *fill.disk == DiskHealth::kNone) {
      return false;
    }
  }
  return true;
}

}  // namespace poolkv::master
