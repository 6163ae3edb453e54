// A whole zone is lost, under the traffic of the main job: new keys are saved, and saved ones read.
#include <fmt/format.h>

#include "sim/simulation.h"
#include "sim/unusable_disks.h"

namespace poolkv::sim {

namespace {

constexpr Duration kSpan = 10s;
// Each host may ask each dead owner in vain once or twice. With fewer reads, that alone is a
// hundredth.
constexpr Duration kPauseOfReaders = 2ms;
constexpr double kSavesPerRead = 0.2;
constexpr int kMostSlowdown = 3;

}  // namespace

void Simulation::lose_a_zone() {
  oracle_.expect_vacancies_from(owners_that_lack_disks(cluster_));
  await([this] { return what_shares_a_zone(); });
  const std::string zone = owners_[world_.random.below(owners_.size())].zone();
  const Duration calm = p99_outside(zone);
  await([this] { return what_shares_a_zone(); });

  const bool kills = world_.chance(0.5);
  world_.log((kills ? "killing " : "stopping ") + zone);
  for (OwnerProcess& owner : owners_) {
    if (owner.zone() == zone) {
      kills ? owner.kill() : owner.pause();
    }
  }
  oracle_.for_each_record([&](const protocol::Record& record) {
    const auto keeps_it = [&](Incarnation holder) {
      const OwnerProcess* owner = running_as(holder);
      return owner != nullptr && owner->zone() != zone && owner->has(record.value);
    };
    world_.require(std::ranges::any_of(protocol::named(record.holders), keeps_it),
                   "a zone took " + to_hex(record.value.key) + " with it");
  });
  const Duration after = p99_outside(zone);
  const std::string waits =
      fmt::format("the p99 of reads went from {} to {} us", calm / 1us, after / 1us);
  world_.log(waits);
  world_.require(after <= kMostSlowdown * calm, waits);

  for (OwnerProcess& owner : owners_) {
    owner.resume();
    owner.start_if_dead();
  }
  await([this] {
    const std::string unhealed = what_is_unhealed();
    return unhealed.empty() ? what_shares_a_zone() : unhealed;
  });
  oracle_.for_each_record(
      [&](const protocol::Record& record) { keys_.cold.push_back(record.value.key); });
}

std::string Simulation::what_shares_a_zone() {
  std::string shared;
  oracle_.for_each_record([&](const protocol::Record& record) {
    std::set<std::string> zones;
    for (const Incarnation holder : protocol::named(record.holders)) {
      if (const OwnerProcess* owner = running_as(holder)) {
        zones.insert(owner->zone());
      }
    }
    if (zones.size() < std::min<size_t>(settings_.replicas, cluster_.zones)) {
      shared = "copies of " + to_hex(record.value.key) + " share a zone";
    }
  });
  return shared;
}

Duration Simulation::p99_outside(const std::string& zone) {
  std::vector<Worker*> others;
  for (Worker& worker : workers_) {
    worker.take_read_waits();
    if (worker.owner().zone() != zone) {
      others.push_back(&worker);
    }
  }
  // An owner that lacks its disk leaves values to holders that the masters still call live. A get
  // of those must wait, since silence ends no value.
  const auto was_left_to_lost_zone = [&](const protocol::Record& record) {
    const auto serves = [&](Incarnation holder) {
      const OwnerProcess* owner = running_as(holder);
      return owner != nullptr && !owner->is_paused();
    };
    return oracle_.was_vacated_without_disk(record.value.id) &&
           std::ranges::none_of(protocol::named(record.holders), serves);
  };
  for (const Duration end = world_.now() + kSpan; world_.now() < end && world_.failure().empty();) {
    std::vector<Digest> saved;
    oracle_.for_each_record([&](const protocol::Record& record) {
      if (!was_left_to_lost_zone(record)) {
        saved.push_back(record.value.key);
      }
    });
    Worker& worker = *others[world_.random.below(others.size())];
    const bool is_free = worker.is_idle() && worker.is_attached();
    if (is_free && (saved.empty() || world_.chance(kSavesPerRead))) {
      worker.put({{world_.random.next(), world_.random.next()}}, false, false, 1s);
    } else if (is_free) {
      worker.read({saved[world_.random.below(saved.size())]}, protocol::ReadMode::kEach, 1s);
    }
    world_.run_for(world_.between(0s, kPauseOfReaders));
  }
  std::vector<Duration> waits{0s};
  for (Worker* worker : others) {
    std::ranges::copy(worker->take_read_waits(), std::back_inserter(waits));
  }
  std::ranges::sort(waits);
  return waits[waits.size() * 99 / 100];
}

}  // namespace poolkv::sim
