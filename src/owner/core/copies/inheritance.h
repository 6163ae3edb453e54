#pragma once

#include <map>

#include "owner/core/copies/copies.h"
#include "owner/core/copies/kept_line.h"

namespace poolkv::owner {

// What the predecessor has left in a kept pool. It gives each row its slot and its room again, and
// holds on to those that somebody may use without this owner's knowing. The views of former workers
// need nothing of it: they are leases like any other.
class Inheritance {
 public:
  Inheritance(Context& context, Copies& copies);

  // The copies that a record may name. Their bytes are unchecked, and
  // nothing finds them before Copies::adopt. One that is let go before that is given up.
  KeptLine take_kept() { return std::exchange(kept_, KeptLine()); }

  void on_worker_gone(WorkerId worker) { reserved_.erase(worker); }

 private:
  void guard(const Hold& copy, const Row& row);

  Context& context_;
  KeptLine kept_;
  std::vector<Hold> shown_;  // The former index may still give hits on them.
  std::vector<Sending> sent_;
  std::map<WorkerId, std::vector<Hold>> reserved_;
  Alarms::Handle hits_end_;
  Alarms::Handle transfers_end_;
};

}  // namespace poolkv::owner
