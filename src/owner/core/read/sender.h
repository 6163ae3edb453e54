#pragma once

#include "owner/core/disk/loader.h"
#include "owner/core/integrity/lost_copy_reports.h"
#include "owner/core/metadata/lookups.h"
#include "owner/core/peers/reader_cap.h"
#include "owner/core/read/repair_turns.h"

namespace poolkv::owner {

// Answers other owners' pulls. A value that is on the disk, or still on its way here, is passed on
// once it is whole in memory.
class Sender {
 public:
  Sender(Context& context, Copies& copies, const Lookups& lookups,
         LostCopyReports& lost_copy_reports, Loader& loader)
      : context_(context),
        copies_(copies),
        lookups_(lookups),
        lost_copy_reports_(lost_copy_reports),
        loader_(loader) {}

  void on_asked(transfer::ServeId id, const transfer::Route& route);
  void on_served(transfer::ServeId id);
  void poll();

 private:
  struct Ask {
    transfer::ServeId id{};
    transfer::Route route;
    Time deadline;
  };

  struct Serving {
    Sending copy;
    WriteId value;
    bool is_direct = false;
  };

  // Of one value, since none of its asks was open.
  struct DirectReaders {
    bool admit(Incarnation reader, Time now);

    Incarnation latest{};
    Time latest_came;
    size_t hosts = 0;
    size_t asks = 0;
  };

  void respond(transfer::ServeId id, const transfer::Route& route);
  // False if the ask has to wait.
  bool answer(const Ask& ask);
  void answer_direct(transfer::ServeId id, const transfer::Route& route);
  bool can_serve(const Hold& copy, const transfer::Route& route) const;

  Context& context_;
  Copies& copies_;
  const Lookups& lookups_;
  LostCopyReports& lost_copy_reports_;
  Loader& loader_;
  std::vector<Ask> waiting_;
  RepairTurns repairs_{context_};
  ReaderCap quorum_readers_;
  absl::flat_hash_map<transfer::ServeId, Serving> serving_;
  // A direct reader passes nothing on, so a value goes to few at a time. For any other it is hot:
  // that one gets a grant and a place in the fan-out tree.
  absl::flat_hash_map<WriteId, DirectReaders> direct_readers_;
};

}  // namespace poolkv::owner
