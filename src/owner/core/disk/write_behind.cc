#include "owner/core/disk/write_behind.h"

namespace poolkv::owner {

using Occasion = Copies::Offer::Occasion;

namespace {

// From 0 to 1. Every value that has been wanted again comes before all that have not.
double lot_of(WriteId chain, bool is_reused) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const uint64_t hash = (chain.sequence + raw(chain.writer) * kGoldenRatio) * kGoldenRatio;
  return static_cast<double>(hash >> 11) * 0x1p-54 + (is_reused ? 0 : 0.5);
}

}  // namespace

void WriteBehind::admit(const std::vector<Copies::Offer>& offers) {
  const double elapsed = in_seconds(context_.now - std::exchange(debt_as_of_, context_.now));
  debt_ = std::max(0.0, debt_ - elapsed * limit_);
  for (const auto& [value, chain, occasion] : offers) {
    if (queued_.contains(value.id) || !needs_writing(value.id)) {
      continue;
    }
    if (lot_of(chain, occasion != Occasion::kNewKey) < admitted_share()) {
      debt_ += value.size;
      queue(value);
    } else if (occasion != Occasion::kAgain) {
      context_.counters.disk.skipped_bytes += value.size;
    }
  }
}

void WriteBehind::admit_repaired(Hold copy) {
  queued_.insert(copy->value.id);
  repaired_.push_back(std::move(copy));
}

void WriteBehind::admit_all() {
  is_stopping_ = true;
  lacks_room_ = false;
  for (const Copy& copy : copies_.by_slot()) {
    if (copy.role != Role::kCached && !queued_.contains(copy.value.id) &&
        needs_writing(copy.value.id)) {
      queue(copy.value);
    }
  }
}

void WriteBehind::write_some() {
  const bool may_write = !operations_.is_stalled() && !is_paused();
  for (; !repaired_.empty(); repaired_.pop_front()) {
    const protocol::Value& value = repaired_.front()->value;
    if (!may_write) {
      queue(value);  // A disk that is out of order holds up no repair.
    } else if (lane_.has_room() && try_write(value.id)) {
      queued_.erase(value.id);
    } else {
      return;
    }
  }
  // Those that have ended leave the line even now, or they would count as a backlog.
  for (; !line_.empty(); line_.pop_front()) {
    const auto [value, size] = line_.front();
    if (needs_writing(value) && !(may_write && lane_.has_room() && try_write(value))) {
      break;
    }
    queued_.erase(value);
    queued_bytes_ -= size;
  }
}

// A pin outlasts the shortage or the error that kept it off the disk, and may never be read.
void WriteBehind::offer_some_pins() {
  if (context_.now < lap_resumes_) {
    return;
  }
  const size_t end = std::min(copies_.slot_count(), next_slot_ + kMostRowsPerPoll);
  for (; next_slot_ < end; ++next_slot_) {
    if (const Copy& copy = copies_.by_slot()[next_slot_]; copy.pinned) {
      copies_.offer(copy, Occasion::kAgain);
    }
  }
  next_slot_ = end == copies_.slot_count() ? 0 : end;
  lap_resumes_ = context_.now + (next_slot_ == 0 ? kRestBetweenDiskLaps : kPauseBetweenPins);
}

// All, until half of the burst or of the backlog is used up, and none once the whole is.
double WriteBehind::admitted_share() const {
  const uint64_t most_queued = context_.identity.pool_bytes / kPoolPerBacklog;
  const double backlog = static_cast<double>(queued_bytes_) / static_cast<double>(most_queued);
  const double burst = limit_ > 0 ? debt_ / (limit_ * in_seconds(kWriteBurst)) : 0;
  return 2 * (1 - std::max(backlog, burst));
}

bool WriteBehind::needs_writing(WriteId value) const {
  const DiskCopy* written = disk_.find(value);
  if (written == nullptr) {
    return copies_.is_saved(value) || is_undecided(value);
  }
  return copies_.is_saved(value) && !written->is_saved() && written->stage != DiskStage::kWriting;
}

// Without masters a stopping owner never hears the decision. The next run's reclaim finds it out.
bool WriteBehind::is_undecided(WriteId value) const {
  const Hold copy = is_stopping_ ? copies_.find(value) : Hold{};
  return copy && copy->role == Role::kPending && copy->whole;
}

void WriteBehind::queue(const protocol::Value& value) {
  // By its footprint, or empty values could queue without end.
  line_.push_back({value.id, copies_.space().footprint(value.size)});
  queued_.insert(value.id);
  queued_bytes_ += line_.back().size;
}

bool WriteBehind::try_write(WriteId value) {
  if (!needs_writing(value)) {
    return true;
  }
  const Hold source = copies_.find(value);
  const uint32_t size = source->value.size;
  disk_.end(value);  // A repair has brought it here before its old copy was reclaimed.
  const bool is_too_large = pages_for(size) > disk_.pages() / kDiskPerLargestValue;
  DiskCopy* copy = is_too_large ? nullptr : disk_.add(source->value);
  if (copy == nullptr) {
    const bool will_fit = !is_too_large && evictor_.make_room(std::max(pages_for(size), 1U));
    if (!will_fit) {
      context_.counters.disk.skipped_bytes += size;
      debt_ -= size;
      lacks_room_ = true;
    }
    return !will_fit;
  }
  evictor_.make_room(0);
  lane_.enter(size);
  operations_.write(*copy, *source->extent,
                    [this, source](DiskCopy& written, std::optional<DiskResult> result) {
                      on_written(*source, written, result);
                    });
  return true;
}

void WriteBehind::on_written(Copy& source, DiskCopy& copy, std::optional<DiskResult> result) {
  lane_.leave(source.value.size);
  if (result == DiskResult::kDone) {
    context_.counters.disk.written_bytes += source.value.size;
  } else if (result == DiskResult::kMismatch) {
    scrubber_.suspect(source.value.id);
  } else {
    context_.counters.disk.skipped_bytes += source.value.size;
    paused_until_ = context_.now + kPauseAfterWriteError;
  }
  const bool is_written = result == DiskResult::kDone && copy.stage == DiskStage::kWriting;
  if (is_written && is_undecided(source.value.id)) {
    disk_.set_stage(copy, DiskStage::kUndecided);
  } else if (is_written && copies_.is_saved(source.value.id)) {
    disk_.set_stage(copy, source.pinned ? DiskStage::kPinned : DiskStage::kSaved);
    if (!source.pinned && !source.evicting && copies_.is_kept_in_memory_elsewhere(source)) {
      std::ignore = copies_.demote(source);
    }
  } else {
    disk_.end(copy);
  }
}

}  // namespace poolkv::owner
