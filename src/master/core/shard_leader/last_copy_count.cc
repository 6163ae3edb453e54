#include "master/core/shard_leader/last_copy_count.h"

#include "base/sabotage.h"

namespace poolkv::master {

namespace {

constexpr int kPagesSearchedPerStep = 256;

}  // namespace

void LastCopyCount::begin(const AskLastCopies& question) {
  if (question.id != question_.id) {
    question_ = question;
    next_page_ = 0;
    values_ = 0;
  }
}

bool LastCopyCount::step() {
  if (!next_page_ || state_.roster().version < question_.version) {
    return false;
  }
  const RecordTable& records = state_.records();
  for (int page = 0; page < kPagesSearchedPerStep && *next_page_ < records.page_count(); ++page) {
    for (const protocol::Record& record : records.page((*next_page_)++)) {
      values_ += !records.is_cleared(record) && is_last_copy(record) ? 1 : 0;
    }
  }
  if (*next_page_ >= records.page_count()) {
    next_page_.reset();
  }
  return !next_page_;
}

std::optional<LastCopyCount::Result> LastCopyCount::result() const {
  return next_page_ ? std::nullopt : std::optional(Result{question_.id, values_});
}

bool LastCopyCount::is_own(Incarnation holder) const {
  return state_.roster().heir_of(holder).value_or(holder) == question_.owner;
}

bool LastCopyCount::is_last_copy(const protocol::Record& record) const {
  const auto own = std::bind_front(&LastCopyCount::is_own, this);
  const auto holders = protocol::named(record.holders);
  const Handover* handover = state_.handovers().find(record.value.key);
  const bool is_former = handover != nullptr && std::ranges::any_of(handover->formers, own) &&
                         enforced(Safeguard::kGuardFormerCopies);
  if (!is_former && std::ranges::none_of(holders, own)) {
    return false;
  }
  for (size_t place = 0; place < holders.size(); ++place) {
    const Roster::Entry* other = state_.roster().find(holders[place]);
    if (other == nullptr || own(holders[place]) || other->state != protocol::OwnerState::kLive) {
      continue;
    }
    const protocol::Fill fill = leases_.fill_of(holders[place]);
    const protocol::DiskHealth disk = *fill.disk;
    const bool is_mending = *fill.is_mending && enforced(Safeguard::kDoubtMendingOwners);
    const bool is_durable_enough =
        !is_former || (disk != protocol::DiskHealth::kNone &&
                       handover->places[place] == Handover::Place::kSettled);
    if (disk != protocol::DiskHealth::kStranding && !is_mending && is_durable_enough) {
      return false;
    }
  }
  return true;
}

}  // namespace poolkv::master
