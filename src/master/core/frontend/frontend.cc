#include "master/core/frontend/frontend.h"

#include "master/core/prefetch.h"
#include "master/core/shard.h"

namespace poolkv::master {
namespace {

// With so many owners speaking in each lazy turn, frames are most of a thread's work, and the next
// answer on any link is never far off. Renewals alone do not come near it.
constexpr size_t kCrowd = 48;

// For want of a core, or behind its own work. Owners take a few seconds to report it.
constexpr Duration kLatePoll = 150ms;
constexpr Duration kLatenessLasts = 5s;

// The requests wait for memory together, and not one after another under their shards' locks.
void prefetch_for(const auto& requests, Shared& shared) {
  for (int step = 0; step < RecordTable::kPrefetchSteps; ++step) {
    for (const auto& request : requests) {
      if (const Shard* shard = shared.shard(request.shard)) {
        shard->prefetch(request, step);
      }
    }
  }
}

}  // namespace

void Frontend::on_link_up(LinkId link, protocol::Party party, std::string name, Format format) {
  const auto queue = std::make_shared<LinkQueue>(link, format, shared_.urgent_links[thread_]);
  links_.emplace(link, Link{LinkGate(party, name), queue});
  shared_.inbox.add({link, Inbox::LinkUp{std::move(name), queue}});
}

bool Frontend::on_batch(LinkId id, ByteSpan batch, Time now) {
  Link& link = links_.at(id);
  link.has_spoken = true;
  if (const LinkId last = std::exchange(last_read_, id); last != id) {
    flush(last);
    link.queue->attend();
    shedder_.begin_visit(link.last_lap, links_.size(), now);
  }
  shedder_.begin_frame(now, batch.size());
  auto verdict = LinkGate::Verdict::kAdmit;
  const auto check_and_take = [&](protocol::ToMaster& message) {
    if (verdict != LinkGate::Verdict::kClose) {
      verdict = link.gate.check(message, shared_.fleet);
    }
    if (verdict == LinkGate::Verdict::kAdmitNameless) {
      std::get<protocol::Heartbeat>(message).report.incarnation = {};
      verdict = LinkGate::Verdict::kAdmit;
    }
    if (verdict == LinkGate::Verdict::kAdmit) {
      take(id, link, message, now);
    }
  };
  const bool is_sound =
      decode_each<protocol::ToMaster>(batch, link.queue->format(), check_and_take);
  serve_admitted(link, now);
  answer_quorum_lookups(link);
  return is_sound && verdict != LinkGate::Verdict::kClose;
}

// Its leases run on: a dead owner's workers can hit its index until the deadline.
void Frontend::on_link_down(LinkId link) {
  links_.extract(link).mapped().queue->close();
  shared_.inbox.add({link, Inbox::LinkDown{}});
}

Time Frontend::poll(Time now) {
  if (now - kLatePoll > next_poll_) {
    late_until_ = now + kLatenessLasts;
  }
  flush(std::exchange(last_read_, LinkId{}));
  shared_.wake_consensus_thread();
  shedder_.end_round(now);
  if (lazy_turn_.due(now)) {
    end_lazy_turn();
  }
  shared_.urgent_links[thread_].take(due_);
  shared_.wake_link_threads();
  std::ranges::sort(due_);  // Some came in a hash table's order.
  for (const LinkId id : due_) {
    flush(id);
  }
  due_.clear();
  return next_poll_ = links_.empty() ? Time::max() : lazy_turn_.next();
}

void Frontend::take(LinkId id, Link& link, protocol::ToMaster& message, Time now) {
  // Two fleets give out the same incarnations and terms, and each lacks all the other's keys.
  const bool is_served = link.fleet != protocol::FleetId{} && link.fleet == shared_.fleet.id();
  if (const auto* request = std::get_if<protocol::ShardRequest>(&message)) {
    if (is_served) {
      admit(link, *request, now);
    }
  } else if (const auto* lookup = std::get_if<protocol::QuorumLookup>(&message)) {
    if (is_served) {
      quorum_lookups_.push_back(*lookup);
    }
  } else {
    if (const auto* check_in = std::get_if<protocol::CheckIn>(&message)) {
      link.fleet = check_in->fleet;
    }
    shared_.inbox.add({id, std::move(message)});
  }
}

void Frontend::admit(Link& link, const protocol::ShardRequest& request, Time now) {
  const auto* lookup = std::get_if<protocol::Lookup>(&request.body);
  const bool is_read = lookup != nullptr || std::holds_alternative<protocol::Touch>(request.body);
  if (!is_read || shedder_.admits_reads()) {
    admitted_.push_back(request);
    shedder_.count_reads(is_read ? 1 : 0);
  } else if (lookup != nullptr) {
    ++refused_reads_;
    link.queue->send(
        protocol::ShardReply{request.shard, request.epoch, protocol::Busy{lookup->key}});
  }
  if (admitted_.size() == RecordTable::kPrefetchKeys) {
    serve_admitted(link, now);
  }
}

void Frontend::serve_admitted(Link& link, Time now) {
  prefetch_for(admitted_, shared_);
  for (const protocol::ShardRequest& request : admitted_) {
    if (Shard* shard = shared_.shard(request.shard)) {
      shard->serve(link.queue, request, shedder_.admitted_saves(), now);
    }
  }
  admitted_.clear();
}

void Frontend::answer_quorum_lookups(Link& link) {
  for (std::span rest(quorum_lookups_); !rest.empty();) {
    const std::span few = rest.first(std::min(rest.size(), RecordTable::kPrefetchKeys));
    if (shedder_.admits_reads()) {
      prefetch_for(few, shared_);
    } else {
      refused_reads_ += few.size();
    }
    for (const protocol::QuorumLookup& lookup : few) {
      const Shard* shard = shared_.shard(lookup.shard);
      protocol::QuorumAnswer answer{.id = lookup.id};
      if (shard != nullptr) {
        answer = shedder_.admits_reads() ? shard->answer(lookup) : shard->abstain(lookup.id);
      }
      answer.master = shared_.self;
      link.queue->send(std::move(answer));
    }
    shedder_.count_reads(shedder_.admits_reads() ? few.size() : 0);
    rest = rest.subspan(few.size());
  }
  quorum_lookups_.clear();
}

void Frontend::end_lazy_turn() {
  size_t speakers = 0;
  for (auto& [id, link] : links_) {
    speakers += std::exchange(link.has_spoken, false) ? 1 : 0;
  }
  is_crowded_ = speakers >= kCrowd;
  for (const auto& [id, link] : links_) {
    link.queue->end_lazy_turn(is_crowded_);
  }
}

void Frontend::flush(LinkId link) {
  if (const auto found = links_.find(link); found != links_.end()) {
    found->second.queue->take(batches_);
    batches_.drain([&](ByteSpan batch) { shared_.host.send(thread_, link, batch); });
  }
}

}  // namespace poolkv::master
