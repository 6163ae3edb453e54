#include "master/core/master.h"

#include "base/overloaded.h"
#include "master/core/membership/bootstrap.h"
#include "master/core/prefetch.h"
#include "protocol/timing.h"

namespace poolkv::master {

namespace {

constexpr Duration kLongestBetweenRounds = 10ms;

bool is_for_own_owners(const protocol::ToMaster& message) {
  return std::holds_alternative<protocol::ShardRequest>(message) ||
         std::holds_alternative<protocol::QuorumLookup>(message) ||
         std::holds_alternative<protocol::Heartbeat>(message) ||
         std::holds_alternative<protocol::Register>(message);
}

}  // namespace

Master::Master(std::string name, DigestSecret fresh_secret, consensus::Groups& groups, Host& host,
               uint64_t seed)
    : name_(std::move(name)),
      id_(master_id(name_)),
      fresh_secret_(fresh_secret),
      host_(host),
      context_{groups, Random(seed)},
      root_(std::in_place, context_, fresh_secret) {}

void Master::on_link_up(LinkId link, protocol::Party party, std::string name) {
  gates_.try_emplace(link, party, std::move(name));
  context_.outbox.open(link);
}

bool Master::on_batch(LinkId link, ByteSpan batch, Time now) {
  follow_fleet_id();
  bool is_served = context_.owners.serves(link);
  const Overloaded handle{
      [&](const protocol::ShardRequest& request) {
        admit({link, request, now}, now);
      },
      [&](const protocol::QuorumLookup& lookup) { answer(link, lookup); },
      [&](const protocol::Hello&) { greet(link); },
      [&](const protocol::CheckIn& check_in) {
        take_check_in(link, check_in, now);
        is_served = context_.owners.serves(link);
      },
      [&](const protocol::Pace& pace) { follow_pace(link, pace, now); },
      [&](const protocol::Heartbeat& heartbeat) { root_->on_heartbeat(link, heartbeat, now); },
      [&](const protocol::Register& request) { root_->on_register(request); },
      [&](const protocol::AskStatus&) { context_.outbox.send(link, status(now)); },
      [&](const protocol::Subscribe& request) { subscribe(link, request); },
      [&](const protocol::Order& order) { root_->on_order(link, order); },
      [&](const protocol::Recover& order) { recover(order); },
      [&](const protocol::Reset& order) { reset(order); },
  };
  LinkGate& gate = gates_.at(link);
  auto verdict = LinkGate::Verdict::kAdmit;
  const bool is_sound = decode_each<protocol::ToMaster>(batch, [&](const auto& message) {
    if (verdict != LinkGate::Verdict::kClose) {
      verdict = gate.check(message, context_.fleet);
    }
    if (verdict == LinkGate::Verdict::kAdmit && (is_served || !is_for_own_owners(message))) {
      std::visit(handle, message);
    }
  });
  return is_sound && verdict != LinkGate::Verdict::kClose;
}

void Master::on_link_down(LinkId link) {
  // Its leases run on: a dead owner's workers can hit its index until the deadline.
  context_.outbox.close(link);
  context_.owners.on_link_down(link);
  gates_.erase(link);
  context_.events.unsubscribe(link);
}

void Master::poll(Time now) {
  follow_fleet_id();
  if (reach_reports_.due(now)) {
    context_.groups.set_reach(context_.owners.reach(now));
  }
  if (root_->take_masters_changed()) {
    follow_shard_map();
  }
  if (lag_reports_.due(now)) {
    context_.groups.set_lag(delays_.median(context_.owners.size(), now) + reads_.wait(now), now);
  }
  root_->poll(now);
  serve_turn(reads_, now);
  serve_turn(writes_, now);
  if (std::exchange(context_.needs_round, false) || now >= next_round_) {
    make_round(now);
  }
  context_.outbox.flush(now, [&](LinkId link, ByteSpan batch) { host_.send(link, batch); });
}

// What the leaders propose in one round shares its frames, and one sync on each master.
void Master::make_round(Time now) {
  next_round_ = now + kLongestBetweenRounds;
  for (const auto& [id, shard] : shards_) {
    if (ShardLeader* leader = shard.leader()) {
      leader->poll(now);
    }
  }
}

protocol::MasterStatus Master::status(Time now) const {
  const FleetState::Facts& facts = context_.fleet.facts();
  protocol::MasterStatus status{
      .name = name_,
      .caught_up = context_.groups.caught_up(),
      .leads_root = root_->leading_term() && context_.groups.is_sure_leader(kRootGroup, now),
      .root_voters = context_.groups.voters(kRootGroup),
      .replicas = static_cast<uint32_t>(shards_.size()),
      .version = facts.version,
      .settings = facts.settings,
      .masters = facts.masters,
      .sound_root_voters = context_.groups.sound_voters(kRootGroup, now),
      .disk_stalled = context_.groups.is_disk_stalled(),
      .fleet = context_.owners.fleet(),
      .reach = context_.owners.reach(now),
      .strays = context_.owners.strays(),
  };
  status.settings.secret = {};
  for (const auto& [group, has_leader, log] : context_.groups.replicas(now)) {
    status.groups.push_back({group, has_leader, log.is_intact, log.term, log.last.term,
                             log.last.index, log.voters, log.next_voters});
  }
  for (const consensus::GroupPlacement& placement : facts.shard_map) {
    status.shard_map.push_back(placement.voters);
  }
  absl::flat_hash_map<Incarnation, uint64_t> copies;
  for (const auto& [id, shard] : shards_) {
    if (shard.leader() == nullptr || !shard.leader()->is_sure(now)) {
      continue;
    }
    const ShardState& state = shard.state();
    status.shards.push_back({id, shard.leader()->term(), state.records().size(),
                             state.under_replicated(), state.roster().version,
                             context_.groups.voters(id), context_.groups.sound_voters(id, now)});
    for (const auto& [owner, count] : state.copies()) {
      copies[owner] += count;
    }
  }
  for (const protocol::Member& member : facts.members) {
    status.owners.push_back(
        {member, root_->report_of(member.incarnation), copies[member.incarnation]});
  }
  return status;
}

const Shard* Master::shard(GroupId id) const {
  const auto found = shards_.find(id);
  return found != shards_.end() ? &found->second : nullptr;
}

consensus::StateMachine& Master::open(GroupId group) {
  close(group);
  if (group == kRootGroup) {
    return *root_;
  }
  return shards_.try_emplace(group, group, context_).first->second;
}

void Master::close(GroupId group) {
  if (group == kRootGroup) {
    context_.fleet = {};
    root_.emplace(context_, fresh_secret_);
  } else {
    shards_.erase(group);
  }
}

void Master::admit(const Request& request, Time now) {
  const bool is_full = reads_.size() >= kMostQueued;
  const bool refuses_reads = is_full || reads_.is_overloaded();
  const auto add_write = [&](WriteId id) {
    writes_.add(request);
    if (writes_.is_overloaded()) {
      reply(request, protocol::Delayed{id});
    }
  };
  const Overloaded handle{
      [&](const protocol::Lookup& lookup) {
        refuses_reads ? reply(request, protocol::Busy{lookup.key}) : reads_.add(request);
      },
      [&](const protocol::Touch&) {
        if (!refuses_reads) {
          reads_.add(request);
        }
      },
      // Only answered lookups lead to these, and each that is dropped leaves a grant behind.
      [&](const protocol::Forget&) {
        if (!is_full) {
          reads_.add(request);
        }
      },
      // These keep their order, and their place behind a Forget, which must not cancel the grant
      // that they lead to.
      [&](const protocol::Adopt&) { reads_.add(request); },
      [&](const protocol::Disown&) { reads_.add(request); },
      [&](const protocol::Put& put) { add_write(put.value.id); },
      [&](const protocol::Delete& erase) { add_write(erase.id); },
      [&](const protocol::Abort&) { writes_.add(request); },
      [&](const protocol::Evict&) { writes_.add(request); },
      [&](const auto& /*keeps a lease or a key from waiting*/) { serve(request, now); },
  };
  std::visit(handle, request.message.body);
}

void Master::reply(const Request& request, const ServingLeases::Body& body) {
  const protocol::ShardRequest& message = request.message;
  context_.outbox.send(request.link, protocol::ShardReply{message.shard, message.epoch, body});
}

void Master::serve_turn(AdmissionQueue& line, Time now) {
  for_each_prefetched(
      line.take_turn(now),
      [&](const Request& request, int step) {
        if (const Shard* replica = shard(request.message.shard)) {
          replica->prefetch(key_of(request.message.body), step);
          if (step == 0 && replica->leader() != nullptr) {
            replica->leader()->prefetch(request.message.owner);
          }
        }
      },
      [&](const Request& request) { serve(request, now); });
}

void Master::serve(const Request& request, Time now) {
  const Shard* replica = shard(request.message.shard);
  if (replica != nullptr && replica->leader() != nullptr) {
    replica->leader()->on_request(request.link, request.message, now);
  }
}

void Master::follow_fleet_id() {
  context_.owners.set_fleet(fleet_id(context_.fleet.facts().settings));
}

void Master::take_check_in(LinkId link, const protocol::CheckIn& check_in, Time now) {
  context_.outbox.send(
      link, protocol::Affiliation{context_.owners.fleet(), root_->leading_term().has_value()});
  if (context_.owners.on_check_in(link, gates_.at(link).name(), check_in, now)) {
    greet(link);
  }
}

// At once: it costs no more than to queue it, and its owner has already waited for a leader.
void Master::answer(LinkId link, const protocol::QuorumLookup& lookup) {
  const Shard* replica = shard(lookup.shard);
  protocol::QuorumAnswer answer{.id = lookup.id};
  if (replica != nullptr) {
    answer = replica->answer(lookup);
  }
  answer.master = id_;
  context_.outbox.send(link, std::move(answer));
}

void Master::greet(LinkId link) {
  if (!context_.owners.serves(link)) {
    return;
  }
  if (const std::optional<Term> term = root_->leading_term()) {
    context_.outbox.send(link, protocol::Leading{kRootGroup, *term});
  }
  for (const auto& [id, shard] : shards_) {
    if (const ShardLeader* leader = shard.leader()) {
      context_.outbox.send(link, protocol::Leading{id, leader->term()});
    }
  }
}

void Master::follow_pace(LinkId link, const protocol::Pace& pace, Time now) {
  const Duration delay = std::clamp<Duration>(pace.delay, 0s, protocol::kServingLease);
  delays_.note(link, delay, now);
  // Twice the owner's, so that most decisions ride with the answers to its lookups.
  context_.outbox.set_gap(link, 2 * std::min(delay, protocol::kLongestGap));
}

void Master::subscribe(LinkId link, const protocol::Subscribe& request) {
  context_.events.subscribe(link, request, context_.outbox);
  context_.outbox.send(link, protocol::EventCount{kRootGroup, context_.fleet.facts().events});
  for (const auto& [id, shard] : shards_) {
    context_.outbox.send(link, protocol::EventCount{id, shard.state().events()});
  }
}

bool Master::may_be_of(protocol::FleetId fleet) const {
  return context_.owners.fleet() == fleet || context_.owners.fleet() == protocol::FleetId{};
}

void Master::recover(const protocol::Recover& order) {
  if (may_be_of(order.fleet)) {
    context_.groups.recover_without(order.without);
  }
}

void Master::reset(const protocol::Reset& order) {
  if (!may_be_of(order.fleet)) {
    return;
  }
  for (auto& [group, foundation] : foundations(order)) {
    context_.groups.reset(group, std::move(foundation));
  }
}

void Master::follow_shard_map() {
  const FleetState::Facts& facts = context_.fleet.facts();
  host_.set_masters(facts.masters);
  for (size_t group = 0; group < facts.shard_map.size(); ++group) {
    context_.groups.place(static_cast<GroupId>(group), facts.shard_map[group]);
  }
}

}  // namespace poolkv::master
