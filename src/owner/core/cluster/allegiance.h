#pragma once

#include <map>

#include "base/clock.h"
#include "protocol/control.h"

namespace poolkv::owner {

// Which fleet this run of the owner belongs to, and which of its links lead to that fleet. Masters
// of an earlier or a later founding may answer at the same addresses, with the same credentials.
class Allegiance {
 public:
  // Longer than an election, so that a fleet which still runs is not taken for gone.
  static constexpr Duration kRootGoneAfter = 3s;

  void on_affiliation(LinkId link, const protocol::Affiliation& affiliation, Time now);
  void on_link_down(LinkId link) { links_.erase(link); }
  void set_master_count(size_t masters) { master_count_ = masters; }

  // Chooses, once, a fleet that has a root and that no other outnumbers. True if it just did.
  bool choose(Time now);
  bool is_own(LinkId link) const;
  protocol::CheckIn check_in(LinkId link, Time now) const;
  std::vector<LinkId> foreign_links() const;

  // Whether another fleet has taken the place of this one: a master went over to it while it ran,
  // or it has a root and most of this one's masters, and this one's root is gone. Two fleets cannot
  // each have most of the other's masters, so an owner never goes back and forth between them.
  bool is_replaced(Time now) const;

 private:
  struct Master : protocol::Affiliation {
    Time heard;
  };

  size_t masters_of(protocol::FleetId fleet) const;

  std::map<LinkId, Master> links_;  // Of the masters that know their fleet.
  protocol::FleetId fleet_{};
  size_t master_count_ = 0;
  Time root_heard_;
  bool was_founded_anew_ = false;
};

}  // namespace poolkv::owner
