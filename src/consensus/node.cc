#include "consensus/node.h"

#include "base/check.h"
#include "base/codec.h"
#include "consensus/replica.h"
#include "consensus/timing.h"

namespace poolkv::consensus {
namespace {

// Only a leader or a candidate can know that this master is meant to have a replica.
bool calls_for_replica(const Message& message) {
  const auto* raft = std::get_if<RaftMessage>(&message.body);
  return std::holds_alternative<Beat>(message.body) || (raft && raft->type == RaftType::kPreVote);
}

}  // namespace

Node::Node(Options options, Network& network, Disk& disk)
    : disk_(disk),
      context_(std::move(options), network, disk),
      checkpoints_(context_, disk, replicas_) {}

Node::~Node() = default;

void Node::start(Application& application, Time now) {
  application_ = &application;
  for (const GroupId group : disk_.groups_with_snapshots()) {
    load_snapshot(group, now);
  }
  RunRecord table{.own_disk = DiskId{context_.random.next()}};
  context_.log.replay([&](Position position, LogItem& item) {
    if (auto* record = std::get_if<LogRecord>(&item); !record) {
      table = std::move(std::get<RunRecord>(item));
    } else if (Replica* replica = find(record->group)) {
      replica->state().replay(position, *record, now);
    }
  });
  context_.runs.set_own_disk(table.own_disk);
  context_.peers.adopt(table.runs);
  const uint64_t last_number = context_.runs.latest(context_.options.self).number;
  context_.peers.run_as(
      {std::max(context_.options.run_number, last_number + 1), context_.random.next()});
  next_tick_ = now;
  context_.awake_since = now;
  context_.peers.tick(voters(kRootGroup), now);
}

void Node::load_snapshot(GroupId group, Time now) {
  std::optional<SnapshotHeader> farewell;
  std::optional<SnapshotIntake> intake;
  uint64_t bytes = 0;
  const bool is_whole = disk_.read_snapshot(group, [&](ByteSpan chunk) {
    bytes += chunk.size();
    if (!intake) {
      if (auto header = decode<SnapshotHeader>(chunk); header && header->is_farewell) {
        farewell = std::move(header);
        return true;
      }
      intake.emplace(open(group, now).machine());
    }
    return intake->add(chunk);
  });
  if (farewell) {
    farewells_[group] = {farewell->term, farewell->last, farewell->last,
                         farewell->membership.voters};
  } else if (intake && is_whole && find(group)->state().install(*intake)) {
    find(group)->state().refill_to(intake->header()->refills_to);
    checkpoints_.on_loaded(group, bytes);
  } else if (intake) {
    intake.reset();
    close(group);
  }
}

bool Node::on_frame(MasterId from, ByteSpan frame, Time now) {
  Decoder decoder(frame);
  FrameHeader header;
  if (from == context_.options.self || from == MasterId{} || !decoder.read(header)) {
    return false;
  }
  if (!name_loss_) {
    if (const std::vector<Run> runs = context_.peers.new_runs(from, header); !runs.empty()) {
      on_new_runs(runs, now);
    }
    keep_name(header, now);
  }
  if (name_loss_) {
    return true;
  }
  const bool is_for_us = context_.peers.accept(from, header);
  while (is_for_us && !decoder.done()) {
    Message message;
    if (!decoder.read(message)) {
      return false;
    }
    const auto* raft = std::get_if<RaftMessage>(&message.body);
    if (raft && (raft->from != from || !is_well_formed(*raft))) {
      return false;
    }
    deliver(from, message, now);
  }
  return true;
}

// Whatever was meant for the last runs is sent to them now, and so never reaches the new ones.
void Node::on_new_runs(const std::vector<Run>& runs, Time now) {
  for (const auto& [group, replica] : replicas_) {
    replica->run(now);
    for (const Run& run : runs) {
      if (Leader* leader = replica->leader(); leader && run.master != context_.options.self) {
        leader->forget(run.master);
      }
    }
    stirred_.insert(group);
  }
  context_.peers.adopt(runs);
}

// Until it has taken part, a run that hears of a greater one takes that for a predecessor whose
// clock was ahead, and outbids it.
void Node::keep_name(const FrameHeader& header, Time now) {
  Peers& peers = context_.peers;
  const RunId known = context_.runs.latest(context_.options.self);
  if (peers.has_taken_part()) {
    if (known > peers.run()) {
      lose_name(NameLoss::kSuperseded);
    }
    return;
  }
  if (known > peers.run()) {
    peers.run_as({known.number + 1, peers.run().nonce});
    for (const auto& [group, replica] : replicas_) {
      replica->rejoin().start_over();
    }
  }
  if (header.to == peers.run()) {
    refused_since_.reset();
  } else if (header.refuses_twin && !refused_since_) {
    refused_since_ = now;
  } else if (header.refuses_twin && now - *refused_since_ > kLongestRefusal) {
    lose_name(NameLoss::kRefused);
  }
}

void Node::lose_name(NameLoss loss) {
  name_loss_ = loss;
  while (!replicas_.empty()) {
    close(replicas_.begin()->first);
  }
}

void Node::deliver(MasterId from, Message& message, Time now) {
  const GroupId group = message.group;
  Replica* replica = find(group);
  if (!replica) {
    const auto* query = std::get_if<Query>(&message.body);
    if (query && !context_.runs.awaits_disk()) {
      context_.peers.send(from, {group, Answer{query->life, query->round, farewell_of(group)}});
    } else if (calls_for_replica(message)) {
      open(group, now);
    }
    return;
  }
  stirred_.insert(group);
  std::visit(
      [&]<class Body>(Body& body) {
        if constexpr (!std::is_same_v<Body, Dismiss>) {
          replica->on(from, body, now);
        } else if (replica->is_dismissed_by(body)) {
          dismiss(group, body.summary);
        }
      },
      message.body);
}

Time Node::poll(Time now) {
  if (name_loss_) {
    return now + kTick;
  }
  carry_out_resets(now);
  context_.log.observe(now);
  if (now >= next_tick_) {
    tick(now);
  }
  run_stirred(now);
  // The leader's followers write while it does.
  context_.peers.flush();
  context_.log.flush();
  return next_tick_;
}

void Node::run_stirred(Time now) {
  for (const GroupId group : std::exchange(stirred_, {})) {
    if (Replica* replica = find(group)) {
      replica->run(now);
      if (replica->awaits_disk()) {
        stirred_.insert(group);
      }
    }
  }
}

void Node::tick(Time now) {
  const Duration lateness =
      ticks_ == 0 ? 0s : now - next_tick_;  // Reading the disk does not count.
  if (lateness > kOwnStall) {
    context_.awake_since = now;
    ++context_.counters.stalls;
    context_.counters.last_stall = lateness;
  }
  context_.unrest = std::max<Duration>(0s, context_.unrest - kTick / 2000);  // Over some minutes.
  const Duration earned = std::clamp<Duration>(6 * (lateness - 2 * kTick), 0s, kMostPatience);
  context_.patience = std::max(earned, context_.patience - kTick / 2);
  context_.fitness.on_tick(lateness, context_.options.cpu_time());
  next_tick_ = now + kTick;
  // Without the root it cannot learn that it has been removed, or where its groups should go.
  const Replica* root = find(kRootGroup);
  context_.would_lead = !leaving_ && root != nullptr && !context_.log.is_stalled();
  context_.placements_are_current = root && root->caught_up();

  context_.peers.tick(voters(kRootGroup), now);
  checkpoints_.tick(now);
  const bool is_beat = ++ticks_ % 2 == 0;
  for (const auto& [group, replica] : replicas_) {
    replica->run(now);
    replica->tick(is_beat, now);
    stirred_.insert(group);
  }
}

bool Node::propose(GroupId group, ByteSpan entry) {
  POOLKV_CHECK(!entry.empty());
  stirred_.insert(group);
  Replica* replica = find(group);
  return replica && replica->leader() && replica->leader()->propose(entry);
}

Time Node::sure_until(GroupId group) const {
  Replica* replica = find(group);
  return replica && replica->leader() ? replica->leader()->sure_until() : Time{};
}

std::vector<MasterId> Node::voters(GroupId group) const {
  Replica* replica = find(group);
  return replica ? replica->state().membership().voters : std::vector<MasterId>();
}

std::vector<MasterId> Node::sound_voters(GroupId group, Time now) const {
  Replica* replica = find(group);
  return replica && replica->leader() ? replica->leader()->sound_voters(now)
                                      : std::vector<MasterId>();
}

void Node::place(GroupId group, const GroupPlacement& placement) {
  POOLKV_CHECK(!placement.voters.empty());
  context_.placements[group] = placement;
  for (const MasterId voter : placement.voters) {
    context_.peers.meet(voter);
  }
}

void Node::recover_without(const std::vector<MasterId>& masters) {
  context_.peers.guard().trust_own_view();
  for (const auto& [group, replica] : replicas_) {
    if (!replica->caught_up()) {
      replica->rejoin().do_without(masters);
    }
  }
}

void Node::reset(GroupId group, Foundation foundation) {
  context_.peers.guard().trust_own_view();
  resets_[group] = std::move(foundation);
}

void Node::carry_out_resets(Time now) {
  for (const auto& [group, foundation] : std::exchange(resets_, {})) {
    const Replica* replica = find(group);
    if ((replica ? replica->summary() : farewell_of(group)).last >= foundation.id) {
      continue;
    }
    if (contains(foundation.voters, context_.options.self)) {
      close(group);
      open(group, now).start_from(foundation, now);
    } else {
      dismiss(group, {foundation.id.term, foundation.id, foundation.id, foundation.voters});
    }
  }
}

std::vector<ReplicaReport> Node::replicas(Time now) const {
  std::vector<ReplicaReport> reports;
  reports.reserve(replicas_.size());
  for (const auto& [group, replica] : replicas_) {
    reports.push_back({group, replica->has_leader(now), replica->summary()});
  }
  return reports;
}

bool Node::caught_up() const {
  for (const auto& [group, placement] : context_.placements) {
    if (contains(placement.voters, context_.options.self) && !find(group)) {
      return false;
    }
  }
  return find(kRootGroup) &&
         std::ranges::all_of(replicas_, [](const auto& item) { return item.second->caught_up(); });
}

bool Node::can_hand_over(Time now) const {
  return std::ranges::any_of(replicas_, [&](const auto& item) {
    const Leader* leader = item.second->leader();
    return leader && leader->has_heir(now);
  });
}

NodeStatus Node::status() const {
  NodeStatus status{.replicas = static_cast<uint32_t>(replicas_.size()),
                    .disk_stalled = context_.log.is_stalled(),
                    .log_bytes = checkpoints_.log_bytes(),
                    .counters = context_.counters};
  for (const auto& [group, replica] : replicas_) {
    status.leads += replica->leader() ? 1 : 0;
    status.rejoining += replica->caught_up() ? 0 : 1;
    status.lost += !replica->caught_up() && replica->rejoin().is_lost() ? 1 : 0;
    for (const MasterId master : replica->rejoin().awaited()) {
      if (!replica->rejoin().floor() && !context_.peers.guard().is_connected(master) &&
          !contains(status.awaited, master)) {
        status.awaited.push_back(master);
      }
    }
  }
  return status;
}

Replica* Node::find(GroupId group) const {
  const auto found = replicas_.find(group);
  return found == replicas_.end() ? nullptr : found->second.get();
}

Replica& Node::open(GroupId group, Time now) {
  StateMachine& machine = application_->open(group);
  auto& replica = replicas_[group];
  replica = std::make_unique<Replica>(context_, group, machine, farewell_of(group), now);
  return *replica;
}

void Node::close(GroupId group) {
  if (replicas_.erase(group) > 0) {
    application_->close(group);
  }
}

void Node::dismiss(GroupId group, const LogSummary& farewell) {
  close(group);
  farewells_[group] = farewell;
  checkpoints_.save_farewell(group, farewell);
}

LogSummary Node::farewell_of(GroupId group) const {
  const auto found = farewells_.find(group);
  return found == farewells_.end() ? LogSummary{} : found->second;
}

}  // namespace poolkv::consensus
