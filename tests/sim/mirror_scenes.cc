// What mirrors are for, in a fleet that has healed.
#include "sim/simulation.h"

namespace poolkv::sim {

namespace {

constexpr Duration kTimeToMatch = 20ms;  // Far less than any lease has left.
constexpr Duration kTimeToDropAMirror = 1500ms;

}  // namespace

void Worker::match(const std::vector<Digest>& chain, Duration timeout) {
  const protocol::Read request{.deadline = owner_.clock() + timeout,
                               .mode = protocol::ReadMode::kProbePrefix,
                               .keys = chain,
                               .is_exact = false};
  call(request, [=, this, floors = floors_of(chain),
                 began = world_.now()](const protocol::WorkerReply& reply) {
    succeeded_ = true;
    for (size_t index = 0; index < chain.size(); ++index) {
      const protocol::ReadResult& result = std::get<protocol::ReadDone>(reply).results.at(index);
      if (result.status == protocol::ReadStatus::kMissing) {
        cluster_.oracle.saw_inexact_miss(chain[index], began, "a match on " + owner_.name());
        succeeded_ = false;
      } else {
        on_read(chain[index], floors[index], result);
      }
    }
  });
}

void Simulation::await_mirrors() {
  await([this] {
    const bool are_attached = std::ranges::all_of(workers_, &Worker::is_attached);
    return are_attached ? mirror_audit_.what_is_amiss() : "a worker has no owner";
  });
}

// Neither a leader nor a quorum answers, and every host still finds every value.
void Simulation::restore_without_masters() {
  std::vector<Digest> chain;
  oracle_.for_each_record(
      [&](const protocol::Record& record) { chain.push_back(record.value.key); });
  if (chain.empty()) {
    return;
  }
  world_.log("pausing all masters");
  std::ranges::for_each(masters_, &Process::pause);
  for (Worker& worker : workers_) {
    worker.match(chain, kCalmTimeout);
  }
  world_.run_for(kTimeToMatch);
  for (const Worker& worker : workers_) {
    world_.require(worker.succeeded(), "a match on " + worker.owner().name() + " needed a master");
  }
  std::ranges::for_each(masters_, &Process::resume);
}

// Each block is looked for on another host the moment that its put is acknowledged. The oracle
// judges the misses.
void Simulation::save_beside_a_lost_mirror() {
  const auto shard = static_cast<GroupId>(1 + world_.random.below(settings_.shards));
  const std::vector<OwnerProcess*> mirrors = mirror_audit_.mirrors_of(shard);
  OwnerProcess& lost = *mirrors[world_.random.below(mirrors.size())];
  world_.log("cutting the mirror " + lost.name() + " from the masters");
  cut_from_masters(lost);
  const auto any_other_worker = [&]() -> Worker& {
    size_t index = world_.random.below(workers_.size());
    while (&workers_[index].owner() == &lost) {
      index = (index + 1) % workers_.size();
    }
    return workers_[index];
  };
  for (const Duration end = world_.now() + kTimeToDropAMirror; world_.now() < end;) {
    const Digest& key = keys_.cold[world_.random.below(keys_.cold.size())];
    Worker& writer = any_other_worker();
    writer.put({key}, /*pin=*/false, /*if_absent=*/world_.chance(0.5), kCalmTimeout);
    await_idle(writer);
    Worker& reader = any_other_worker();
    reader.match({key}, kCalmTimeout);
    await_idle(reader);
    world_.run_for(world_.between(0ms, 100ms));
  }
  const auto what_names_it = [&] {
    const bool is_named = std::ranges::count(mirror_audit_.mirrors_of(shard), &lost) > 0;
    return is_named ? lost.name() + " is cut off, and still named as a mirror" : "";
  };
  // A leader is more patient with a mirror that has no partner to compare it with.
  world_.require(mirrors.size() == 1 || what_names_it().empty(), what_names_it());
  await(what_names_it);
  network_.heal();
  await([this] { return what_is_unhealed(); });
}

}  // namespace poolkv::sim
