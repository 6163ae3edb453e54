#pragma once

#include <poolkv/lease.h>

#include <deque>
#include <memory>
#include <optional>

#include "client/channel.h"
#include "client/fork.h"
#include "client/handshake.h"
#include "client/turnstile.h"

namespace poolkv::client {

class Attachment;

// Keeps an attachment's tables and channel in place for the length of a call.
struct EndVisit {
  void operator()(Attachment* attachment) const;
};
using Visit = std::unique_ptr<Attachment, EndVisit>;

// A worker's hold on one incarnation of its owner. Once it is retired, each piece of shared memory
// goes as soon as no view, slot or call is using it.
class Attachment : public std::enable_shared_from_this<Attachment> {
 public:
  Attachment(Handover handover, std::shared_ptr<const Bell> chores);

  Visit visit();  // Empty once retired.
  void retire();

  const Limits& limits() const { return limits_; }
  Digest digest(Key key) const { return digest_of(key, settings_.secret); }
  uint64_t budget_left() const;

  // These need a Visit.

  Channel& channel() { return *channel_; }
  // A local hit: no lock, no system call and no allocation.
  std::optional<View> hit(const Digest& key);
  bool has_locally(const Digest& key);
  // Whether the owner has been hearing from the leader of the key's shard.
  bool is_served(const Digest& key) const;
  // Turns a claim into a view, or else drops it: when over the budget, or retired.
  std::optional<View> open_view(SlotId slot, Extent extent, bool was_local);
  // Empty if retired.
  std::optional<Slot> open_slot(const protocol::Reservation& reservation, const Digest& key);
  // Gives back what late replies brought. True if there is more to wait for.
  bool do_chores();

  // The insides of View and Slot.

  static void release(View& view);
  static void abandon(Slot& slot);
  static const std::shared_ptr<Attachment>& of(const Slot& slot) { return slot.attachment_; }
  static Result<Visit> visit_owner_of(const Slot& slot);
  static protocol::FilledSlot describe(const Slot& slot);
  static void surrender(Slot& slot);  // It is the owner's from now on.

 private:
  friend struct EndVisit;

  struct alignas(64) Segment {
    SegmentMappings mappings;
    Turnstile users{[this] { mappings = {}; }};
  };

  // Both counts of users go up for a view or a slot, and down when it ends.
  bool enter(size_t segment);
  void leave(size_t segment);
  void discard(const protocol::WorkerReply& late);
  void dispose();

  const Birthplace birthplace_;
  const protocol::Settings settings_;
  const Limits limits_;
  std::optional<pool::Index> index_;
  std::optional<pool::LeaseTable> leases_;
  std::optional<Channel> channel_;
  std::deque<Segment> segments_;
  Turnstile users_{[this] { dispose(); }};
  std::atomic<int64_t> viewed_bytes_ = 0;  // Each slot counts once, however many views it has.
};

}  // namespace poolkv::client
