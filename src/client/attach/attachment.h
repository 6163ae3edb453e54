#pragma once

#include <poolkv/lease.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/tags.h"
#include "client/attach/channel.h"
#include "client/attach/closable_ref_count.h"
#include "client/attach/handshake.h"
#include "client/attach/open_reservations.h"
#include "client/attach/slot_budget.h"
#include "client/fork_guard.h"

namespace poolkv::client {

class Attachment;
class SlotBuffer;

// Keeps an attachment's tables and channel in place for the length of a call.
struct LeaveAttachment {
  void operator()(Attachment* attachment) const;
};
using AttachmentGuard = std::unique_ptr<Attachment, LeaveAttachment>;

// Holds one slot's room, as a view does, and keeps the attachment's channel in place.
struct EndWriteLease {
  ReservationId reservation;
  size_t segment = 0;
  int64_t charge = 0;
  void operator()(Attachment* attachment) const;
};
using WriteLease = std::unique_ptr<Attachment, EndWriteLease>;

// A published value that no lease holds, so its room may be reused at any moment. Its bytes stay
// mapped, and a copy of them counts only if `Attachment::has_stayed` afterwards.
struct Unleased {
  struct LeaveSegment {
    size_t segment;
    void operator()(Attachment* attachment) const;
  };

  std::unique_ptr<Attachment, LeaveSegment> mapping;
  pool::IndexRead read;
  ByteSpan bytes;
};

// A share of a SlotBuffer.
using Buffer = std::shared_ptr<void>;

// A worker's hold on one incarnation of its owner. Once it is retired, each piece of shared memory
// goes as soon as no view, slot or call is using it.
class alignas(64) Attachment {
 public:
  // It keeps itself alive until it is retired and unused. `former` is its connection's last, if
  // any.
  static std::shared_ptr<Attachment> make(Handover handover, const Attachment* former,
                                          std::shared_ptr<const EventFd> periodic_tasks);

  // Empty once retired.
  AttachmentGuard acquire() {
    prefetch_lines(this, kLinesForHit);
    return AttachmentGuard(calls_.enter() ? this : nullptr);
  }
  void retire();
  // Before any other call, unless it stays in the default namespace.
  Result<> open_namespace(const std::string& name, Deadline& deadline);

  const Limits& limits() const { return limits_; }
  Duration save_wait() const { return annex_->save_wait_of(namespace_); }
  Digest digest(Key key) const { return digest_of(key, settings_.secret); }
  GroupId shard_of(const Digest& key) const { return poolkv::shard_of(key, settings_.shards); }
  std::string tagged_key(Key name, Key tag) const {
    return poolkv::tagged_key(name, tag, settings_.secret, settings_.shards);
  }
  uint64_t budget_left(uint64_t overdraft) const;

  // These need an AttachmentGuard.

  Channel& channel() { return *channel_; }
  const pool::Annex& annex() const { return *annex_; }
  pool::ReadHistograms& read_histograms() { return leases_->read_histograms(); }
  void prefetch() const;  // What a hit needs whatever its key.
  void prefetch(const Digest& key) const { index_->prefetch(key); }
  // A local hit: no lock, no system call and no allocation.
  std::optional<View> hit(const Digest& key);
  std::optional<View> peek(const Digest& key,
                           bool was_local = true);  // The same, not counted as a use.
  std::optional<Unleased> find_unleased(const Digest& key);
  bool has_stayed(const Unleased& value) const;
  // Whether the bytes of one that has stayed should have this checksum. That makes it a hit.
  bool verify(const Unleased& value, Checksum checksum);
  bool has_locally(const Digest& key);
  // Whether the owner has been hearing from the leader of the key's shard.
  bool is_served(const Digest& key) const;
  // Turns a claim into a view, or else drops it: when over the budget, or retired.
  std::optional<View> open_view(SlotId slot, Extent extent, uint32_t checksum, bool was_local,
                                uint64_t overdraft = 0);
  // It has no buffer yet. Fails once retired.
  Result<Slot> open_slot(const protocol::Reservation& reservation, const Digest& key);
  bool has_too_many_slots() const { return slot_budget_.exceeds(limits_.budget_bytes); }
  // When a restore last had to ask the owner.
  std::atomic<Time>& last_restore() { return last_restore_; }
  // Gives back what late replies brought. True if there is more to wait for.
  bool do_periodic_tasks();

  // The insides of View and Slot.

