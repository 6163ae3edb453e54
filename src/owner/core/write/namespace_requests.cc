#include "owner/core/write/namespace_requests.h"

#include "base/sabotage.h"

namespace poolkv::owner {

using protocol::NamespaceOutcome;

// One that is known needs no master.
void NamespaceRequests::open(WorkerId worker, const protocol::OpenNamespace& request) {
  if (const protocol::Namespace* known = context_.namespaces.find(request.name)) {
    context_.namespaces.bind(worker, *known);
    answer(deadline_of(worker, request), NamespaceOutcome::kDone);
  } else if (protocol::fault_of_namespace_name(request.name).empty()) {
    ask({.deadline = deadline_of(worker, request), .question = {.name = request.name}});
  } else {
    answer(deadline_of(worker, request), NamespaceOutcome::kUnknown);  // The client sends none.
  }
}

void NamespaceRequests::clear(WorkerId worker, const protocol::Clear& request) {
  const protocol::Namespace& space = context_.namespaces.bound(worker);
  const LogIndex after = enforced(Safeguard::kFreshClear) ? LogIndex{} : space.changed_at;
  ask({.deadline = deadline_of(worker, request),
       .question = {.name = space.name, .cleared_after = after},
       .is_clear = true});
}

void NamespaceRequests::ask(Request request) {
  request.question.id = last_id_ = successor(last_id_);
  request.question.owner = context_.self;
  request.timeout = context_.alarms.set(request.deadline, [this, id = last_id_] {
    const auto late = requests_.extract(id);
    const bool may_clear = late.mapped().question.cleared_after != LogIndex{};
    answer(late.mapped().deadline,
           may_clear ? NamespaceOutcome::kUnknown : NamespaceOutcome::kNoQuorum);
  });
  links_.send_to_root(request.question);
  requests_[last_id_] = std::move(request);
}

void NamespaceRequests::on_reply(const protocol::NamespaceReply& reply) {
  const auto found = requests_.find(reply.id);
  if (found == requests_.end() || found->second.cleared_by ||
      raw(reply.space.id) >= protocol::kMaxNamespaces) {
    return;
  }
  if (reply.exists && found->second.question.cleared_after != LogIndex{}) {
    found->second.cleared_by = reply.version;
    return;
  }
  Request request = std::move(requests_.extract(found).mapped());
  if (!reply.exists) {
    answer(request.deadline, NamespaceOutcome::kTooMany);
  } else if (request.is_clear) {
    request.question.cleared_after = reply.version;
    ask(std::move(request));
  } else {
    context_.namespaces.take(reply.space);
    context_.namespaces.bind(request.deadline.worker, reply.space);
    answer(request.deadline, NamespaceOutcome::kDone);
  }
}

void NamespaceRequests::step() {
  for (std::string& name : context_.namespaces.follow_removals()) {
    links_.send_to_root(
        protocol::NamespaceRequest{.owner = context_.self, .name = std::move(name)});
  }
  std::erase_if(requests_, [&](const auto& entry) {
    const Request& request = entry.second;
    const bool is_done = request.cleared_by && holds_in_every_shard(*request.cleared_by);
    if (is_done) {
      answer(request.deadline, NamespaceOutcome::kDone);
    } else if (!request.cleared_by) {
      links_.send_to_root(request.question);
    }
    return is_done;
  });
}

bool NamespaceRequests::holds_in_every_shard(LogIndex version) const {
  const size_t shards = enforced(Safeguard::kAwaitEveryShard) ? context_.settings.shards : 1;
  for (size_t shard = 1; shard <= shards; ++shard) {
    if (links_.clears_hold_through(static_cast<GroupId>(shard)) < version) {
      return false;
    }
  }
  return true;
}

void NamespaceRequests::answer(const Deadline& deadline, NamespaceOutcome outcome) {
  context_.host.reply(
      deadline.worker,
      protocol::NamespaceDone{deadline.request, outcome, context_.namespaces.of(deadline.worker)});
}

}  // namespace poolkv::owner
