#include "owner/core/write/replicas.h"

#include "base/sabotage.h"
#include "protocol/timing.h"

namespace poolkv::owner {

void Replicas::on_store(const protocol::Store& store) {
  const WriteId id = store.value.id;
  if (store.target != context_.self || id.writer == context_.self) {
    return;
  }
  if (const Hold known = copies_.find(id)) {
    if (known->whole && waiting_.contains(id)) {
      answer(store, true);  // The first answer may have been lost.
    }
    return;
  }
  const bool can_take = !fleet_.is_leaving() && !waiting_.contains(id) &&
                        store.value.size <= context_.settings.max_value_bytes;
  const Hold copy = can_take ? copies_.find_or_add(store.value) : Hold{};
  if (!copy) {
    answer(store, false);
    return;
  }
  copy->role = Role::kPending;
  copy->position = store.position;
  waiting_[id] = {copy, context_.alarms.set(context_.now + protocol::kPlacementLease,
                                            [this, id] { on_lease_expired(id); })};
  fetcher_.fetch_from(copy, {id.writer, store.writer_address}, [=, this](FetchResult result) {
    const bool ok = result == FetchResult::kWhole && !copy->ended;
    if (!ok && !copy->ended) {
      discard(id);  // The writer has not been told of it, so no commit can name it.
    }
    answer(store, ok);
  });
}

void Replicas::discard(WriteId value) {
  const auto entry = waiting_.extract(value);
  if (entry && entry.mapped().copy->role == Role::kPending) {
    copies_.end(*entry.mapped().copy);
  }
}

void Replicas::answer(const protocol::Store& store, bool ok) {
  protocol::Stored stored{store.value.id, ok, copies_.space().load(context_.now)};
  stored.sender.incarnation = context_.self;
  context_.transport.post({store.value.id.writer, store.writer_address},
                          encode(protocol::PeerNote{stored}));
}

void Replicas::on_lease_expired(WriteId value) {
  if (!enforced(Safeguard::kKeepUndecided)) {
    discard(value);
    return;
  }
  // If the put did happen and names this copy, the shard says so before it answers.
  const Digest key = waiting_.at(value).copy->value.key;
  writes_.submit(key, value, protocol::Abort{value, key, context_.self},
                 [this, value](protocol::WriteOutcome /*outcome*/) { discard(value); });
}

}  // namespace poolkv::owner
