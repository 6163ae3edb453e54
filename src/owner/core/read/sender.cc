#include "owner/core/read/sender.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

// The last blocks of a long prefix take seconds to come down a tree of slow links. The limit breaks
// the rare cycle of three or more owners that are each told to fetch from the next.
constexpr Duration kLongestRelayWait = 4s;

}  // namespace

void Sender::on_asked(transfer::ServeId id, const transfer::Route& route) {
  const Ask ask{id, route, context_.now + kLongestRelayWait};
  if (route.is_from_quorum && !quorum_readers_.admits(route.value, route.reader, context_.now)) {
    ++context_.counters.capped_pulls;
    context_.transport.decline(id);
  } else if (!answer(ask)) {
    waiting_.push_back(ask);
  }
}

void Sender::poll() {
  std::erase_if(waiting_, [&](const Ask& ask) { return answer(ask); });
}

bool Sender::answer(const Ask& ask) {
  const transfer::Route& route = ask.route;
  const Hold copy =
      enforced(Safeguard::kCheckRoute) ? copies_.find(route.value) : copies_.granted(route.key);
  const bool is_for_us = route.source == context_.self;
  if (is_for_us && copy && copy->whole && copy->value.key == route.key &&
      copy->value.size == route.size) {
    serving_[ask.id] = copy;
    context_.transport.serve(ask.id, *copy->extent);
    return true;
  }
  // The leader may route a reader here before its answer to this owner has arrived.
  const bool is_coming = copy ? !copy->whole && copy->holds > 1 : lookups_.is_pending(route.key);
  // A relay that dropped its copy just as it was named, and asks again, comes after its own reader.
  const bool is_cycle = copy && std::ranges::count(copy->sources, route.reader) > 0;
  if (is_for_us && is_coming && !is_cycle && context_.now < ask.deadline) {
    return false;
  }
  context_.transport.decline(ask.id);
  return true;
}

}  // namespace poolkv::owner
