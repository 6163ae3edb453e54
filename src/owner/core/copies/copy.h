#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "owner/core/copies/copy_table.h"
#include "owner/space/space.h"

namespace poolkv::owner {

enum class Role : uint8_t {
  kCached,   // No record names it, or only for the copy on this owner's disk.
  kPending,  // A write that may name it is undecided.
  kSaved,    // The record names it.
};

enum class Integrity : uint8_t {
  kTrusted,
  kSuspected,  // It is being rechecked.
  kDamaged,    // Its bytes do not match their checksum. It has been ended.
};

// One value's bytes on this owner, from the moment they are wanted until they are freed.
struct Copy {
  SlotId slot{};
  protocol::Value value;  // A reservation has only the size.
  Role role = Role::kCached;

  std::optional<Extent> extent;  // Empty until there is room.
  bool whole = false;            // The bytes are in place, and must never change.
  Integrity integrity = Integrity::kTrusted;
  bool was_filled_in_place = false;      // Or got its second CRC late. Workers verify its views.
  std::optional<uint32_t> ieee_as_read;  // By its latest check.

  Epoch grant{};  // May be served while this is its shard's epoch.
  // Empty until a record has told it. The value ends with its generation.
  std::optional<protocol::NamespaceGeneration> generation;
  bool ended = false;  // Nothing can find it any more. It goes with its last hold and lease.
  bool pinned = false;
  bool evicting = false;

  // Where to fetch it from, as last heard.
  protocol::Holders holders{};
  protocol::Sources sources{};
  bool is_from_quorum = false;  // No leader knows of it yet, so it is in no fan-out tree.

  std::optional<protocol::ChainPosition> position;  // Known if it came with its put.
  std::optional<protocol::NamespaceId> put_in;      // Likewise.
  Time put_at;                                      // When it was saved, if it came with its put.
  bool was_sifted = false;  // Its reservation has looked for an existing value.
  Time quiet_until;         // Its holders have recently been told of a read.
  bool is_awaited = false;  // It was prefetched, and no worker has read it since.

  bool is_being_pulled = false;  // So no load may write to it.
  // Of its latest fetch: when it got its room, and how long it has waited for links since.
  Time fetch_had_room;
  Duration fetch_connecting{};

  WorkerId filler{};          // Of a reservation.
  std::optional<Age> kept;    // It is the predecessor's, and no record names this run yet.
  bool is_inherited = false;  // It has taken an awaited predecessor's place in its record.

  uint8_t offers = 0;  // Kept by Offer.
  uint32_t sends = 0;  // Kept by Sending.

  // Kept by Copies.
  uint32_t holds = 0;
  GroupId listed_in{};  // Zero until it has a key.
  uint32_t place_in_list = 0;
  BlockState block_state = BlockState::kCached;
  bool published = false;
  bool is_vouched_for = false;  // An owner that is stopping has been told that it is held here.
  bool in_use = false;          // False while the slot is free.
  bool in_review = false;

  // As last heard.
  protocol::Record record() const {
    return {value, holders, pinned, generation.value_or(protocol::NamespaceGeneration{})};
  }
};

// Keeps a copy from being freed, dropped or moved: the owner's own form of a read lease.
class Hold {
 public:
  Hold() = default;
  Hold(Copy& copy, std::vector<SlotId>& review) : copy_(&copy), review_(&review) { ++copy.holds; }
  Hold(const Hold& other) : copy_(other.copy_), review_(other.review_) {
    if (copy_ != nullptr) {
      ++copy_->holds;
    }
  }
  Hold(Hold&& other) noexcept
      : copy_(std::exchange(other.copy_, nullptr)), review_(other.review_) {}
  Hold& operator=(Hold other) noexcept {
    std::swap(copy_, other.copy_);
    std::swap(review_, other.review_);
    return *this;
  }
  // Freeing is left to the next poll, so that letting go never runs other code.
  ~Hold() {
    if (copy_ != nullptr && --copy_->holds == 0 && !std::exchange(copy_->in_review, true)) {
      review_->push_back(copy_->slot);
    }
  }

  explicit operator bool() const { return copy_ != nullptr; }
  Copy& operator*() const { return *copy_; }
  Copy* operator->() const { return copy_; }

 private:
  Copy* copy_ = nullptr;
  std::vector<SlotId>* review_ = nullptr;
};

// Lasts while a put or a repair may make this owner a holder of the copy before it hears of that.
// The copy's role cannot tell: the news of another write, or of an older record, may change it.
class Offer {
 public:
  Offer() = default;
  explicit Offer(Hold copy) : copy_(std::move(copy)) { ++copy_->offers; }
  Offer(Offer&& other) noexcept = default;
  Offer& operator=(Offer other) noexcept {
    std::swap(copy_, other.copy_);
    return *this;
  }
  ~Offer() {
    if (copy_) {
      --copy_->offers;
    }
  }

 private:
  Hold copy_;
};

// A transfer's lease on its source. The table shows it, since the kernel goes on sending from the
// pool after the owner has ended.
class Sending {
 public:
  Sending() = default;
  Sending(Hold copy, CopyTable& table) : copy_(std::move(copy)), table_(&table) {
    if (copy_->sends++ == 0) {
      table_->set_being_sent(copy_->slot, true);
    }
  }
  Sending(Sending&& other) noexcept = default;
  Sending& operator=(Sending other) noexcept {
    std::swap(copy_, other.copy_);
    std::swap(table_, other.table_);
    return *this;
  }
  ~Sending() {
    if (copy_ && --copy_->sends == 0) {
      table_->set_being_sent(copy_->slot, false);
    }
  }

 private:
  Hold copy_;
  CopyTable* table_ = nullptr;
};

}  // namespace poolkv::owner
