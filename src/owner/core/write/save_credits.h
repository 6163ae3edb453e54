#pragma once

#include <set>

#include "owner/core/write/save_credit.h"

namespace poolkv::owner {

// A namespace with a quota has a credit of its own, so that it stands in no other's line, and none
// stands in its line. The rest share one. Each credit follows what it delivers, so together they
// still come to what the host delivers in a moment.
class SaveCredits {
 public:
  SaveCredits(Context& context, const MasterLinks& links)
      : context_(context), links_(links), shared_(context, links) {}

  SaveCredit& of(protocol::NamespaceId space);
  SaveCredit& of(WorkerId worker) { return of(context_.namespaces.of(worker)); }
  void on_changed(const protocol::Namespace& space);
  void poll();

 private:
  SaveCredit& own(protocol::NamespaceId space);

  Context& context_;
  const MasterLinks& links_;
  SaveCredit shared_;
  std::optional<Duration> shown_wait_;
  std::map<protocol::NamespaceId, SaveCredit> own_;  // One stays when its quota is lifted.
  std::set<protocol::NamespaceId> active_;           // Those of them that need a poll.
};

}  // namespace poolkv::owner
