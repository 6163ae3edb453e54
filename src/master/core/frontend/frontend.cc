#include "master/core/frontend/frontend.h"

#include "master/core/shard.h"

namespace poolkv::master {
namespace {

// Each lazy turn may cost a frame on every link, so a thread with many links has longer turns.
constexpr Duration kLazyTurnPerLink = 200us;
constexpr Duration kShortestLazyTurn = 20ms;
constexpr Duration kLongestLazyTurn = 80ms;

// With so many owners speaking in a shortest turn, frames are most of a thread's work, and the next
// answer on any link is never far off. Renewals alone do not come near it.
constexpr int kCrowd = 48;

// A link's share of the queue of reads. It is more than a host's workers ask of one master at once,
// and costs the other links less than a hedge delay.
constexpr size_t kSlicesInShare = 8;

// A burst of writes is served so many at a time, which keeps each hold of a lock brief.
constexpr size_t kLargestBatch = 1024;

bool is_read(const protocol::ShardRequest& request) {
  return std::holds_alternative<protocol::Lookup>(request.body) ||
         std::holds_alternative<protocol::Touch>(request.body);
}

}  // namespace

Frontend::Frontend(Shared& shared, size_t thread, size_t reads_in_slice)
    : shared_(shared),
      thread_(thread),
      reads_in_slice_(reads_in_slice),
      reads_(kSlicesInShare * reads_in_slice) {}

void Frontend::on_link_up(LinkId link, protocol::Party party, std::string name) {
  const auto queue = std::make_shared<LinkQueue>(link, shared_.urgent_links[thread_]);
  links_.emplace(link, Link{LinkGate(party, name), queue});
  shared_.inbox.add({link, Inbox::LinkUp{std::move(name), queue}});
}

bool Frontend::on_batch(LinkId id, ByteSpan batch, Time now) {
  Link& link = links_.at(id);
  link.has_spoken = true;
  attend(*link.queue);
  auto verdict = LinkGate::Verdict::kAdmit;
  const bool is_sound = decode_each<protocol::ToMaster>(batch, [&](protocol::ToMaster& message) {
    if (verdict != LinkGate::Verdict::kClose) {
      verdict = link.gate.check(message, shared_.fleet);
    }
    if (verdict == LinkGate::Verdict::kAdmit) {
      take(id, link, message, now);
    }
  });
  return is_sound && verdict != LinkGate::Verdict::kClose;
}

// Its leases run on: a dead owner's workers can hit its index until the deadline.
void Frontend::on_link_down(LinkId link) {
  links_.extract(link).mapped().queue->close();
  shared_.inbox.add({link, Inbox::LinkDown{}});
}

Time Frontend::poll(Time now) {
  take_slice(now);
  batch_.serve(shedder_.admitted_saves(), now);
  for (const LinkId id : attended_) {
    flush(id);
  }
  attended_.clear();
  shared_.wake_consensus_thread();
  if (now >= next_lazy_turn_) {
    end_lazy_turn(now);
  }
  shared_.urgent_links[thread_].take(due_);
  shared_.wake_link_threads();
  std::ranges::sort(due_);  // Some came in a hash table's order.
  for (const LinkId id : due_) {
    flush(id);
  }
  due_.clear();
  if (!reads_.empty()) {
    return now;
  }
  return links_.empty() ? Time::max() : next_lazy_turn_;
}

void Frontend::take(LinkId id, Link& link, protocol::ToMaster& message, Time now) {
  if (const auto* request = std::get_if<protocol::ShardRequest>(&message)) {
    if (is_read(*request)) {
      enqueue({{link.queue, *request}, link.fleet, now});
    } else if (serves(link.fleet)) {
      batch_.add({link.queue, *request});
    }
    if (batch_.size() == kLargestBatch) {
      batch_.serve(shedder_.admitted_saves(), now);
    }
  } else if (const auto* lookup = std::get_if<protocol::QuorumLookup>(&message)) {
    enqueue({{link.queue, *lookup}, link.fleet, now});
  } else if (const auto* ping = std::get_if<protocol::Ping>(&message)) {
    enqueue({{link.queue, *ping}, link.fleet, now});
  } else {
    if (const auto* check_in = std::get_if<protocol::CheckIn>(&message)) {
      link.fleet = check_in->fleet;
    }
    shared_.inbox.add({id, std::move(message)});
  }
}

// Two fleets give out the same incarnations and terms, and each lacks all the other's keys.
bool Frontend::serves(protocol::FleetId fleet) const {
  return fleet != protocol::FleetId{} && fleet == shared_.fleet.id();
}

void Frontend::enqueue(QueuedRead read) {
  if (reads_.has_room_for(read.link->link())) {
    reads_.push(std::move(read));
  } else if (std::holds_alternative<protocol::Ping>(read.message)) {
    read.link->send(protocol::Pong{});
  } else if (serves(read.fleet)) {
    refuse(read);
  }
}

void Frontend::take_slice(Time now) {
  shedder_.on_wait(reads_.empty() ? 0s : now - reads_.front().arrived, now);
  for (size_t taken = 0; !reads_.empty() && taken < reads_in_slice_;) {
    QueuedRead read = reads_.pop();
    attend(*read.link);
    if (std::holds_alternative<protocol::Ping>(read.message)) {
      batch_.add(std::move(read));
    } else if (!serves(read.fleet)) {
      continue;
    } else if (reads_.is_too_long() || shedder_.refuses_read(now - read.arrived)) {
      refuse(read);
    } else {
      batch_.add(std::move(read));
      ++taken;
      ++served_reads_;
    }
  }
  if (reads_.empty()) {
    shedder_.on_wait(0s, now);
  }
}

void Frontend::refuse(const Request& read) {
  shedder_.on_refused_read();
  if (const auto* question = std::get_if<protocol::QuorumLookup>(&read.message)) {
    ++refused_reads_;
    const Shard* shard = shared_.shard(question->shard);
    read.link->send(shard != nullptr
                        ? shard->abstain(question->id)
                        : protocol::QuorumAnswer{.id = question->id, .master = shared_.self});
    return;
  }
  const auto& request = std::get<protocol::ShardRequest>(read.message);
  if (const auto* lookup = std::get_if<protocol::Lookup>(&request.body)) {
    ++refused_reads_;
    read.link->send(
        protocol::ShardReply{request.shard, request.epoch, protocol::Busy{lookup->key}});
  }
}

void Frontend::attend(LinkQueue& link) {
  if (attended_.empty() || attended_.back() != link.link()) {
    link.attend();
    attended_.push_back(link.link());
  }
}

void Frontend::end_lazy_turn(Time now) {
  const Duration turn = std::clamp(kLazyTurnPerLink * static_cast<int>(links_.size()),
                                   kShortestLazyTurn, kLongestLazyTurn);
  next_lazy_turn_ = now + turn;
  int speakers = 0;
  for (auto& [id, link] : links_) {
    speakers += std::exchange(link.has_spoken, false) ? 1 : 0;
  }
  for (const auto& [id, link] : links_) {
    link.queue->end_lazy_turn(speakers >= kCrowd * turn / kShortestLazyTurn);
  }
}

void Frontend::flush(LinkId link) {
  if (const auto found = links_.find(link); found != links_.end()) {
    found->second.queue->take(batches_);
    batches_.drain([&](ByteSpan batch) { shared_.host.send(thread_, link, batch); });
  }
}

}  // namespace poolkv::master
