// What mirrors are for, in a fleet that has healed.
#include "sim/simulation.h"

namespace poolkv::sim {

using protocol::ReadMode;

namespace {

constexpr Duration kTimeToMatch = 20ms;  // Far less than any lease has left.
constexpr Duration kTimeToDropAMirror = 1500ms;

}  // namespace

void Worker::read_chain(const std::vector<Digest>& chain, ReadMode mode, Duration timeout) {
  const protocol::Read request{.deadline = owner_.clock() + timeout,
                               .mode = mode,
                               .budget_bytes = kGiB,
                               .keys = chain,
                               .is_exact = false};
  call(request, [=, this, floors = floors_of(chain),
                 began = world_.now()](const protocol::WorkerReply& reply) {
    succeeded_ = true;
    for (size_t index = 0; index < chain.size(); ++index) {
      const protocol::ReadResult& result = std::get<protocol::ReadDone>(reply).results.at(index);
      if (result.status == protocol::ReadStatus::kMissing) {
        cluster_.oracle.saw_inexact_miss(chain[index], began, "a read on " + owner_.name());
        succeeded_ = false;
      } else {
        on_read(chain[index], floors[index], result);
      }
    }
  });
}

void Simulation::try_the_mirrors() {
  static constexpr std::array kScenes{
      &Simulation::restore_without_masters, &Simulation::save_beside_a_lost_mirror,
      &Simulation::save_twice_behind_deaf_mirrors, &Simulation::overtake_a_mirrors_answer};
  await([this] {
    const bool are_attached = std::ranges::all_of(workers_, &Worker::reaches_its_owner);
    return are_attached ? mirror_audit_.what_is_amiss() : "a worker has no owner";
  });
  (this->*kScenes[world_.random.below(kScenes.size())])();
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
    worker.read_chain(chain, ReadMode::kProbePrefix, kCalmTimeout);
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
  Term term = terms_now()[shard];
  for (Duration end = world_.now() + kTimeToDropAMirror; world_.now() < end;) {
    const Digest& key = keys_.cold[world_.random.below(keys_.cold.size())];
    Worker& writer = any_other_worker();
    writer.put({key}, /*pin=*/false, /*if_absent=*/world_.chance(0.5), kCalmTimeout);
    await_idle(writer);
    Worker& reader = any_other_worker();
    reader.read_chain({key}, ReadMode::kProbePrefix, kCalmTimeout);
    await_idle(reader);
    world_.run_for(world_.between(0ms, 100ms));
    // Shards may still be going back to a master that has restarted. Each leader judges anew.
    if (const Term now = terms_now()[shard]; std::exchange(term, now) != now) {
      end = world_.now() + kTimeToDropAMirror;
    }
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

// A key that has no value, and the first worker of a host that does not mirror it, if there is one.
std::optional<std::pair<Digest, size_t>> Simulation::empty_key_and_bystander() {
  const Digest key = keys_.cold[world_.random.below(keys_.cold.size())];
  workers_.front().erase({key}, kCalmTimeout);
  await_success(workers_.front(), "a delete");
  const std::vector<OwnerProcess*> mirrors =
      mirror_audit_.mirrors_of(shard_of(key, settings_.shards));
  const auto bystander = std::ranges::find_if(workers_, [&](const Worker& worker) {
    return std::ranges::count(mirrors, &worker.owner()) == 0;
  });
  return bystander != workers_.end()
             ? std::optional(std::pair(key, static_cast<size_t>(bystander - workers_.begin())))
             : std::nullopt;
}

void Simulation::pause_the_leader_of(const Digest& key) {
  for (MasterProcess& master : masters_) {
    if (master.is_running() &&
        std::ranges::count(master.status().shards, shard_of(key, settings_.shards),
                           &protocol::ShardStatus::shard) > 0) {
      master.pause();
    }
  }
}

// The first put is committed, and waits for the mirrors. The second finds its value.
void Simulation::save_twice_behind_deaf_mirrors() {
  const auto stage = empty_key_and_bystander();
  if (!stage) {
    return;
  }
  const auto [key, bystander] = *stage;
  world_.log("deafening the mirrors of " + to_hex(key));
  for (const OwnerProcess* mirror : mirror_audit_.mirrors_of(shard_of(key, settings_.shards))) {
    for (const MasterProcess* master : cluster_.master_hosts()) {
      network_.cut(*master, *mirror);
    }
  }
  workers_[world_.random.below(workers_.size())].put({key}, false, true, kCalmTimeout);
  world_.run_for(world_.between(1ms, 50ms));
  Worker& saver = workers_[workers_[bystander].is_idle() ? bystander : bystander + 1];
  if (world_.chance(0.5)) {  // So that its host has a copy, and a grant.
    saver.read({key}, ReadMode::kEach, 10ms);
    await_idle(saver);
  }
  if (world_.chance(0.3)) {  // So that only a quorum or a new leader can tell it of the value.
    pause_the_leader_of(key);
  }
  saver.put({key}, /*pin=*/world_.chance(0.2), /*if_absent=*/true, kCalmTimeout);
  world_.run_for(world_.between(50ms, 800ms));
  std::ranges::for_each(masters_, &Process::resume);
  network_.heal();
  await([this] { return what_is_unhealed(); });
}

// A restore's lookup is lost, and the mirrors' misses are slow. A later restore joins that lookup.
void Simulation::overtake_a_mirrors_answer() {
  const auto stage = empty_key_and_bystander();
  if (!stage) {
    return;
  }
  const auto [key, bystander] = *stage;
  const OwnerProcess& host = workers_[bystander].owner();
  Worker& writer = *std::ranges::find_if(
      workers_, [&](const Worker& worker) { return &worker.owner() != &host; });
  world_.log("cutting " + host.name() + " from the masters, and slowing its peers' answers");
  cut_from_masters(host);
  network_.slow_down(host, 150ms);
  workers_[bystander].read_chain({key}, ReadMode::kPrefix, kCalmTimeout);
  world_.run_for(20ms);
  writer.put({key}, /*pin=*/false, /*if_absent=*/false, kCalmTimeout);
  world_.run_for(100ms);
  workers_[bystander + 1].read_chain({key}, ReadMode::kPrefix, kCalmTimeout);
  world_.run_for(100ms);
  network_.heal();
  await([this] { return what_is_unhealed(); });
}

}  // namespace poolkv::sim
