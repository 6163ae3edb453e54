#include "master/core/shard_leader/run_gatherer.h"

namespace poolkv::master {

RunGatherer::Pending* RunGatherer::find(LinkId link) {
  const size_t place = std::ranges::find(links_, link) - links_.begin();
  return place < kLinks ? &pending_[place] : nullptr;
}

RunGatherer::Pending& RunGatherer::pending_for(const Route& route, Epoch epoch) {
  Pending* pending = find(route.link);
  if (pending != nullptr && pending->epoch == epoch) {
    return *pending;
  }
  if (pending == nullptr) {
    links_[next_] = route.link;
    pending = &pending_[std::exchange(next_, (next_ + 1) % kLinks)];
  }
  end(*pending);
  pending->route = route;
  pending->epoch = epoch;
  return *pending;
}

bool RunGatherer::join_in_order(Pending& pending, const protocol::Saved& saved) {
  return pending.revoked.ids.empty() && join(pending.saved, saved);
}

bool RunGatherer::join_in_order(Pending& pending, const protocol::Decided& decided) {
  return pending.revoked.ids.empty() && join(pending.decided, decided);
}

// Revocations leave last, so they may follow anything.
bool RunGatherer::join_in_order(Pending& pending, const protocol::Revoke& revoke) {
  return join(pending.revoked, revoke);
}

void RunGatherer::send_run(const Pending& pending, protocol::IsRun auto& run) {
  if (run.ids.size() > 1) {
    pending.route.send(shard_, pending.epoch, run, pending.urgency);
  } else {
    for_each_block(run, [&](const auto& single) {
      pending.route.send(shard_, pending.epoch, single, pending.urgency);
    });
  }
  clear_run(run);
}

void RunGatherer::end(Pending& pending) {
  send_run(pending, pending.saved);
  send_run(pending, pending.decided);
  send_run(pending, pending.revoked);
  pending.urgency = Urgency::kLazy;
}

void RunGatherer::end_all() {
  for (size_t place = 0; place < kLinks && links_[place] != LinkId{}; ++place) {
    end(pending_[place]);
    links_[place] = LinkId{};
  }
  next_ = 0;
}

}  // namespace poolkv::master
