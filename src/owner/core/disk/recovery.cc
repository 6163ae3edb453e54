#include "owner/core/disk/recovery.h"

#include "base/sabotage.h"

namespace poolkv::owner {

void Recovery::on_opened(std::optional<std::vector<DiskEntry>> rows) {
  phase_ = rows ? Phase::kListing : Phase::kUnusable;
  if (rows) {
    unlisted_ = std::move(*rows);
    std::ranges::reverse(unlisted_);
    disk_.expect_rows(unlisted_.size());
  }
}

void Recovery::on_wanted(const Digest& key) {
  if (const DiskCopy* copy = phase_ < Phase::kOver ? disk_.find(key) : nullptr;
      copy != nullptr && copy->stage == DiskStage::kFound && wanted_.size() < kMostRowsPerPoll) {
    wanted_.push_back({copy->entry.row, Age::kWanted});
  }
}

// The record comes before the decision, so the copy counts from here.
void Recovery::on_record(const protocol::Record& record) {
  DiskCopy* copy = disk_.count(DiskStage::kReclaiming) > 0 ? disk_.find(record.value.id) : nullptr;
  if (copy == nullptr || copy->stage != DiskStage::kReclaiming ||
      !protocol::names(record.holders, context_.self) ||
      record.value.checksum != copy->entry.value.checksum) {
    return;
  }
  const auto attempt = attempts_.find(record.value.id);
  const Age age = attempt != attempts_.end() ? attempt->second.age : Age::kWanted;
  disk_.set_stage(*copy, age == Age::kOld ? DiskStage::kSavedLongAgo : DiskStage::kSaved,
                  /*as_oldest=*/age == Age::kNew);
  ++context_.counters.disk.reclaimed_copies;
}

void Recovery::poll() {
  if (phase_ == Phase::kUnregistered && context_.self != Incarnation{}) {
    phase_ = Phase::kOpening;
    began_ = last_unstalled_ = last_fully_leased_ = context_.now;
    context_.drive->open(fleet_id(context_.settings));
  }
  if (phase_ == Phase::kUnregistered || phase_ >= Phase::kOver) {
    return;
  }
  if (phase_ != Phase::kOpening && !operations_.is_stalled()) {
    last_unstalled_ = context_.now;
  }
  if (phase_ == Phase::kListing) {
    list_rows();
  } else if (phase_ == Phase::kReclaiming && unreclaimed() == 0) {
    phase_ = Phase::kOver;
    line_ = {};
    wanted_ = {};
  } else if (phase_ == Phase::kReclaiming) {
    start_some();
  }
}

bool Recovery::is_overdue() const {
  return phase_ != Phase::kUnregistered && is_awaited() &&
         (context_.now - began_ >= kRecoveryGrace ||
          context_.now - last_unstalled_ >= kStalledRecoveryGrace);
}

size_t Recovery::unreclaimed() const {
  return unlisted_.size() + disk_.count(DiskStage::kFound) + disk_.count(DiskStage::kChecking) +
         disk_.count(DiskStage::kReclaiming);
}

// Of two rows that share a page, the later one has its bytes there.
void Recovery::list_rows() {
  for (size_t count = 0; count < kMostRowsPerPoll && !unlisted_.empty(); ++count) {
    const SlotId row = unlisted_.back().row;
    if (disk_.add_found(std::move(unlisted_.back()))) {
      line_.push_back({row, Age::kNew});
    }
    unlisted_.pop_back();
  }
  if (unlisted_.empty()) {
    unlisted_.shrink_to_fit();
    phase_ = Phase::kReclaiming;
    line_ = from_both_ends(line_);
  }
  wake_up_ = context_.alarms.set(context_.now + kPauseBetweenRows, [] {});
}

std::deque<Recovery::Candidate> Recovery::from_both_ends(
    const std::deque<Candidate>& newest_first) {
  std::deque<Candidate> line;
  for (size_t index = 0; index < newest_first.size(); ++index) {
    line.push_back(index % 2 == 0 ? newest_first[index / 2]
                                  : Candidate{newest_first[newest_first.size() - 1 - index / 2].row,
                                              Age::kOld});
  }
  return line;
}

void Recovery::start_some() {
  // A failover is waited out, since the copies that are passed over lose their place in the order.
  if (links_.has_every_lease(context_.now)) {
    last_fully_leased_ = context_.now;
  } else if (context_.now - last_fully_leased_ < kLongestFailover) {
    return;
  }
  for (size_t tries = 0; tries < kMostDiskTries; ++tries) {
    std::deque<Candidate>& line = wanted_.empty() ? line_ : wanted_;
    if (line.empty() || attempts_.size() >= kMostReclaims || !lane_.has_room() ||
        operations_.is_stalled()) {
      return;
    }
    const Candidate next = line.front();
    DiskCopy& copy = disk_.at(next.row);
    const bool is_due = copy.stage == DiskStage::kFound;
    const bool can_ask = links_.can_ask(context_.shard_of(copy.entry.value.key));
    if (is_due && can_ask && writes_.is_overloaded(copy.entry.value.key)) {
      return;
    }
    line.pop_front();
    if (is_due && can_ask) {
      check(copy, next.age);
    } else if (is_due && next.age != Age::kWanted) {
      line_.push_back(next);
    }
  }
}

void Recovery::check(DiskCopy& copy, Age age) {
  const protocol::Value value = copy.entry.value;
  disk_.set_stage(copy, DiskStage::kChecking);
  attempts_[value.id] = {age};
  lane_.enter(value.size);
  operations_.read(copy, std::nullopt,
                   [this, value](DiskCopy& checked, std::optional<DiskResult> result) {
                     lane_.leave(value.size);
                     const bool is_good =
                         result == DiskResult::kDone || !enforced(Safeguard::kCheckBeforeReclaim);
                     if (checked.stage == DiskStage::kChecking && is_good) {
                       reclaim(checked);
                       return;
                     }
                     attempts_.erase(value.id);
                     disk_.end(checked);
                   });
}

void Recovery::reclaim(DiskCopy& copy) {
  const protocol::Value& value = copy.entry.value;
  disk_.set_stage(copy, DiskStage::kReclaiming);
  attempts_.at(value.id).overdue = context_.alarms.set(
      context_.now + kReclaimOverdue, [this, id = value.id] { attempts_.erase(id); });
  const WriteId write = writes_.begin(value.key);
  writes_.submit(value.key, write, protocol::Reclaim{write, value},
                 [this, id = value.id](protocol::WriteOutcome /*outcome*/) {
                   attempts_.erase(id);
                   DiskCopy* refused = disk_.find(id);
                   if (refused != nullptr && refused->stage == DiskStage::kReclaiming) {
                     disk_.end(*refused);
                   }
                 });
}

}  // namespace poolkv::owner
