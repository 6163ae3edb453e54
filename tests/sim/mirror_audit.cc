#include "sim/mirror_audit.h"

#include <fmt/format.h>

#include <ranges>

#include "sim/master_process.h"

namespace poolkv::sim {

namespace {

bool is_member(const OwnerProcess* owner) {
  return owner->incarnation() != Incarnation{};
}

// A paused owner answers as it would if it woke now.
protocol::MirrorAnswer answer_of(OwnerProcess& owner, const Digest& key) {
  protocol::MirrorAnswer answer = owner.core().mirror().answer({.keys = {key}}, owner.clock());
  answer.votes.resize(1);
  return answer;
}

bool lists(OwnerProcess& mirror, const protocol::Record& record) {
  const protocol::Vote vote = answer_of(mirror, record.value.key).votes.front();
  const auto* present = std::get_if<protocol::Present>(&vote);
  return present != nullptr && *present == protocol::Present{record.value, record.holders};
}

}  // namespace

void MirrorAudit::start(std::vector<Digest> keys) {
  keys_ = std::move(keys);
  cluster_.oracle.on_news = [this](const Digest& key) { ask(key); };
  go_round();
}

std::vector<OwnerProcess*> MirrorAudit::mirrors_of(GroupId id) {
  note_lineups();
  const std::vector<Incarnation>& lineup = shard(id).lineups.rbegin()->second;
  std::vector<OwnerProcess*> mirrors = cluster_.owners;
  std::erase_if(mirrors, [&](const OwnerProcess* owner) {
    return std::ranges::count(lineup, owner->incarnation()) == 0;
  });
  return mirrors;
}

void MirrorAudit::go_round() {
  note_fences();
  note_lineups();
  for (const Digest& key : keys_) {
    ask(key);
  }
  world_.after(world_.between(0ms, 400ms), [this] { go_round(); });
}

void MirrorAudit::note_fences() {
  for (const MasterProcess* master : cluster_.masters) {
    if (!master->is_running() || master->is_astray()) {
      continue;
    }
    for (const protocol::ShardStatus& status : master->status().shards) {
      LogIndex& through = shard(status.shard).fences_hold_through;
      through = std::max(through, status.fences_hold_through);
    }
  }
}

void MirrorAudit::note_lineups() {
  for (OwnerProcess* owner : cluster_.owners | std::views::filter(is_member)) {
    count(*owner);
    for (uint16_t number = 1; number <= cluster_.settings.shards; ++number) {
      const GroupId id{number};
      const protocol::Lineup& lineup = owner->core().links().lineup(id);
      const auto [known, is_new] = shard(id).lineups.try_emplace(lineup.version, lineup.mirrors);
      world_.require(known->second == lineup.mirrors, "two lineups have one version");
      if (is_new && !lineup.mirrors.empty()) {
        ++world_.tally.lineups;
      }
    }
  }
}

// What the workers' own reads have had from mirrors.
void MirrorAudit::count(OwnerProcess& owner) {
  const owner::MirrorReads::Counts& now = owner.core().question_counts();
  const auto last = std::exchange(counted_[{cluster_.oracle.fleet(), owner.incarnation()}], now);
  world_.tally.mirrors_hits += now.present - last.present;
  world_.tally.mirrors_misses += now.absent - last.absent;
  world_.tally.mirrors_undecided += now.undecided - last.undecided;
}

void MirrorAudit::ask(const Digest& key) {
  std::map<LogIndex, std::set<Incarnation>> absent;  // By the version of each table's lineup.
  for (OwnerProcess* owner : cluster_.owners | std::views::filter(is_member)) {
    const protocol::MirrorAnswer answer = answer_of(*owner, key);
    if (const auto* present = std::get_if<protocol::Present>(&answer.votes.front())) {
      judge(*owner, *present);
    } else if (std::holds_alternative<protocol::Absent>(answer.votes.front())) {
      absent[answer.tables.at(0).lineup].insert(owner->incarnation());
    }
  }
  for (const auto& [version, owners] : absent) {
    const auto& lineups = shard(shard_of(key, cluster_.settings.shards)).lineups;
    const auto lineup = lineups.find(version);
    if (lineup != lineups.end() && !lineup->second.empty() &&
        std::ranges::all_of(lineup->second,
                            [&](Incarnation one) { return owners.contains(one); })) {
      cluster_.oracle.saw_inexact_miss(key, world_.now(), "a whole lineup");
    }
  }
}

void MirrorAudit::judge(const OwnerProcess& mirror, const protocol::Present& present) {
  const Digest& key = present.value.key;
  cluster_.oracle.saw_value(present.value, mirror.name());
  const LogIndex holds = shard(shard_of(key, cluster_.settings.shards)).fences_hold_through;
  for (const Incarnation holder : protocol::named(present.holders)) {
    if (const std::optional<LogIndex> fence = cluster_.oracle.fence_of(holder);
        fence && *fence <= holds) {
      world_.require(false, "the mirror " + mirror.name() + " names a holder whose fence holds");
    }
  }
}

std::string MirrorAudit::what_is_amiss() {
  note_lineups();
  std::set<std::string> machines;
  uint64_t listed = 0;
  for (OwnerProcess* owner : cluster_.owners | std::views::filter(is_member)) {
    machines.insert(owner->machine());
    listed += owner->core().mirror().totals(owner->clock()).records;
  }
  const size_t wanted = std::min<size_t>(machines.size(), 2);
  uint64_t records = 0;
  for (uint16_t number = 1; number <= cluster_.settings.shards; ++number) {
    if (std::string flaw = what_is_amiss(GroupId{number}, wanted); !flaw.empty()) {
      return fmt::format("shard {} {}", number, flaw);
    }
    records += cluster_.oracle.state_of(GroupId{number}).records().size();
  }
  return listed == wanted * records
             ? ""
             : fmt::format("the mirrors have {} entries for {} records", listed, records);
}

std::string MirrorAudit::what_is_amiss(GroupId id, size_t wanted) {
  for (OwnerProcess* owner : cluster_.owners | std::views::filter(is_member)) {
    if (owner->core().links().lineup(id).version != shard(id).lineups.rbegin()->first) {
      return "has not told " + owner->name() + " of its lineup";
    }
  }
  std::set<std::string> machines;
  std::string flaw;
  for (OwnerProcess* mirror : mirrors_of(id)) {
    machines.insert(mirror->machine());
    cluster_.oracle.for_each_record([&](const protocol::Record& record) {
      const Digest& key = record.value.key;
      if (shard_of(key, cluster_.settings.shards) == id && !lists(*mirror, record)) {
        flaw = "has a mirror, " + mirror->name() + ", that is wrong or silent on " + to_hex(key);
      }
    });
  }
  return machines.size() == wanted ? flaw
                                   : fmt::format("is mirrored on {} machines", machines.size());
}

}  // namespace poolkv::sim
