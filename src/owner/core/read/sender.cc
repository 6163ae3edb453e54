#include "owner/core/read/sender.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

// The last blocks of a long prefix take seconds to come down a tree of slow links. The limit breaks
// a circle of relays, which only the grants of two leaders together can make.
constexpr Duration kLongestRelayWait = 4s;

// An ask stays open long after its bytes have gone, since its Done waits for a ride. So a reader
// that comes this much later than another is taken to come after it, and not in a stampede.
constexpr Duration kLeastTimeBetweenReaders = 2ms;
constexpr size_t kMostDirectReaders = 3;

}  // namespace

bool Sender::DirectReaders::admit(Incarnation reader, Time now) {
  if (hosts == 0 || (reader != latest && hosts < kMostDirectReaders &&
                     now >= latest_came + kLeastTimeBetweenReaders)) {
    latest = reader;
    latest_came = now;
    ++hosts;
  }
  return reader == latest;
}

void Sender::on_asked(transfer::ServeId id, const transfer::Route& route) {
  if (route.source != context_.self || !loader_.is_source_of(route.value)) {
    respond(id, route);
    return;
  }
  loader_.load(route.value, route.reader,
               *route.is_for_a_holder ? Loader::Purpose::kUpkeep : Loader::Purpose::kHit,
               [this, id, route] { respond(id, route); });
}

void Sender::respond(transfer::ServeId id, const transfer::Route& route) {
  const Ask ask{id, route, context_.now + kLongestRelayWait};
  if (*route.delivery != transfer::Delivery::kToPool) {
    answer_direct(id, route);
  } else if (route.is_from_quorum &&
             !quorum_readers_.admits(route.value, route.reader, context_.now)) {
    ++context_.counters.capped_pulls;
    context_.transport.decline(id);
  } else if (!answer(ask)) {
    waiting_.push_back(ask);
  }
}

void Sender::on_served(transfer::ServeId id) {
  repairs_.on_served(id);
  if (const auto served = serving_.extract(id); served && served.mapped().is_direct) {
    const auto reader = direct_readers_.find(served.mapped().value);
    if (--reader->second.asks == 0) {
      direct_readers_.erase(reader);
    }
  }
}

void Sender::poll() {
  std::erase_if(waiting_, [&](const Ask& ask) { return answer(ask); });
  repairs_.poll();
}

bool Sender::answer(const Ask& ask) {
  const transfer::Route& route = ask.route;
  const Hold copy =
      enforced(Safeguard::kCheckRoute) ? copies_.find(route.value) : copies_.granted(route.key);
  const bool is_for_us = route.source == context_.self;
  if (can_serve(copy, route) && *route.is_for_repair) {
    repairs_.on_asked(ask.id, route.reader, copy);
    return true;
  }
  if (can_serve(copy, route)) {
    serving_[ask.id] = {Sending(copy, context_.table)};
    context_.transport.serve(ask.id, *copy->extent);
    return true;
  }
  // The leader may route a reader here before its answer to this owner has arrived.
  const bool is_coming = copy ? !copy->whole && copy->holds > 1 : lookups_.is_pending(route.key);
  // A new leader does not know who was sent to whom.
  const bool is_cycle = copy && std::ranges::count(copy->sources, route.reader) > 0;
  if (is_for_us && is_coming && !is_cycle && context_.now < ask.deadline) {
    return false;
  }
  context_.transport.decline(ask.id);
  return true;
}

void Sender::answer_direct(transfer::ServeId id, const transfer::Route& route) {
  const bool is_hinted = *route.delivery == transfer::Delivery::kHinted;
  const Hold copy = copies_.find(route.value);
  // The test of a local hit. The read takes effect at this moment.
  const auto is_current = [&] {
    const Hold granted = copies_.granted(route.key);
    return (granted && granted->slot == copy->slot) || !enforced(Safeguard::kJudgeHints);
  };
  if (!can_serve(copy, route) || (is_hinted && !is_current())) {
    context_.transport.decline(id);
    if (!is_hinted && route.source == context_.self) {
      lost_copy_reports_.ask_shard(route.key);  // A master has just named this owner as a holder.
    }
    return;
  }
  DirectReaders& readers = direct_readers_[route.value];
  if (!readers.admit(route.reader, context_.now)) {
    ++context_.counters.capped_pulls;
    context_.transport.decline(id);
    return;
  }
  ++readers.asks;
  if (is_hinted) {
    copies_.note_read(*copy, /*tell_holders=*/false);  // The match has told them.
  }
  serving_[id] = {Sending(copy, context_.table), route.value, /*is_direct=*/true};
  context_.transport.serve(id, *copy->extent);
}

bool Sender::can_serve(const Hold& copy, const transfer::Route& route) const {
  return route.source == context_.self && copy && copy->whole && copy->value.key == route.key &&
         copy->value.size == route.size;
}

}  // namespace poolkv::owner
