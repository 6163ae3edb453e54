// An order to reset is only the operator's word that a group is lost. Before a master obeys, it
// asks the others for their logs, and takes the census itself.
#pragma once

#include <optional>

#include "consensus/messages.h"

namespace poolkv::consensus {

class Inquest {
 public:
  // `foundation` is that of the order, and `running` are the disks that owners hear.
  Inquest(MasterId self, uint64_t id, EntryId foundation, std::vector<MasterId> running)
      : self_(self), id_(id), foundation_(foundation), running_(std::move(running)) {}

  // To every master, at each tick.
  Inquiry ask();
  void on_testimony(MasterId from, const Testimony& testimony);
  EntryId foundation() const { return foundation_; }

  // Empty while it waits for a master that is connected. False if owners hear one that has not
  // testified. The rest count as gone, since the operator may give up on any that answers nobody.
  std::optional<bool> is_lost(GroupId group, const Testimony& own,
                              const std::vector<MasterId>& connected) const;

 private:
  MasterId self_;
  uint64_t id_;
  EntryId foundation_;
  std::vector<MasterId> running_;
  int64_t asks_ = 0;
  std::map<MasterId, Testimony> testimonies_;
};

}  // namespace poolkv::consensus
