// Workers that write to two namespaces and clear them, and what the oracle makes of that.
#include "sim/worker.h"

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
      world_.require(done.space == id, "a namespace has another's id");
      namespace_ = id;
      then();
    }
  });
}

void Worker::clear(Duration timeout) {
  std::vector<Digest> keys = keys_.hot;
  keys.insert(keys.end(), keys_.cold.begin(), keys_.cold.end());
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
