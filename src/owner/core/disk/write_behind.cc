#include "owner/core/disk/write_behind.h"

#include "base/sabotage.h"

namespace poolkv::owner {

void WriteBehind::offer(const DiskCandidate& candidate) {
  const protocol::Value& value = candidate.value;
  if (!copies_.is_only_in_memory(value.id)) {
    return;
  }
  if (candidate.occasion == DiskCandidate::Occasion::kRepaired && may_write()) {
    repaired_.push_back(copies_.find(value.id));
    return;
  }
  if (in_line_.contains(value.id)) {
    return;
  }
  if (is_writing_out_ || admission_.admit(candidate, backlog(), context_.now)) {
    queue(value);
  } else if (candidate.occasion == DiskCandidate::Occasion::kNewKey) {
    context_.counters.disk->skipped_bytes += value.size;
  }
}

double WriteBehind::backlog() const {
  return static_cast<double>(bytes_in_line_ * kPoolPerDiskBacklog) /
         static_cast<double>(context_.identity.pool_bytes);
}

void WriteBehind::write_out() {
  is_writing_out_ = true;
  evictor_.spare_copies_in_memory();
  unfit_.clear();
  is_lap_conclusive_ = window_.operations() == 0 &&
                       disk_.count(DiskStage::kFound) + disk_.count(DiskStage::kClaimed) == 0;
  line_.clear();
  in_line_.clear();
  bytes_in_line_ = 0;
  for (const bool pins : {true, false}) {
    for (const Copy& copy : copies_.by_slot()) {
      if (copy.role == Role::kSaved && copy.pinned == pins) {
        offer({copy.value});
      }
    }
  }
}

std::span<const WriteId> WriteBehind::unfit() const {
  return is_lap_conclusive_ ? unfit_ : std::span<const WriteId>();
}

void WriteBehind::finish_moves() {
  found_moves_.finish();
  for (auto next = disk_.superseded().begin(); next != disk_.superseded().end();) {
    DiskCopy& former = disk_.at(*next);
    const WriteId value = former.row.value.id;
    const DiskCopy* moved = disk_.find(value);
    if (moved == nullptr && copies_.is_saved_in_memory(value)) {
      const Copy& twin = *copies_.peek(value);
      disk_.reinstate(former);
      copies_.apply_record_on_disk(twin.record(), copies_.has_current_grant(twin));
    } else if (moved == nullptr || !enforced(Safeguard::kKeepMovedRows) ||
               (moved->is_saved() && operations_.unsynced().is_durable(moved->row.id))) {
      disk_.end(former);
    }
    next = disk_.superseded().upper_bound(former.row.id);
  }
}

bool WriteBehind::awaits_sync() const {
  return found_moves_.awaits_sync() || std::ranges::any_of(disk_.superseded(), [&](DiskRowId row) {
           const DiskCopy* moved = disk_.find(disk_.at(row).row.value.id);
           return moved != nullptr && moved->is_saved();
         });
}

void WriteBehind::poll() {
  finish_moves();
  mark_pins();
  for (; !repaired_.empty(); repaired_.pop_front()) {
    if (!may_write()) {
      queue(repaired_.front()->value);  // A disk that is out of order holds up no repair.
    } else if (!try_write(repaired_.front()->value.id)) {
      return;
    }
  }
  for (; !line_.empty() && try_write(line_.front().value); line_.pop_front()) {
    in_line_.erase(line_.front().value);
    bytes_in_line_ -= line_.front().footprint;
  }
}

// An heir keeps room for pins by their rows. None is changed in place, where a power cut could tear
// it. They take turns, since one may find no room.
void WriteBehind::mark_pins() {
  const absl::btree_set<DiskRowId>& rows = disk_.unmarked_pins();
  while (!rows.empty() && may_write() && window_.has_room() && !is_writing_out_ &&
         enforced(Safeguard::kMarkLaterPins)) {
    const auto next = rows.upper_bound(last_unmarked_);
    last_unmarked_ = next != rows.end() ? *next : *rows.begin();
    DiskCopy& pin = disk_.at(last_unmarked_);
    const WriteId value = pin.row.value.id;
    DiskCopy* marked = copies_.is_saved_in_memory(value) ? disk_.move_out_of({}, pin) : nullptr;
    if (marked == nullptr) {
      return;
    }
    write(copies_.find(value), *marked);
  }
}

void WriteBehind::queue(const protocol::Value& value) {
  if (in_line_.insert(value.id).second) {
    line_.push_back({value.id, copies_.space().footprint(value.size)});
    bytes_in_line_ += line_.back().footprint;
  }
}

bool WriteBehind::try_write(WriteId value) {
  if (!copies_.is_only_in_memory(value)) {
    return true;
  }
  const Hold source = copies_.find(value);
  return try_write(source, source->record(), copies_.age_of(*source));
}

bool WriteBehind::try_write_ahead(const Hold& source, const protocol::Record& record) {
  const bool is_over = try_write(source, record, {context_.now});
  if (DiskCopy* copy = disk_.find(record.value.id)) {
    copy->is_ahead = true;
  }
  return is_over;
}

bool WriteBehind::try_write(const Hold& source, const protocol::Record& record, const Age& age) {
  if (!may_write() || !window_.has_room()) {
    return false;
  }
  const uint32_t pages = disk_pages_for(record.value.size);
  const bool may_push = may_push_out_others(record);
  DiskCopy* copy = may_push || is_writing_out_ ? disk_.add(record, source->grant, age) : nullptr;
  if (copy == nullptr &&
      !(may_push && evictor_.make_room(std::max(pages, 1U), record.pinned) && move_pins())) {
    skip(record);
    return true;
  }
  if (copy == nullptr) {
    return false;
  }
  evictor_.make_room(0, record.pinned);
  write(source, *copy);
  return true;
}

bool WriteBehind::move_pins() {
  while (DiskCopy* pin = window_.has_room() && found_moves_.has_room() ? evictor_.take_pin_to_move()
                                                                       : nullptr) {
    if (pin->is_found()) {
      if (!found_moves_.begin(*pin, evictor_.stretch())) {
        return evictor_.on_no_room_for(*pin);
      }
      continue;
    }
    DiskCopy* moved = disk_.move_out_of(evictor_.stretch(), *pin);
    if (moved == nullptr) {
      return evictor_.on_no_room_for(*pin);
    }
    write(copies_.find(moved->row.value.id), *moved);
  }
  return true;
}

void WriteBehind::write(const Hold& source, DiskCopy& copy) {
  is_lap_conclusive_ = false;
  copy.was_written_out = is_writing_out_;
  window_.enter(source->value.size);
  operations_.write(copy, *source->extent,
                    [this, source](DiskCopy& written, std::optional<DiskResult> result) {
                      on_written(*source, written, result);
                    });
}

bool WriteBehind::may_push_out_others(const protocol::Record& record) const {
  const uint64_t share = is_writing_out_ && record.pinned ? 1 : kDiskPerLargestValue;
  return disk_pages_for(record.value.size) <= disk_.pages() / share;
}

void WriteBehind::skip(const protocol::Record& record) {
  if (record.pinned) {
    if (may_push_out_others(record)) {
      last_without_room_for_pin_ = context_.now;
    }
    return;  // PinKeeper offers it again.
  }
  if (is_writing_out_) {
    unfit_.push_back(record.value.id);
  } else {
    context_.counters.disk->skipped_bytes += record.value.size;
  }
}

void WriteBehind::on_written(const Copy& source, DiskCopy& copy, std::optional<DiskResult> result) {
  window_.leave(source.value.size);
  finished_writes_ += result == DiskResult::kDone ? 1 : 0;
  if (result == DiskResult::kMismatch) {
    scrubber_.suspect(source.value.id);
  } else if (result != DiskResult::kDone) {
    context_.counters.disk->skipped_bytes += source.value.size;
    paused_until_ = context_.now + kPauseAfterWriteError;
  } else if (copy.stage == DiskStage::kWriting && source.role == Role::kSaved && !source.ended) {
    disk_.save(copy, source.put_at);
  } else if (copy.stage == DiskStage::kWriting && copy.is_ahead) {
    disk_.set_stage(copy, DiskStage::kPrepared);
  }
}

}  // namespace poolkv::owner
