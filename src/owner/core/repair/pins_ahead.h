#pragma once

#include "owner/core/disk/disk_tier.h"

namespace poolkv::owner {

// Until an upgrade to format 13 is finished there are no former holders, and Adopt ends the old
// holder's row at once. So until then a pin that moves here is made durable before its Adopt.
class PinsAhead {
 public:
  using Done = std::function<void(bool may_adopt)>;

  PinsAhead(const Context& context, DiskCopies& disk, DiskTier& tier)
      : context_(context), disk_(disk), tier_(tier) {}

  // Calls `done`, at once if there is nothing to wait for.
  void prepare(Hold copy, const protocol::Repair& repair, Done done);
  // The repair is over. A row that was written for it ends, unless the copy has been saved.
  void conclude(const Copy& copy);
  void poll();

 private:
  struct Arrival {
    Hold copy;
    protocol::Repair repair;
    Time deadline;
    Done done;
  };

  std::optional<bool> advance(const Arrival& arrival);  // Whether it may adopt, once that is known.

  const Context& context_;
  DiskCopies& disk_;
  DiskTier& tier_;
  std::vector<Arrival> arrivals_;  // The shards' leaders bound their orders.
};

}  // namespace poolkv::owner
