#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "owner/core/copies/copies.h"
#include "owner/core/integrity/verifier.h"
#include "owner/core/peers/fleet.h"
#include "owner/core/reclaim/closed_disks.h"

namespace poolkv::owner {

// When an owner may go with values that it does not leave on its own disk: once, for each of them,
// another holder on its current record has itself answered that it is still there, and has read its
// copy. Neither the roster nor the record can say that, and silence never says that a value is not
// wanted any more.
//
// An owner that answers forgets the answers that it has had. So in a chain of owners that count on
// each other, each has asked later than the one before, and the chain cannot be a circle.
class GracefulStop {
 public:
  // How far a stop has come. Each lets the owner go on less than the one before.
  enum class Urgency : uint8_t {
    kInTime,   // It goes only once the moves are done.
    kOverdue,  // Another holder's word will do for a value that has not moved.
    // Nothing can move. So a closed disk will do too, though its machine may have gone for good.
    kLastResort,
  };

  GracefulStop(const Context& context, Fleet& fleet, Copies& copies, Verifier& verifier,
               DiskTier& tier, const ClosedDisks& closed_disks)
      : context_(context),
        fleet_(fleet),
        copies_(copies),
        verifier_(verifier),
        tier_(tier),
        closed_disks_(closed_disks) {}

  // Once the masters have been asked to move its values away. While it means to leave them on its
  // disk, only pins are to move, and `may_go` judges only those.
  void begin();
  void ask_others();
  void on_leaving(const protocol::Leaving& leaving);
  void on_staying(const protocol::Staying& staying);
  void on_moved_away() { ++finished_moves_; }
  void on_no_more_moves(GroupId shard) { no_more_moves_.insert(shard); }
  uint64_t finished_moves() const { return finished_moves_; }

  bool may_go(Urgency urgency) const;
  void go() { stage_ = Stage::kGone; }  // It lets no other count on it any more.
  size_t copies_to_move() const;        // A value that is in both tiers has two.
  // Whether nothing is saved here any more, or too few machines are left to take more of it.
  bool is_drained() const;
  // Whether any copy is saved here, may yet be inherited, or is offered to an undecided write. The
  // masters count what it has as a former holder.
  bool is_or_may_be_holder() const;
  // How many copies in memory are saved or undecided, and have no row that counts.
  size_t unwritten() const;
  void prove_unwritten();  // Has those rows read that would then count.
  // How many values might end with it, if it went on no more than that urgency allows.
  size_t last_copies(Urgency urgency = Urgency::kOverdue) const;

 private:
  enum class Stage : uint8_t { kServing, kStopping, kGone };
  enum class Word : uint8_t { kHoldsIt, kHasReadIt };

  // Another holder of values that are saved here, and what it has answered.
  struct Partner {
    Time asked_at;
    absl::flat_hash_map<WriteId, Word> values;
    std::deque<WriteId> to_verify;
    absl::flat_hash_set<WriteId> being_verified;
    uint64_t withdrawals = 0;
    bool is_named = false;  // By some copy, in this lap over the places.
  };
  struct Saved {
    protocol::Record record;
    bool is_current = false;
  };
  using Questions = std::map<Incarnation, std::vector<WriteId>>;

  // The slots, and then the disk's rows. A value that is saved in memory counts only there.
  size_t places() const;
  std::optional<Saved> saved_at(size_t place) const;
  Questions next_questions();
  void end_lap();
  void ask(Incarnation partner, std::span<const WriteId> values);
  void verify_more(Incarnation holder, Partner& partner);
  void on_verified(Incarnation holder, WriteId value, bool is_good);
  const protocol::Value* saved_value(WriteId value) const;  // Null unless it is saved here.
  bool is_unwritten(const Copy& copy) const;
  bool is_offered(size_t place) const;
  bool may_yet_move(size_t place) const;
  bool is_beyond_help(WriteId value) const;
  bool may_be_last(size_t place, Urgency urgency) const;
  bool has_word_of(Incarnation holder, WriteId value) const;

  const Context& context_;
  Fleet& fleet_;
  Copies& copies_;
  Verifier& verifier_;
  DiskTier& tier_;
  const ClosedDisks& closed_disks_;
  Stage stage_ = Stage::kServing;
  Time began_;
  Time last_answered_;
  std::map<Incarnation, Partner> partners_;
  size_t next_place_ = 0;
  uint64_t finished_moves_ = 0;
  absl::flat_hash_set<GroupId> no_more_moves_;
};

}  // namespace poolkv::owner
