#include "owner/core/integrity/lost_copy_reports.h"

#include "base/sabotage.h"
#include "protocol/timing.h"

namespace poolkv::owner {

void LostCopyReports::disown(const protocol::Value& value) {
  if (!enforced(Safeguard::kDisown) || !under_way_.insert(value.id).second) {
    return;
  }
  ++context_.counters.disowned_copies;
  context_.host.on_bad_copy(value, BadCopy::kDisowned);
  const WriteId id = writes_.begin(value.key);
  writes_.submit(value.key, id, protocol::Disown{id, value.key, value.id},
                 [this, value](protocol::WriteOutcome /*outcome*/) { under_way_.erase(value.id); });
}

void LostCopyReports::on_bad_read(DiskCopy& copy, DiskResult result) {
  const WriteId value = copy.row.value.id;
  if (result == DiskResult::kFailed && enforced(Safeguard::kEndOnlyMismatches)) {
    unreadable_.push_back(value);
  } else if (copy.stage == DiskStage::kSpare || copy.stage == DiskStage::kEnded) {
    copies_.disk().end(copy);
  } else if (copies_.disk().has_spare(value) && !copies_.is_saved_in_memory(value)) {
    copy.is_unreadable = true;
    unreadable_.push_back(value);
  } else {
    context_.host.on_bad_copy(copy.row.value, BadCopy::kDamagedOnDisk);
    give_up(copy);
  }
}

// A claimed copy is disowned only when its claim has succeeded: the shard always says so then.
void LostCopyReports::give_up(DiskCopy& copy) {
  const protocol::Value value = copy.row.value;
  if (copy.is_saved() && !copies_.is_saved_in_memory(value.id)) {
    disown(value);
  }
  copies_.disk().withdraw(value.id);
  if (const Hold twin = copies_.find(value.id)) {
    copies_.offer_to_disk(*twin, DiskCandidate::Occasion::kRepaired);
  }
}

void LostCopyReports::on_record(const protocol::Record& record) {
  const WriteId value = record.value.id;
  if (!protocol::names(record.holders, context_.self)) {
    unbacked_.erase(value);
    return;
  }
  const Copy* copy = copies_.peek(value);
  if ((copy != nullptr && copy->whole) || copies_.is_on_disk(value)) {
    if (unbacked_.contains(value)) {
      stop_awaiting_row(value);
    }
  } else if (awaits_row(value)) {
    unbacked_[value] = record;
  } else {
    disown(record.value);
  }
}

void LostCopyReports::ask_shard(const Digest& key, Hold copy) {
  if (copy || !lookups_.is_pending(key)) {
    lookups_.ask({key}, context_.now + protocol::kServingLease,
                 [copy = std::move(copy)](const Answer& /*answer*/) {});
  }
}

void LostCopyReports::stop_awaiting_row(WriteId value) {
  awaited_rows_.erase(value);
  unbacked_.erase(value);
}

void LostCopyReports::await_no_rows() {
  awaited_rows_.clear();
  unbacked_.clear();
}

}  // namespace poolkv::owner
