#include "owner/core/repair/handovers.h"

#include "base/sabotage.h"
#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

using protocol::RowState;

void Handovers::on_asked(GroupId shard, const protocol::AskSynced& question) {
  if (const std::optional<RowState> state = state_as_holder(question)) {
    links_.send_soon(shard,
                     protocol::RowReport{question.key, question.value, context_.self, *state});
  }
}

// Nothing, while a durable row is on its way. This sees to it that one is.
std::optional<RowState> Handovers::state_as_holder(const protocol::AskSynced& question) {
  const WriteId value = question.value;
  if (!copies_.holds(value)) {
    lost_copy_reports_.ask_shard(question.key);
    return std::nullopt;
  }
  if (tier_.trust().counts_durably(value) || !enforced(Safeguard::kAwaitSync)) {
    return RowState::kSynced;
  }
  if (!tier_.can_sync()) {
    return may_disk_yet_work() ? std::nullopt : std::optional(RowState::kUnwritable);
  }
  if (!copies_.is_only_in_memory(value)) {
    tier_.trust().prove(value);
    return std::nullopt;
  }
  const Hold copy = copies_.find(value);
  WriteBehind& write_behind = tier_.write_behind();
  if (write_behind.try_write_now(copy, copy->record())) {
    return copies_.is_only_in_memory(value) ? std::optional(RowState::kUnwritable) : std::nullopt;
  }
  if (!write_behind.has_repaired_waiting()) {
    copies_.offer_to_disk(*copy, DiskCandidate::Occasion::kRepaired);
  }
  return std::nullopt;
}

// A drive that is opening or stalled may only be slow. But one that hangs for good must not keep
// every drain and every heir waiting.
bool Handovers::may_disk_yet_work() const {
  const auto may_yet_work = [&](DriveId id) {
    using enum protocol::DiskState;
    const protocol::DiskState state = tier_.operations().of(id).state();
    const std::chrono::seconds opening(context_.drives[raw(id)]->pages() / kPagesOpenedPerSecond);
    return state != kFailing && state != kUnusable &&
           context_.now < could_sync_at_.value_or(context_.now) + opening + kLongestWaitForDisk;
  };
  return std::ranges::any_of(tier_.operations().ids(), may_yet_work) &&
         enforced(Safeguard::kAwaitSlowDisks);
}

// Until the reclaim is over, the row may be on a disk that has not been read. The heir has then
// claimed a copy in its kept pool, and may get its place back before it has found the row.
void Handovers::on_retained(GroupId shard, const protocol::Retained& retained) {
  const auto& [key, value] = retained;
  claims_.on_answer(shard, value);
  copies_.disk().retain(value);
  if (copies_.disk().find(value) != nullptr) {
    formers_[{shard, value}] = {key, Standing::kRetained};
    lost_copy_reports_.stop_awaiting_row(value);
  } else if (!reclaimer_.is_over()) {
    formers_[{shard, value}] = {key, Standing::kRetained};
    lost_copy_reports_.await_row(value);
  } else {
    formers_.erase({shard, value});
    links_.send_soon(shard, protocol::RowReport{key, value, context_.self, RowState::kMissing});
  }
}

// A record does not show its former holders, and the Retained may have been lost with an epoch.
void Handovers::on_record(GroupId shard, const protocol::Record& record) {
  const WriteId value = record.value.id;
  const DiskCopy* row = copies_.disk().find(value);
  if (row != nullptr && row->is_saved() && !protocol::names(record.holders, context_.self) &&
      enforced(Safeguard::kRetainUntilTold)) {
    copies_.disk().retain(value);
    claim(value, formers_.try_emplace({shard, value}, Former{record.value.key}).first->second);
  }
}

// A row that is still awaited is claimed in each epoch, so that the end of its value is not missed.
void Handovers::on_saved(GroupId shard, const protocol::Value& value) {
  if (lost_copy_reports_.awaits_row(value.id) && !copies_.holds(value.id)) {
    claims_.on_answer(shard, value.id);
    formers_[{shard, value.id}] = {value.key, Standing::kRetained};
  } else {
    on_settled(shard, value.id);
  }
}

void Handovers::on_settled(GroupId shard, WriteId value) {
  claims_.on_answer(shard, value);
  lost_copy_reports_.stop_awaiting_row(value);
  formers_.erase({shard, value});
}

void Handovers::on_serving(GroupId shard) {
  if (!enforced(Safeguard::kClaimFormerRows)) {
    return;
  }
  for (auto next = formers_.lower_bound({shard, {}});
       next != formers_.end() && next->first.first == shard; ++next) {
    claim(next->first.second, next->second);
  }
}

void Handovers::claim(WriteId value, Former& former) {
  if (std::exchange(former.standing, Standing::kClaiming) != Standing::kClaiming) {
    claims_.add({former.key, value}, /*is_urgent=*/false);
  }
}

void Handovers::poll() {
  if (!could_sync_at_ || tier_.can_sync()) {
    could_sync_at_ = context_.now;
  }
  if (reclaimer_.is_over()) {
    lost_copy_reports_.await_no_rows();
  }
  claims_.poll();
}

}  // namespace poolkv::owner
