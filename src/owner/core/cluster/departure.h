#pragma once

#include "owner/core/cluster/fleet.h"
#include "owner/core/copies/copies.h"

namespace poolkv::owner {

// When an owner that has been told to stop may go.
class Departure {
 public:
  Departure(const Context& context, const MasterLinks& links, Fleet& fleet, const Copies& copies)
      : context_(context), links_(links), fleet_(fleet), copies_(copies) {}

  // Asks the masters to move this owner's values away.
  void begin();
  void step();
  // An owner that is not leaving has answered, so the fleet is not being shut down.
  void on_sign_of_fleet() { heard_of_fleet_ = context_.now; }
  // Whether nothing is saved here any more, or nothing that would be lost and can still be moved.
  bool is_complete() const;
  // Whether it should outstay its timeout: some value would end with it, and can still be moved.
  bool must_stay() const;
  // How many values would end with it.
  size_t last_copies() const;

 private:
  bool has_fleet_gone() const;
  bool is_only_here(const Copy& copy) const;

  const Context& context_;
  const MasterLinks& links_;
  Fleet& fleet_;
  const Copies& copies_;
  Time began_;
  Time heard_of_fleet_;
  Time last_step_;
};

}  // namespace poolkv::owner
