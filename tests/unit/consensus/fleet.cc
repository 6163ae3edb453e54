#include "unit/consensus/fleet.h"

#include <sstream>

#include "base/check.h"
#include "base/codec.h"
#include "base/format_mark.h"
#include "consensus/recovery/format.h"

namespace poolkv::consensus {
namespace {

constexpr Duration kStep = 2ms;

std::string name_of(int master) {
  return "m" + std::to_string(master);
}

bool is_member(const GroupPlacement& placement, MasterId master) {
  return contains(placement.voters, master) || contains(placement.observers, master);
}

}  // namespace

class Fleet::Port final : public Network {
 public:
  Port(Fleet& fleet, int master) : fleet_(fleet), master_(master) {}

  void send(MasterId to, ByteSpan frame) override { fleet_.send(master_, to, frame); }
  std::vector<MasterId> connected() const override {
    std::vector<MasterId> masters;
    for (int other = 0; other < fleet_.size(); ++other) {
      if (other != master_ && fleet_[other].node) {
        masters.push_back(fleet_[other].id);
      }
    }
    return masters;
  }
  std::optional<MasterId> disk_at_address_of(MasterId master) const override {
    const int other = fleet_.named(master);
    const bool answers =
        other < fleet_.size() && fleet_[other].node && !fleet_.cuts_.contains({other, master_});
    return answers ? std::optional(fleet_[other].id) : std::nullopt;
  }

