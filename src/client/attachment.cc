#include "client/attachment.h"

#include <algorithm>

#include "client/errors.h"
#include "pool/read_lease.h"

namespace poolkv::client {
namespace {

// An empty value lies nowhere, whatever its offset says.
Extent placed(Extent extent) {
  return extent.size == 0 ? Extent() : extent;
}

MutableByteSpan bytes_in(const pool::Mapping& segment, Extent extent) {
  return segment.bytes().subspan(extent.offset % pool::kSegmentBytes, extent.size);
}

// Without huge pages, a worker's first write to each page would be a fault. A read that faults maps
// the pages around it as well, and maps them writable.
void map_ahead(ByteSpan buffer) {
  constexpr size_t kFaultAroundBytes = 64 * kKiB;
  for (size_t offset = 0; offset < buffer.size(); offset += kFaultAroundBytes) {
    [[maybe_unused]] const volatile std::byte touched = buffer[offset];
  }
}

}  // namespace

void EndVisit::operator()(Attachment* attachment) const {
  attachment->users_.leave();
}

Attachment::Attachment(Handover handover, std::shared_ptr<const Bell> chores)
    : settings_(handover.settings),
      limits_{settings_.max_value_bytes, handover.pool_bytes,
              protocol::worker_budget(handover.pool_bytes)},
      index_(std::move(handover.index)),
      leases_(std::move(handover.leases)) {
  channel_.emplace(std::move(handover.socket), std::move(handover.mailboxes), std::move(chores));
  for (SegmentMappings& mappings : handover.segments) {
    segments_.emplace_back().mappings = std::move(mappings);
  }
}

Visit Attachment::visit() {
  return Visit(users_.enter() ? this : nullptr);
}

void Attachment::retire() {
  channel_->close();
  users_.close();
  for (Segment& segment : segments_) {
    segment.users.close();
  }
}

void Attachment::dispose() {
  leases_->depart();
  channel_.reset();
  leases_.reset();
  index_.reset();
}

bool Attachment::enter(size_t segment) {
  if (!users_.enter()) {
    return false;
  }
  if (!segments_[segment].users.enter()) {
    users_.leave();
    return false;
  }
  return true;
}

void Attachment::leave(size_t segment) {
  segments_[segment].users.leave();
  users_.leave();
}

uint64_t Attachment::budget_left() const {
  return std::max<int64_t>(static_cast<int64_t>(limits_.budget_bytes) - viewed_bytes_, 0);
}

std::optional<View> Attachment::hit(const Digest& key) {
  const auto entry = pool::claim_published(*index_, *leases_, key, shard_of(key, settings_.shards));
  if (!entry) {
    return std::nullopt;
  }
  std::optional<View> view = open_view(entry->slot, entry->extent, /*was_local=*/true);
  if (view) {
    leases_->record_hit(entry->slot);
  }
  return view;
}

bool Attachment::has_locally(const Digest& key) {
  return pool::is_published(*index_, key, shard_of(key, settings_.shards));
}

bool Attachment::is_served(const Digest& key) const {
  return index_->serving_epoch(shard_of(key, settings_.shards)) != Epoch{};
}

std::optional<View> Attachment::open_view(SlotId slot, Extent extent, bool was_local) {
  extent = placed(extent);
  const size_t segment = extent.offset / pool::kSegmentBytes;
  if (!enter(segment)) {
    leases_->drop_claim(slot);
    return std::nullopt;
  }
  View view;
  view.attachment_ = shared_from_this();
  view.bytes_ = bytes_in(segments_[segment].mappings.readable, extent);
  view.slot_ = raw(slot);
  view.segment_ = segment;
  view.was_local_ = was_local;
  const bool is_first = leases_->open_view(slot);
  if (is_first && (viewed_bytes_ += extent.size) > static_cast<int64_t>(limits_.budget_bytes)) {
    return std::nullopt;
  }
  return view;
}

void Attachment::release(View& view) {
  const std::shared_ptr<Attachment> self = std::move(view.attachment_);
  if (!self || !self->birthplace_.is_this_process()) {
    return;
  }
  if (self->leases_->close_view(SlotId{view.slot_})) {
    self->viewed_bytes_ -= std::ssize(view.bytes_);
  }
  self->leave(view.segment_);
}

std::optional<Slot> Attachment::open_slot(const protocol::Reservation& reservation,
                                          const Digest& key) {
  const Extent extent = placed(reservation.extent);
  const size_t segment = extent.offset / pool::kSegmentBytes;
  if (!enter(segment)) {
    return std::nullopt;
  }
  Slot slot;
  slot.attachment_ = shared_from_this();
  slot.buffer_ = bytes_in(segments_[segment].mappings.writable, extent);
  map_ahead(slot.buffer_);
  slot.slot_ = raw(reservation.slot);
  slot.segment_ = segment;
  slot.key_high_ = key.high;
  slot.key_low_ = key.low;
  return slot;
}

Result<Visit> Attachment::visit_owner_of(const Slot& slot) {
  if (!slot.attachment_) {
    return Error{ErrorCode::kInvalidArgument, "the slot was committed already; reserve another"};
  }
  if (!slot.attachment_->birthplace_.is_this_process()) {
    return inherited_error();
  }
  Visit visit = slot.attachment_->visit();
  if (!visit) {
    return lost_slot_error();
  }
  return visit;
}

protocol::FilledSlot Attachment::describe(const Slot& slot) {
  return {.slot = SlotId{slot.slot_}, .key = {slot.key_high_, slot.key_low_}};
}

void Attachment::surrender(Slot& slot) {
  const std::shared_ptr<Attachment> self = std::move(slot.attachment_);
  self->leave(slot.segment_);
}

void Attachment::abandon(Slot& slot) {
  if (slot.attachment_ && slot.attachment_->birthplace_.is_this_process()) {
    slot.attachment_->channel_->abandon(SlotId{slot.slot_});
    surrender(slot);
  }
}

void Attachment::discard(const protocol::WorkerReply& late) {
  if (const auto* read = std::get_if<protocol::ReadDone>(&late)) {
    for (const protocol::ReadResult& result : read->results) {
      if (is_leased(result.status)) {
        leases_->drop_claim(result.slot);
      }
    }
  } else if (const auto* reserved = std::get_if<protocol::Reserved>(&late)) {
    for (const protocol::Reservation& reservation : reserved->reservations) {
      if (reservation.outcome == protocol::WriteOutcome::kApplied) {
        channel_->abandon(reservation.slot);
      }
    }
  }
}

bool Attachment::do_chores() {
  for (const protocol::WorkerReply& late : channel_->take_late_replies()) {
    discard(late);
  }
  channel_->send_abandoned();
  return channel_->has_chores();
}

}  // namespace poolkv::client
