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
    return;
  }
  const auto value = route.source == context_.self ? loader_.find(route.value) : std::nullopt;
  if (const Hold copy = value ? copies_.find_or_add(*value) : Hold{}; copy && !copy->whole) {
    await_load(ask, copy);
  } else if (!answer(ask)) {
    waiting_.push_back(ask);
  }
}

// Not among those that every poll looks at, since a long prefix is asked for all at once.
void Sender::await_load(const Ask& ask, const Hold& copy) {
  const auto go_on = [this, ask] {
    if (loading_.erase(ask.id) > 0 && !answer(ask)) {
      waiting_.push_back(ask);
    }
  };
  loading_[ask.id] = context_.alarms.set(ask.deadline, go_on);
  fetcher_.fetch_from_disk(copy, [go_on](FetchResult /*result*/) { go_on(); });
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
  // A relay that dropped its copy just as it was named, and asks again, comes after its own reader.
  const bool is_cycle = copy && std::ranges::count(copy->sources, route.reader) > 0;
  // The leader may route a reader here before its answer to this owner has arrived.
  if (is_for_us && !is_cycle && context_.now < ask.deadline &&
      (copy ? is_coming(copy) : lookups_.is_pending(route.key))) {
    return false;
  }
  context_.transport.decline(ask.id);
  return true;
}

// A stream here may be behind the one that asks, or its worker may have stopped. So a block that it
// has not come to yet is fetched for the other's sake.
bool Sender::is_coming(const Hold& copy) {
  if (!copy->extent && copy->holds == 1 && copies_.is_bookmarked(*copy) &&
      copies_.borrow_room(*copy, Borrower::kReadAhead)) {
    fetcher_.fetch(copy, transfer::Urgency::kLargeRead, [](FetchResult) {});
  }
  return !copy->whole && copy->holds > 1;
}

}  // namespace poolkv::owner