 private:
  Fleet& fleet_;
  int master_;
};

Fleet::Fleet(uint64_t seed, int masters, int groups, int voters)
    : random_(seed), machines_(masters), placements_(groups) {
  for (int master = 0; master < masters; ++master) {
    machines_[master].disk.make_founder(name_of(master));
    machines_[master].placed = founder_id(name_of(master));
  }
  for (int group = 0; group < groups; ++group) {
    std::vector<int> chosen;
    for (int voter = 0; voter < voters; ++voter) {
      chosen.push_back((group + voter) % masters);
    }
    place(GroupId(group), chosen);
  }
  for (int master = 0; master < masters; ++master) {
    Machine& machine = machines_[master];
    machine.clock_rate = 1 + 0.05 * random_.fraction();
    for (int group = 0; group < groups; ++group) {
      if (is_member(placements_[group], id_of(master))) {
        bootstrap_group(machine.disk, GroupId(group), placements_[group], {});
      }
    }
    machine.disk.sync();
    machine.disk.crash(random_);
    start(master);
  }
}

void Fleet::start(int master) {
  Machine& machine = machines_[master];
  if (machine.node) {
    return;
  }
  machine.id = machine.disk.id(name_of(master), random_);
  const Options options{.self = machine.id,
                        .seed = random_.next(),
                        .run_number = static_cast<uint64_t>(elapsed_ / 1us),
                        .disk_log_bytes = 8 * kKiB,
                        .memory_log_bytes = 2 * kKiB,
                        .cpu_time = [&machine] { return machine.cpu_time; }};
  machine.lists = std::make_unique<Lists>(history_);
  machine.network = std::make_unique<Port>(*this, master);
  machine.node = std::make_unique<Node>(options, *machine.network, machine.disk);
  machine.node->start(*machine.lists, clock_of(machine));
  tell_placements(machine);
}

int Fleet::named(MasterId disk) const {
  const auto has_name = [&](const Machine& machine) {
    return have_same_name(machine.placed, disk);
  };
  return static_cast<int>(std::ranges::find_if(machines_, has_name) - machines_.begin());
}

void Fleet::tell_placements(Machine& machine) {
  if (!machine.node) {
    return;
  }
  machine.node->recovery().retire(retired_);
  for (size_t group = 0; group < placements_.size(); ++group) {
    machine.node->place(GroupId(group), placements_[group]);
  }
}

void Fleet::pass_names_on() {
  const std::optional<int> leader = sure_leader(kRootGroup);
  for (Machine& machine : machines_) {
    const auto successor =
        leader ? machines_[*leader].node->recovery().successor_of(machine.placed) : std::nullopt;
    if (!successor) {
      continue;
    }
    for (GroupPlacement& placement : placements_) {
      std::ranges::replace(placement.voters, machine.placed, *successor);
      std::ranges::replace(placement.observers, machine.placed, *successor);
    }
    retired_.push_back(std::exchange(machine.placed, *successor));
    std::ranges::for_each(machines_, [this](Machine& any) { tell_placements(any); });
  }
}

void Fleet::crash(int master) {
  Machine& machine = machines_[master];
  machine.node.reset();
  machine.inbox.clear();
  machine.is_paused = false;
  machine.disk.crash(random_);
}

void Fleet::place(GroupId group, const std::vector<int>& voters) {
  GroupPlacement& placement = placements_[raw(group)] = {};
  std::ranges::transform(voters, std::back_inserter(placement.voters),
                         [this](int master) { return id_of(master); });
  for (int master = 0; master < size(); ++master) {
    if (group == kRootGroup && !contains(placement.voters, id_of(master))) {
      placement.observers.push_back(id_of(master));
    }
  }
  for (const Machine& machine : machines_) {
    if (machine.node) {
      machine.node->place(group, placement);
    }
  }
}

void Fleet::isolate(int master) {
  for (int other = 0; other < size(); ++other) {
    cut(master, other);
    cut(other, master);
  }
}

void Fleet::set_weather(double loss, Duration longest_delay) {
  loss_ = loss;
  longest_delay_ = longest_delay;
}

void Fleet::heal() {
  cuts_.clear();
  set_weather(0, {});
  for (int master = 0; master < size(); ++master) {
    machines_[master].is_paused = false;
    machines_[master].is_disk_stalled = false;
    machines_[master].disk.set_full(false);
    start(master);
  }
}

void Fleet::recover_without(const std::vector<MasterId>& gone) {
  RecoveryOrder recovery_order{.gone = gone};
  for (int master = 0; master < size(); ++master) {
    if (machines_[master].node && !replicas(master).empty()) {
      recovery_order.heard.push_back(machines_[master].id);
    }
  }
  for (const Machine& machine : machines_) {
    if (machine.node) {
      machine.node->recovery().excuse(recovery_order);
    }
  }
}

void Fleet::recover_if_asked() {
  const auto runs = [](const Machine& machine) { return machine.node != nullptr; };
  if (!std::ranges::all_of(machines_, runs)) {
    return;
  }
  const auto is_gone = [&](MasterId disk) {
    return std::ranges::count(machines_, disk, &Machine::id) == 0;
  };
  for (int master = 0; master < size(); ++master) {
    const std::vector<MasterId> disks = status(master).to_give_up;
    if (!disks.empty() && std::ranges::all_of(disks, is_gone)) {
      return recover_without(disks);
    }
  }
}

std::vector<ObservedCommit> Fleet::observed_commits() const {
  std::vector<ObservedCommit> by_group;
  for (size_t number = 0; number < placements_.size(); ++number) {
    const auto group = static_cast<GroupId>(number);
    const Node& leader = *machines_[sure_leader(group).value()].node;
    const ChangeId change_id = leader.recovery().membership_history(group).newest();
    by_group.push_back({change_id, leader.recovery().commit_history(group).newest(), change_id});
  }
  return by_group;
}

void Fleet::check_in(const std::vector<ObservedCommit>& by_group) {
  for (const Machine& machine : machines_) {
    for (size_t group = 0; machine.node && group < by_group.size(); ++group) {
      machine.node->recovery().witness(static_cast<GroupId>(group), {by_group[group]});
    }
  }
}

void Fleet::run(Duration span) {
  run_until([] { return false; }, span);
}

bool Fleet::run_until(const std::function<bool()>& done, Duration limit) {
  for (const Duration end = elapsed_ + limit; !done(); step()) {
    if (elapsed_ >= end || !history_.violation.empty()) {
      return false;
    }
  }
  return history_.violation.empty();
}

std::optional<int> Fleet::sure_leader(GroupId group) const {
  for (int master = 0; master < size(); ++master) {
    const Machine& machine = machines_[master];
    if (machine.node && machine.node->is_sure_leader(group, clock_of(machine))) {
      return master;
    }
  }
  return std::nullopt;
}

uint64_t Fleet::total(uint64_t Counters::*counter) const {
  uint64_t sum = 0;
  for (const Machine& machine : machines_) {
    sum += machine.node ? machine.node->status(clock_of(machine)).counters.*counter : 0;
  }
  return sum;
}

bool Fleet::is_settled() const {
  for (size_t number = 0; number < placements_.size(); ++number) {
    const auto leader = sure_leader(GroupId{static_cast<uint16_t>(number)});
    if (!leader || id_of(*leader) != placements_[number].voters.front()) {
      return false;
    }
  }
  return is_in_place();
}

bool Fleet::is_in_place() const {
  for (size_t number = 0; number < placements_.size(); ++number) {
    const GroupId group{static_cast<uint16_t>(number)};
    const auto leader = sure_leader(group);
    if (!leader) {
      return false;
    }
    // A disk that is gone has no replica to show that it still has a vote.
    if (!std::ranges::is_permutation(machines_[*leader].node->voters(group),
                                     placements_[number].voters) ||
        !std::ranges::is_permutation(sound_voters(*leader, group), placements_[number].voters)) {
      return false;
    }
    for (int master = 0; master < size(); ++master) {
      const Machine& machine = machines_[master];
      if (!machine.node || machine.id != machine.placed || !machine.node->caught_up() ||
          machine.disk.has_work()) {
        return false;
      }
      const ListMachine* list = machine.lists->find(group);
      if (is_member(placements_[number], id_of(master)) ? !list || !list->is_current() : !!list) {
        return false;
      }
    }
  }
  return true;
}

std::string Fleet::describe() const {
  std::ostringstream text;
  for (size_t number = 0; number < placements_.size(); ++number) {
    const GroupId group{static_cast<uint16_t>(number)};
    text << "\ngroup " << number << ":";
    for (int master = 0; master < size(); ++master) {
      const Machine& machine = machines_[master];
      const ListMachine* list = machine.lists->find(group);
      text << " " << master << (contains(placements_[number].voters, id_of(master)) ? "*" : "")
           << (!list                ? "=none"
               : list->is_current() ? "=current"
                                    : "=behind")
           << (list && list->leads() ? ",leads" : "")
           << (machine.node && machine.node->caught_up() ? "" : ",rejoining");
    }
  }
  return text.str();
}

Time Fleet::clock_of(const Machine& machine) const {
  return Time(1h + std::chrono::duration_cast<Duration>(elapsed_ * machine.clock_rate));
}

void Fleet::send(int from, MasterId to, ByteSpan bytes) {
  if (named(to) == size() || cuts_.contains({from, named(to)}) || random_.fraction() < loss_) {
    return;
  }
  const bool is_late = random_.below(8) == 0;
  const Duration delay(is_late ? random_.below(longest_delay_.count() + 1) : 0);
  const Duration lag = machines_[named(to)].lag;
  in_flight_.emplace(elapsed_ + delay + lag,
                     Frame{machines_[from].id, to, Bytes(bytes.begin(), bytes.end())});
}

void Fleet::step() {
  elapsed_ += kStep;
  while (!in_flight_.empty() && in_flight_.begin()->first < elapsed_) {
    Frame frame = std::move(in_flight_.extract(in_flight_.begin()).mapped());
    if (Machine& machine = machines_[named(frame.to)]; machine.node && machine.id == frame.to) {
      machine.inbox.emplace_back(frame.from, std::move(frame.bytes));
    }
  }
  for (Machine& machine : machines_) {
    if (machine.node && !machine.is_paused) {
      step(machine);
    }
  }
  check_leaders();
  pass_names_on();
}

bool Fleet::forge(int from, int to, const std::vector<Message>& messages) {
  Machine& receiver = machines_[to];
  const auto first = [&] {
    return std::ranges::find(receiver.inbox, id_of(from), &std::pair<MasterId, Bytes>::first);
  };
  receiver.is_paused = true;
  POOLKV_CHECK(run_until([&] { return first() != receiver.inbox.end(); }));
  receiver.is_paused = false;
  Bytes frame = std::move(first()->second);
  receiver.inbox.erase(first());
  for (const Message& message : messages) {
    encode(message, format_of(frame), frame);
  }
  return receiver.node->on_frame(id_of(from), frame, clock_of(receiver));
}

void Fleet::step(Machine& machine) {
  const Time now = clock_of(machine);
  machine.syncing_for = machine.disk.has_work() ? machine.syncing_for + kStep : 0s;
  if (!machine.is_disk_stalled && machine.syncing_for > machine.sync_time &&
      random_.below(2) == 0) {
    machine.disk.sync();
    machine.syncing_for = {};
  }
  for (const auto& [from, bytes] : std::exchange(machine.inbox, {})) {
    POOLKV_CHECK(machine.node->on_frame(from, bytes, now));
  }
  if (is_writing_ && random_.below(4) == 0) {
    const GroupId group{static_cast<uint16_t>(random_.below(placements_.size()))};
    std::ignore = machine.node->propose(group, encode(random_.next()));
  }
  machine.node->set_reach(machine.reach, machine.keeps_callers_waiting);
  machine.node->poll(now);
}

// Paused masters count too: they could answer the moment they wake.
void Fleet::check_leaders() {
  for (size_t number = 0; number < placements_.size(); ++number) {
    const GroupId group{static_cast<uint16_t>(number)};
    int sure = 0;
    for (const Machine& machine : machines_) {
      if (!machine.node || machine.is_astray ||
          !machine.node->is_sure_leader(group, clock_of(machine))) {
        continue;
      }
      const ListMachine& list = *machine.lists->find(group);
      if (++sure > 1 || !list.leads() || !list.is_current()) {
        history_.fail("a stale leader of group " + std::to_string(number) +
                      " is sure of its place");
      }
    }
  }
}

}  // namespace poolkv::consensus
