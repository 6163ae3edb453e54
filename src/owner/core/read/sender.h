#pragma once

#include "owner/core/read/lookups.h"
#include "owner/core/read/reader_cap.h"

namespace poolkv::owner {

// Answers other owners' pulls. A value that is still on its way here is passed on once it is whole.
class Sender {
 public:
  Sender(Context& context, Copies& copies, const Lookups& lookups)
      : context_(context), copies_(copies), lookups_(lookups) {}

  void on_asked(transfer::ServeId id, const transfer::Route& route);
  void on_served(transfer::ServeId id) { serving_.erase(id); }
  void poll();

 private:
  struct Ask {
    transfer::ServeId id{};
    transfer::Route route;
    Time deadline;
  };

  // False if the ask has to wait.
  bool answer(const Ask& ask);

  Context& context_;
  Copies& copies_;
  const Lookups& lookups_;
  std::vector<Ask> waiting_;
  ReaderCap quorum_readers_;
  absl::flat_hash_map<transfer::ServeId, Hold> serving_;  // The transfers' leases on their sources.
};

}  // namespace poolkv::owner
