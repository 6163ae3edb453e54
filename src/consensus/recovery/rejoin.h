// An old disk cannot be told from a good one, so a replica that has just been opened may have
// forgotten any vote or acknowledgement. It stays silent until it has a *floor*: a term and a log
// position at least as high as all that it may have promised. There are two ways to get one:
//
// - A leader commits a marker, after the replica asked and without its help. That is the floor.
// - Failing that, every voter says where it stands, unless the operator has given it up, and the
//   best of them is the floor. If the census finds the group *lost*, there is none, and it stops.
//
// From then on it follows like any other, but helps elect nobody whose log is below the floor.
// spec/rejoin.pml and spec/recover.pml check this.
#pragma once

#include <optional>

#include "consensus/groups.h"
#include "consensus/recovery/witness.h"

namespace poolkv::consensus {

class Rejoin {
 public:
  struct Floor {
    Term term{};
    EntryId last;
    bool is_from_all_voters = false;
    Lineage lineage;
  };

  Rejoin(MasterId self, LifeId life);

  LifeId life() const { return life_; }
  const std::optional<Floor>& floor() const { return floor_; }
  Query query() const { return {life_, round_, floor_.has_value()}; }

  void on_admit(const Admit& admit);
  void on_answer(MasterId from, const Answer& answer);
  // The answers so far were given to a run that has since changed its number.
  void start_over();

  // Ends the round if all have answered. Once the replica has reached its floor, that only tells
  // whom the group waits for, and whether it is lost. Of a silent voter, it asks which other disk
  // is at its address.
  void tally(LogSummary own, bool has_reached_floor, const Waiver& waiver, const Witness& witness,
             const std::function<std::optional<MasterId>(MasterId)>& successor_of);
  const std::vector<MasterId>& awaited() const { return awaited_; }
  bool is_lost() const { return is_lost_; }
  bool is_outdated() const { return is_outdated_; }
  // The voters that are not connected, if it waits for some and could go on without them all.
  std::vector<MasterId> dispensable(const std::vector<MasterId>& connected) const;

 private:
  MasterId self_;
  LifeId life_;
  uint64_t round_ = 0;
  bool is_first_round_ = true;
  Logs answers_;
  std::vector<MasterId> awaited_;
  bool is_lost_ = false;
  bool is_outdated_ = false;
  bool seemed_outdated_ = false;  // At the end of the last round.
  std::optional<Floor> floor_;
};

}  // namespace poolkv::consensus
