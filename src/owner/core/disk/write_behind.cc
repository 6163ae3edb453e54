#include "owner/core/disk/write_behind.h"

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
  const double backlog = static_cast<double>(bytes_in_line_ * kPoolPerDiskBacklog) /
                         static_cast<double>(context_.identity.pool_bytes);
  if (is_writing_out_ || admission_.admit(candidate, backlog, context_.now)) {
    queue(value);
  } else if (candidate.occasion == DiskCandidate::Occasion::kNewKey) {
    context_.counters.disk->skipped_bytes += value.size;
  }
}

void WriteBehind::write_out() {
  is_writing_out_ = true;
  evictor_.spare_copies_in_memory();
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

void WriteBehind::poll() {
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
  if (!may_write() || !window_.has_room()) {
    return false;
  }
  const Hold source = copies_.find(value);
  const uint32_t pages = disk_pages_for(source->value.size);
  const bool is_too_large = pages > disk_.pages() / kDiskPerLargestValue;
  DiskCopy* copy =
      is_too_large ? nullptr : disk_.add(source->record(), source->grant, copies_.age_of(*source));
  if (copy == nullptr) {
    const bool will_fit = !is_too_large && evictor_.make_room(std::max(pages, 1U));
    context_.counters.disk->skipped_bytes += will_fit || source->pinned ? 0 : source->value.size;
    return !will_fit;
  }
  evictor_.make_room(0);
  window_.enter(source->value.size);
  operations_.write(*copy, *source->extent,
                    [this, source](DiskCopy& written, std::optional<DiskResult> result) {
                      on_written(*source, written, result);
                    });
  return true;
}

void WriteBehind::on_written(const Copy& source, DiskCopy& copy, std::optional<DiskResult> result) {
  window_.leave(source.value.size);
  if (result == DiskResult::kMismatch) {
    scrubber_.suspect(source.value.id);
  } else if (result != DiskResult::kDone) {
    context_.counters.disk->skipped_bytes += source.value.size;
    paused_until_ = context_.now + kPauseAfterWriteError;
  } else if (copy.stage == DiskStage::kWriting && source.role == Role::kSaved && !source.ended) {
    disk_.set_stage(copy, DiskStage::kSaved);
  }
}

}  // namespace poolkv::owner
