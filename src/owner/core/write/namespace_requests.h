#pragma once

#include <map>

#include "owner/core/context.h"
#include "owner/core/masters/master_links.h"

namespace poolkv::owner {

// Has the root make a worker's namespace, or clear it.
//
// A clear first learns the root's version, and then asks for a clear after that one. It is done
// once every shard has said that the clears up to the answer's version hold.
class NamespaceRequests {
 public:
  NamespaceRequests(Context& context, MasterLinks& links) : context_(context), links_(links) {}

  void open(WorkerId worker, const protocol::OpenNamespace& request);
  void clear(WorkerId worker, const protocol::Clear& request);
  void on_reply(const protocol::NamespaceReply& reply);
  // Asks again, and answers the clears that are done.
  void step();

 private:
  struct Request {
    Deadline deadline;
    protocol::NamespaceRequest question;
    bool is_clear = false;
    std::optional<LogIndex> cleared_by;  // That version of the root.
    Alarms::Handle timeout;
  };

  void ask(Request request);
  bool holds_in_every_shard(LogIndex version) const;
  void answer(const Deadline& deadline, protocol::NamespaceOutcome outcome);

  Context& context_;
  MasterLinks& links_;
  std::map<protocol::NamespaceRequestId, Request> requests_;
  protocol::NamespaceRequestId last_id_{};
};

}  // namespace poolkv::owner