  static void release(View& view);
  static bool is_trusted(const View& view) {
    const Attachment& self = *view.attachment_;
    return self.annex().trusts_memory && self.index_->shows_as_copied(SlotId{view.slot_});
  }
  static Checksum checksum_of(const View& view) {
    return {view.checksum_, view.attachment_->index_->ieee_crc(SlotId{view.slot_})};
  }
  // Whether the view's bytes should have this checksum. If not, its owner is told.
  static bool verify(const View& view, Checksum checksum);
  // For a slot that goes to the caller.
  static Result<Slot> with_buffer(Slot slot, ReserveOptions options, Deadline& deadline);
  static Result<WriteLease> lease_room(const Slot& slot);
  static void abandon(WriteLease room);
  // Whether the caller can write to its room.
  static bool is_in_place(const Slot& slot);
  static Result<> end_writes_in_place(Slot& slot, Deadline& deadline);
  // Leaves nothing in `slot` but its buffer, and that only if it is to be kept.
  static Slot take_for_commit(Slot& slot);
  // One that is in place takes the room along.
  static Buffer take_buffer(Slot& slot);
  static ByteSpan room_of(const Slot& slot) { return {slot.room_, slot.room_bytes_}; }
  static size_t segment_of(const Slot& slot) { return slot.segment_; }
  static void abandon(Slot& slot);
  static Attachment* of(const Slot& slot) { return slot.attachment_.get(); }
  static Result<AttachmentGuard> acquire_owner_of(const Slot& slot);
  static protocol::FilledSlot describe(const Slot& slot);
  // It has no buffer, and is the owner's from now on. False if it had ended already.
  static bool surrender(Slot& slot);

 private:
  friend struct LeaveAttachment;
  friend struct EndWriteLease;
  friend struct Unleased::LeaveSegment;

  struct alignas(64) Segment {
    ClosableRefCount users;  // Its views and slots.
    pool::Mapping mapping;
  };

  Attachment(Handover handover, const Attachment* former,
             std::shared_ptr<const EventFd> periodic_tasks);

  static SlotBuffer* buffer_of(const Slot& slot) {
    return static_cast<SlotBuffer*>(slot.pages_.get());
  }

  static ReservationId reservation_of(const Slot& slot) {
    return {SlotId{slot.slot_}, slot.serial_};
  }
  static void let_go(Slot& slot);

  // An empty value lies nowhere, whatever its offset says.
  static size_t segment_of(Extent extent) {
    return extent.size == 0 ? 0 : extent.offset / pool::kSegmentBytes;
  }
  static MutableByteSpan bytes_in(const pool::Mapping& segment, Extent extent) {
    const size_t start = extent.size == 0 ? 0 : extent.offset % pool::kSegmentBytes;
    return segment.bytes().subspan(start, extent.size);
  }

  int64_t charge_for(ByteSpan room) const {
    return static_cast<int64_t>(pool::budget_charge(room.size(), limits_.pool_bytes));
  }

  bool verify(SlotId slot, Checksum expected, Checksum found);
  void abandon(ReservationId reservation);
  void end_write(const EndWriteLease& lease);
  void discard(const protocol::WorkerReply& late);
  // Any of these may be the end of this object.
  void leave_segment(size_t segment);
  void dispose_of(Segment& segment);
  void end_calls();
  void end_part();

  static constexpr size_t kLinesForHit = 4;

  // A local hit needs everything down to `leases_`, so that is kept together.
  ClosableRefCount calls_;  // Guards.
  // Each slot counts once, however many views it has. All attachments to one kept pool share it.
  const std::shared_ptr<std::atomic<int64_t>> viewed_bytes_;
  const ForkGuard fork_guard_;
  protocol::NamespaceId namespace_{};
  std::vector<Segment> segments_;
  const Limits limits_;
  protocol::Settings settings_;  // With the secret of its namespace.
  std::shared_ptr<const pool::Annex> annex_;
  std::optional<pool::Index> index_;
  std::optional<pool::LeaseTable> leases_;

  const ino_t pool_id_;
  SlotBudget slot_budget_;
  OpenReservations reservations_;
  std::atomic<size_t> parts_;  // The segments that are mapped, and the calls as one.
  std::optional<Channel> channel_;
  std::shared_ptr<Attachment> self_;
  std::atomic<Time> last_restore_ = Time::min();
};

inline void LeaveAttachment::operator()(Attachment* attachment) const {
  if (attachment->calls_.leave()) {
    attachment->end_calls();
  }
}

inline void Attachment::leave_segment(size_t segment) {
  if (segments_[segment].users.leave()) {
    dispose_of(segments_[segment]);
  }
}

}  // namespace poolkv::client
