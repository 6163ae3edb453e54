#include "owner/core/disk/found_moves.h"

namespace poolkv::owner {

namespace {

// Other writes wait behind the pin that wants the room, so a move that fails is not retried at
// once.
constexpr Duration kPauseAfterFailedMove = 2s;

}  // namespace

bool FoundMoves::can_move(const DiskCopy& copy) const {
  return copy.is_found() && copy.row.is_pinned && !copy.is_unreadable &&
         context_.now >= paused_until_;
}

bool FoundMoves::begin(const DiskCopy& found, PageRun stretch) {
  DiskCopy* spare = disk_.add_spare(stretch, found);
  if (spare == nullptr) {
    return false;
  }
  ++spare->operations;
  pages_coming_ += spare->pages();
  window_.enter(found.row.value.size);
  const Hold buffer = copies_.add_reservation(found.row.value.size);
  moves_[spare->row.id] = {found.row.id, buffer};
  if (!buffer) {
    end_copying(*spare);
    return true;
  }
  buffer->value.id = found.row.value.id;  // So it may use the room that is kept for that pin.
  allocations_.enter(buffer, context_.now + kLongestWaitForLoad, [this, spare](bool has_room) {
    if (has_room && may_go_on(*spare)) {
      read(*spare);
    } else {
      end_copying(*spare);
    }
  });
  return true;
}

void FoundMoves::finish() {
  const UnsyncedWrites& unsynced = operations_.unsynced();
  for (auto next = moves_.begin(); next != moves_.end();) {
    DiskCopy& spare = disk_.at(next->first);
    DiskCopy* source = source_of(spare);
    const bool is_written = spare.stage == DiskStage::kPrepared;
    if (source == nullptr) {
      disk_.end(spare);
    } else if (is_written && !unsynced.are_trusted()) {
      disk_.end(spare);
      paused_until_ = context_.now + kPauseAfterFailedMove;
    } else if (is_written && unsynced.is_durable(spare.row.id)) {
      disk_.replace(*source, spare);
    }
    if (next->second.buffer || spare.stage == DiskStage::kPrepared) {
      ++next;
      continue;
    }
    pages_coming_ -= spare.pages();
    disk_.end_operation(spare);
    next = moves_.erase(next);
  }
}

bool FoundMoves::awaits_sync() const {
  return std::ranges::any_of(
      moves_, [&](const auto& move) { return disk_.at(move.first).stage == DiskStage::kPrepared; });
}

DiskCopy* FoundMoves::source_of(const DiskCopy& spare) {
  DiskCopy* copy = disk_.find(spare.row.value.id);
  return copy != nullptr && copy->is_found() && copy->row.id == moves_.at(spare.row.id).from
             ? copy
             : nullptr;
}

bool FoundMoves::may_go_on(const DiskCopy& spare) {
  return spare.stage == DiskStage::kWriting && source_of(spare) != nullptr &&
         operations_.takes_work();
}

void FoundMoves::read(DiskCopy& spare) {
  operations_.read(*source_of(spare), moves_.at(spare.row.id).buffer->extent,
                   [this, &spare](DiskCopy& /*source*/, std::optional<DiskResult> result) {
                     if (result == DiskResult::kDone && may_go_on(spare)) {
                       write(spare);
                     } else {
                       end_copying(spare);
                     }
                   });
}

void FoundMoves::write(DiskCopy& spare) {
  operations_.write(spare, *moves_.at(spare.row.id).buffer->extent,
                    [this](DiskCopy& written, std::optional<DiskResult> result) {
                      if (result == DiskResult::kDone && written.stage == DiskStage::kWriting) {
                        disk_.set_stage(written, DiskStage::kPrepared);
                      }
                      end_copying(written);
                    });
}

void FoundMoves::end_copying(DiskCopy& spare) {
  window_.leave(spare.row.value.size);
  if (const Hold buffer = std::exchange(moves_.at(spare.row.id).buffer, {})) {
    copies_.end(*buffer);
  }
  if (spare.stage != DiskStage::kPrepared) {
    disk_.end(spare);
    paused_until_ = context_.now + kPauseAfterFailedMove;
  }
}

}  // namespace poolkv::owner
