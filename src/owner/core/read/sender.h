#pragma once

#include "owner/core/read/fetcher.h"
#include "owner/core/read/lookups.h"
#include "owner/core/read/reader_cap.h"

namespace poolkv::owner {

// Answers other owners' pulls. A value that is on the disk, or still on its way here, is passed on
// once it is whole.
class Sender {
 public:
  Sender(Context& context, Copies& copies, const Lookups& lookups, const Loader& loader,
         Fetcher& fetcher)
      : context_(context), copies_(copies), lookups_(lookups), loader_(loader), fetcher_(fetcher) {}

  void on_asked(transfer::ServeId id, const transfer::Route& route);
  void on_served(transfer::ServeId id) { serving_.erase(id); }
  void poll();

 private:
  struct Ask {
    transfer::ServeId id{};
    transfer::Route route;
    Time deadline;
  };

  void await_load(const Ask& ask, const Hold& copy);
  // False if the ask has to wait.
  bool answer(const Ask& ask);
  // Whether a fetch of it is under way, which this may start.
  bool is_coming(const Hold& copy);

  Context& context_;
  Copies& copies_;
  const Lookups& lookups_;
  const Loader& loader_;
  Fetcher& fetcher_;
  std::vector<Ask> waiting_;
  absl::flat_hash_map<transfer::ServeId, Alarms::Handle> loading_;
  ReaderCap quorum_readers_;
  absl::flat_hash_map<transfer::ServeId, Hold> serving_;  // The transfers' leases on their sources.
};

}  // namespace poolkv::owner
