// Workers that write to two namespaces and clear them, and what the oracle makes of that.
#include "sim/simulation.h"

namespace poolkv::sim {

using protocol::NamespaceDone;
using protocol::NamespaceId;
using protocol::NamespaceOutcome;

// One worker stands for a client of each namespace.
void Worker::in_namespace(NamespaceId id, Duration timeout, const Action& then) {
  if (id == namespace_) {
    then();
    return;
  }
  const protocol::OpenNamespace request{
      {}, owner_.clock() + timeout, id == protocol::kDefaultNamespace ? "" : "tenant"};
  call(request, [=, this](const protocol::WorkerReply& reply) {
    if (const auto& done = std::get<NamespaceDone>(reply);
        done.outcome == NamespaceOutcome::kDone) {
      world_.require(done.space == cluster_.id_of(id), "a namespace has another's id");
      namespace_ = id;
      then();
    }
  });
}

void Worker::connect_as_tenant(Duration timeout) {
  const protocol::OpenNamespace request{{}, owner_.clock() + timeout, "tenant"};
  call(request, [this](const protocol::WorkerReply& reply) {
    const auto& done = std::get<NamespaceDone>(reply);
    succeeded_ = done.outcome == NamespaceOutcome::kDone;
    cluster_.tenants_id = done.space;
    namespace_ = NamespaceId{1};
  });
}

// Another name takes the tenant's id, so it comes back under a new one. An owner that hears the
// shards late has such a client by then, and stands still before it has walked over its copies.
void Simulation::remove_the_tenant() {
  const NamespaceId first_id = cluster_.tenants_id;
  const Digest& key = *std::ranges::find(keys_.cold, first_id, &Oracle::namespace_of);
  OwnerProcess& late = owners_.front();
  Worker& reader = workers_.front();
  work_for(200ms);  // So that every worker attaches.
  reader.put({key}, /*pin=*/false, /*if_absent=*/false, kCalmTimeout);
  await_idle(reader);

  world_.log("the tenant is removed, and " + late.name() + " hears only the root's leader");
  for (const MasterProcess* master : members()) {
    if (master->is_running() && !master->status().leads_root) {
      network_.cut(*master, late);
    }
  }
  oracle_.begin_clear(first_id);
  operator_.order(protocol::Action::kRemoveNamespace, "tenant");
  world_.run_for(10ms);
  operator_.order(protocol::Action::kSetQuotas, "squatter");
  world_.run_for(world_.between(0ms, 400ms));
  reader.connect_as_tenant(kCalmTimeout);
  world_.run_for(20ms);
  network_.heal();
  await_success(reader, "a connection");

  if (world_.run_until([&] { return late.pool()->may_be_cleared(key, first_id); }, 1s)) {
    world_.run_for(world_.between(0us, 200us));
    late.pause();
    workers_.back().read({key}, protocol::ReadMode{}, kCalmTimeout);
    await_idle(workers_.back());
    reader.read({key}, protocol::ReadMode{}, kCalmTimeout);
    late.resume();
    await_idle(reader);
  }
  world_.run_for(2s);  // Until every owner has heard.
  await([this] { return what_is_unhealed(); });
  for (Worker& worker : workers_) {
    worker.connect_as_tenant(kCalmTimeout);
    await_success(worker, "a connection");
  }
}

void Worker::clear(Duration timeout) {
  std::vector<Digest> keys = keys_.all();
  std::erase_if(keys, [&](const Digest& key) { return cluster_.namespace_of(key) != namespace_; });
  cluster_.oracle.begin_clear(namespace_);
  call(protocol::Clear{{}, owner_.clock() + timeout},
       [=, this, floors = floors_of(keys)](const protocol::WorkerReply& reply) {
         const NamespaceOutcome outcome = std::get<NamespaceDone>(reply).outcome;
         succeeded_ = outcome == NamespaceOutcome::kDone;
         world_.tally.clears += succeeded_ ? 1 : 0;
         if (outcome != NamespaceOutcome::kUnknown) {
           cluster_.oracle.end_clear(namespace_);
         }
         for (size_t index = 0; succeeded_ && index < keys.size(); ++index) {
           cluster_.oracle.saw_presence(keys[index], floors[index], false);
         }
       });
}

void Oracle::on_cleared(const master::RecordTable& records) {
  for (size_t page = 0; page < records.page_count(); ++page) {
    for (const protocol::Record& record : records.page(page)) {
      std::vector<Tag>& versions = keys_[record.value.key].versions;
      if (records.is_cleared(record) && versions.back() != kAbsent) {
        world_.require(open_clears_[namespace_of(record.value.key)] > 0,
                       "a value was cleared while nobody was clearing its namespace");
        world_.log("key " + to_hex(record.value.key).substr(0, 8) + " is cleared");
        versions.push_back(kAbsent);
      }
    }
  }
}

}  // namespace poolkv::sim
