// An old disk cannot be told from a good one, so a replica that has just been opened may have
// forgotten any vote or acknowledgement. It stays silent until it has a *floor*: a term and a log
// position at least as high as all that it may have promised. There are two ways to get one:
//
// - A leader commits a marker, after the replica asked and without its help. That is the floor.
// - Failing that, every voter says where it stands, and the best of them is the floor. If a whole
//   quorum of them has forgotten, a committed entry may be on none: the group is *lost*, and stops.
//
// From then on it follows like any other, but helps elect nobody whose log is below the floor.
// spec/rejoin.pml checks this.
#pragma once

#include <map>
#include <optional>

#include "consensus/messages.h"

namespace poolkv::consensus {

class Rejoin {
 public:
  struct Floor {
    Term term{};
    EntryId last;
    bool is_from_all_voters = false;
  };

  Rejoin(MasterId self, LifeId life);

  LifeId life() const { return life_; }
  const std::optional<Floor>& floor() const { return floor_; }
  Query query() const { return {life_, round_, floor_.has_value()}; }

  void on_admit(const Admit& admit);
  void on_answer(MasterId from, Answer answer);
  // The answers so far were given to a run that has since changed its number.
  void start_over();
  // Counts these as voters that have forgotten everything, unless they answer after all.
  void do_without(const std::vector<MasterId>& masters) { given_up_ = masters; }

  // Ends the round if all have answered. Returns the voters that have not.
  const std::vector<MasterId>& tally(LogSummary own);
  const std::vector<MasterId>& awaited() const { return awaited_; }
  bool is_lost() const { return is_lost_; }

 private:
  bool has_quorum_forgotten(const std::vector<MasterId>& voters,
                            const std::vector<Refill>& refills) const;

  MasterId self_;
  LifeId life_;
  std::vector<MasterId> given_up_;
  uint64_t round_ = 0;
  bool is_first_round_ = true;
  std::map<MasterId, LogSummary> answers_;
  std::vector<MasterId> awaited_;
  bool is_lost_ = false;
  std::optional<Floor> floor_;
};

}  // namespace poolkv::consensus
