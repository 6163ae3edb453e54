// Faults that aim at a shard's mirrors and at its leader, beside all the usual ones.
#include "sim/nemesis.h"

namespace poolkv::sim {

void Nemesis::strike_at_mirrors() {
  static constexpr std::array kFaults{
      &Nemesis::cut_mirrors_from_leader, &Nemesis::cut_mirrors_from_readers,
      &Nemesis::pause_mirrors,           &Nemesis::end_mirrors,
      &Nemesis::break_mirrors_links,     &Nemesis::fail_over_amid_changes,
      &Nemesis::fail_over_amid_changes,  &Nemesis::fail_over_behind_mirrors,
      &Nemesis::delay_mirrors_answers,
  };
  if (const std::optional<Aim> aim = aim_at_mirrors()) {
    (this->*kFaults[world_.random.below(kFaults.size())])(*aim);
  }
}

// Those that the leader feeds, so one may be loading or on its way out.
std::optional<Nemesis::Aim> Nemesis::aim_at_mirrors() {
  std::vector<Aim> aims;
  for (MasterProcess* master : cluster_.masters) {
    if (!master->is_running()) {
      continue;
    }
    for (const protocol::ShardStatus& shard : master->status().shards) {
      Aim aim{master};
      for (const protocol::MirrorStatus& mirror : *shard.mirrors) {
        const auto owner =
            std::ranges::find(cluster_.owners, mirror.owner, &OwnerProcess::incarnation);
        if (owner != cluster_.owners.end()) {
          aim.mirrors.push_back(*owner);
        }
      }
      if (!aim.mirrors.empty()) {
        aims.push_back(std::move(aim));
      }
    }
  }
  if (aims.empty()) {
    return std::nullopt;
  }
  Aim aim = aims[world_.random.below(aims.size())];
  if (world_.chance(0.5)) {
    aim.mirrors = {aim.mirrors[world_.random.below(aim.mirrors.size())]};
  }
  return aim;
}

std::string Nemesis::Aim::names() const {
  std::string text = "the mirrors";
  for (const OwnerProcess* mirror : mirrors) {
    text += " " + mirror->name();
  }
  return text;
}

void Nemesis::hurry_workers(Duration span) {
  for (Worker& worker : workers_) {
    worker.rush_for(span);
  }
}

void Nemesis::cut_mirrors_from_leader(const Aim& aim) {
  const uint64_t ways = world_.random.below(3);
  for (const OwnerProcess* mirror : aim.mirrors) {
    if (ways != 0) {
      cluster_.network.cut(*aim.leader, *mirror);
    }
    if (ways != 1) {
      cluster_.network.cut(*mirror, *aim.leader);
    }
  }
  undo_later("cut " + aim.names() + " from " + aim.leader->name(),
             [this] { cluster_.network.heal(); });
}

void Nemesis::cut_mirrors_from_readers(const Aim& aim) {
  cut_data_links(
      [&](const OwnerProcess& owner) { return std::ranges::count(aim.mirrors, &owner) > 0; });
  undo_later("cut " + aim.names() + " from their readers", [this] { cluster_.network.heal(); });
}

// The reader's leader is late too, so it waits for them, and keeps a lineup that may grow old.
void Nemesis::delay_mirrors_answers(const Aim& aim) {
  const OwnerProcess& reader = any_owner();
  cluster_.network.cut(reader, *aim.leader);
  cluster_.network.slow_down(reader, world_.between(2ms, 150ms));
  hurry_workers(100ms);
  undo_later("delay the mirrors' answers to " + reader.name(), [this] { cluster_.network.heal(); });
}

void Nemesis::pause_mirrors(const Aim& aim) {
  std::ranges::for_each(aim.mirrors, &Process::pause);
  undo_later("pause " + aim.names(),
             [aim] { std::ranges::for_each(aim.mirrors, &Process::resume); });
}

// One that is removed goes on answering until its lease ends. One that drains is dismissed.
void Nemesis::end_mirrors(const Aim& aim) {
  const uint64_t how = world_.random.below(3);
  for (OwnerProcess* mirror : aim.mirrors) {
    if (how == 0) {
      mirror->kill();
    } else {
      operator_.order(how == 1 ? protocol::Action::kRemoveOwner : protocol::Action::kDrainOwner,
                      mirror->name());
    }
  }
  // It hears of neither its removal nor its dismissal.
  if (how != 0 && world_.chance(0.5)) {
    for (const MasterProcess* master : cluster_.masters) {
      cluster_.network.cut(*master, *aim.mirrors.front());
    }
  }
  undo_later(std::array{"kill ", "remove ", "drain "}[how] + aim.names(), [this, aim, how] {
    cluster_.network.heal();
    for (OwnerProcess* mirror : aim.mirrors) {
      if (how == 2) {
        mirror->kill();
      }
      mirror->start_if_dead();
    }
  });
}

// Again and again, so that some breaks meet the resumption or the load that follows the last.
void Nemesis::break_mirrors_links(const Aim& aim) {
  Duration delay{};
  for (uint64_t breaks = 1 + world_.random.below(4); breaks > 0; --breaks) {
    for (OwnerProcess* mirror : aim.mirrors) {
      mirror->after(delay, [mirror, leader = aim.leader] { mirror->break_link_to(*leader); });
    }
    delay += world_.between(1ms, 120ms);
  }
  hurry_workers(world_.chance(0.3) ? delay : 0ms);
  undo_later("break the links of " + aim.names(), [] {});
}

// A holder is deaf, so keys stay unsettled while later ones are listed. The mirrors may be deaf
// too, and then lack the leader's last entries.
void Nemesis::fail_over_amid_changes(const Aim& aim) {
  cluster_.network.cut(*aim.leader, any_owner());
  if (world_.chance(0.5)) {
    for (const OwnerProcess* mirror : aim.mirrors) {
      cluster_.network.cut(*aim.leader, *mirror);
    }
  }
  const Duration span = world_.between(2ms, 60ms);
  hurry_workers(span);
  world_.after(span, [this, leader = aim.leader] {
    if (mean_gap_) {
      depose(*leader);
    }
  });
  undo_later("leave changes of " + aim.leader->name() + " unheard",
             [this] { cluster_.network.heal(); });
}

// The mirrors answer under the last leader's lease, and hear of its successor late or barely.
void Nemesis::fail_over_behind_mirrors(const Aim& aim) {
  depose(*aim.leader);
  world_.after(world_.chance(0.5) ? 0us : world_.between(0us, 5ms), [this, aim] {
    if (!mean_gap_) {
      return;
    }
    for (const MasterProcess* master : cluster_.masters) {
      for (const OwnerProcess* mirror : aim.mirrors) {
        cluster_.network.cut(*master, *mirror);
      }
    }
    undo_later("deafen " + aim.names(), [this] { cluster_.network.heal(); });
  });
  hurry_workers(world_.between(0ms, 100ms));
}

// A leader that hands its groups over has a successor while its leases still have long to run.
void Nemesis::depose(MasterProcess& leader) {
  const bool hands_over = world_.chance(0.5) && leader.is_running();
  hands_over ? leader.stop() : leader.kill();
  undo_later((hands_over ? "stop the leader " : "kill the leader ") + leader.name(),
             [this, &leader] {
               leader.kill();
               start_if_in_service(leader);
             });
}

}  // namespace poolkv::sim
