// An old disk cannot be told from a good one, so a replica that has just been opened may have
// forgotten any vote or acknowledgement. It stays silent until it has a *floor*: a term and a log
// position at least as high as all that it may have promised. There are two ways to get one:
//
// - A leader commits a marker, after the replica asked and without its help. That is the floor.
// - Failing that, every voter that is not gone says where it stands, and the best of them is the
//   floor. If the census finds the group *lost*, there is none, and the group stops.
//
// From then on it follows like any other, but helps elect nobody whose log is below the floor.
// spec/rejoin.pml checks this.
#pragma once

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
  Query query() const { return {life_, round_, floor_.has_value(), successors_}; }

  void on_admit(const Admit& admit);
  void on_answer(MasterId from, const Answer& answer);
  // The answers so far were given to a run that has since changed its number.
  void start_over();

  // Ends the round if all have answered. Once the replica has reached its floor, that only tells
  // whom the group waits for, and whether it is lost. Of a silent voter, it asks whether the
  // operator has given it up, and which other disk is at its address.
  void tally(LogSummary own, bool has_reached_floor,
             const std::function<bool(MasterId)>& is_given_up,
             const std::function<std::optional<MasterId>(MasterId)>& successor_of);
  const std::vector<MasterId>& awaited() const { return awaited_; }
  bool is_lost() const { return is_lost_; }

 private:
  bool is_found_by_most(MasterId successor, const std::vector<MasterId>& voters) const;

  MasterId self_;
  LifeId life_;
  uint64_t round_ = 0;
  bool is_first_round_ = true;
  Logs answers_;
  std::vector<MasterId> successors_;
  std::map<MasterId, std::vector<MasterId>> found_by_;  // The successors in each one's last answer.
  std::vector<MasterId> awaited_;
  bool is_lost_ = false;
  std::optional<Floor> floor_;
};

}  // namespace poolkv::consensus
