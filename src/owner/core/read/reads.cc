#include "owner/core/read/reads.h"

#include "owner/core/read/fetch_times.h"

namespace poolkv::owner {

using protocol::ReadMode;
using protocol::ReadStatus;

namespace {

constexpr uint64_t kSmallReadBytes = 2 * kMiB;
// The most that streams ask to have evicted at once, when not even a next block finds room.
constexpr uint64_t kMostAwaitedBytes = 32 * kMiB;
// A window in which no pull has ended for this long is probably full of a silent holder's values.
constexpr Duration kWindowStallsAfter = 50ms;
constexpr Duration kRetryPause = 20ms;
constexpr Duration kRetryPauseOverBudget = 400ms;
// A restore can use a shorter prefix, while a get has nothing to show without its one value.
constexpr Duration kPrefixGivesUpAfter = 50ms;
constexpr Duration kGetGivesUpAfter = 2s;

ReadStatus presence(const Answer& answer) {
  if (answer.is_unsettled) {
    return ReadStatus::kUnsettled;
  }
  if (answer.found == nullptr) {
    return answer.is_refused ? ReadStatus::kOverloaded : ReadStatus::kMissing;
  }
  return answer.found->degraded ? ReadStatus::kDegraded : ReadStatus::kPresent;
}

bool is_late(ReadStatus status) {
  return status == ReadStatus::kNoQuorum || status == ReadStatus::kOverloaded ||
         status == ReadStatus::kNoSource || status == ReadStatus::kPoolFull;
}

}  // namespace

void Reads::start(WorkerId worker, const protocol::Read& request) {
  const uint64_t id = ++last_id_;
  Read& read = reads_[id];
  read.worker = worker;
  read.began = context_.now;
  read.request = request;
  read.request.budget_bytes =
      std::min(request.budget_bytes, protocol::worker_budget(context_.identity.pool_bytes));
  read.items = std::vector<Item>(request.keys.size());
  if (request.is_streamed && !is_probe(request.mode)) {
    read.has_window = true;
    streams_[{worker, request.id}] = id;
  }
  read.deadline = context_.alarms.set(request.deadline, [this, id] { finish(id); });
  for (size_t index = 0; index < read.items.size(); ++index) {
    if (Hold copy = is_probe(request.mode) ? Hold() : copies_.granted(request.keys[index])) {
      // Now, as a lookup would: a block beyond a gap is not handed over, but is still wanted.
      copies_.note_read(*copy, true);
      on_found(read, read.items[index], std::move(copy));
    } else {
      ask({id, index});
    }
  }
  touch_read(id);
}

void Reads::on_taken(WorkerId worker, const protocol::Taken& taken) {
  const auto stream = streams_.find({worker, taken.read});
  if (stream == streams_.end()) {
    return;
  }
  Read& read = *touch_read(stream->second);
  for (const size_t index : taken.positions) {
    if (index < read.items.size()) {
      read.items[index].is_taken = true;
    }
  }
  read.has_window = read.has_window && !taken.has_missed;
}

void Reads::cancel(WorkerId worker, protocol::RequestId request) {
  if (const auto stream = streams_.find({worker, request}); stream != streams_.end()) {
    finish(stream->second);
  }
}

void Reads::locate(WorkerId worker, const protocol::Locate& request) {
  const uint64_t id = ++last_id_;
  const auto reply = [this, id, worker](const protocol::Located& located) {
    if (locates_.erase(id) > 0) {
      context_.host.reply(worker, located);
    }
  };
  locates_[id] = context_.alarms.set(request.deadline, [=] {
    reply({request.id, ReadStatus::kNoQuorum});
  });
  lookups_.ask({request.key}, request.deadline, [=, this](const Answer& answer) {
    protocol::Located located{request.id, presence(answer)};
    if (answer.found != nullptr) {
      const protocol::Record& record = answer.found->record;
      located.size = record.value.size;
      located.pinned = record.pinned;
      for (const Incarnation holder : protocol::named(record.holders)) {
        if (const protocol::Member* member = fleet_.find(holder)) {
          located.owners.push_back(member->identity.name);
        }
      }
    }
    reply(located);
  });
}

void Reads::on_worker_gone(WorkerId worker) {
  for (auto next = reads_.begin(); next != reads_.end();) {
    if (const Entry entry = next++; entry->second.worker == worker) {
      remove(entry);
    }
  }
}

void Reads::poll() {
  for (const uint64_t id : std::exchange(changed_, {})) {
    const auto found = reads_.find(id);
    if (found == reads_.end()) {
      continue;
    }
    Read& read = found->second;
    read.changed = false;
    if (advance(id, read)) {
      finish(id);
    } else if (read.request.is_streamed) {
      announce_arrivals(read);
    }
  }
}

void Reads::ask(Ticket ticket) {
  const Read& read = reads_.at(ticket.read);
  const protocol::Read& request = read.request;
  lookups_.ask(
      {.key = request.keys[ticket.item], .wants_grant = !is_probe(request.mode), .is_use = true},
      request.deadline, [this, ticket](const Answer& answer) { on_answer(ticket, answer); },
      {.takes_quorum = read.items[ticket.item].takes_quorum, .takes_unsettled = !request.is_exact});
}

void Reads::on_answer(Ticket ticket, const Answer& answer) {
  Read* read = touch_read(ticket.read);
  if (read == nullptr) {
    return;
  }
  Item& item = read->items[ticket.item];
  item.asked = true;
  item.stage = Stage::kDone;
  if (answer.found == nullptr || is_probe(read->request.mode)) {
    item.status = presence(answer);
    item.why_missing = answer.why;
    if (answer.copy) {
      copies_.note_read(*answer.copy, false);
    }
  } else if (!answer.copy) {
    item.status = ReadStatus::kPoolFull;
  } else {
    on_found(*read, item, answer.copy);
    if (!answer.found->granted) {
      item.takes_quorum = false;  // If these holders turn it away, only a leader knows of others.
      auditor_.audit(*answer.copy);
    }
  }
}

void Reads::on_found(Read& read, Item& item, Hold copy) {
  item.stage = Stage::kFound;
  item.status = ReadStatus::kNoSource;
  if (read.has_window) {
    item.bookmark.emplace(copies_, copy->value.id);
  } else {
    item.copy = std::move(copy);
  }
}

void Reads::on_fetched(Ticket ticket, FetchResult result) {
  Read* read = touch_read(ticket.read);
  if (read == nullptr) {
    return;
  }
  Item& item = read->items[ticket.item];
  item.times += fetch_times(*item.copy, item.fetching_since, context_.now);
  read->last_fetched = ticket.item;
  pulling_streams_ -= --read->pulls == 0 && read->request.is_streamed ? 1 : 0;
  if (result == FetchResult::kNoSource) {
    retry_or_fail(ticket, *read, item);
    return;
  }
  item.stage = Stage::kDone;
  item.status = result == FetchResult::kWhole ? ReadStatus::kFetched : ReadStatus::kPoolFull;
  if (result == FetchResult::kNoRoom) {
    // The worker will never take it, so it would stay in the window for good.
    read->charged_bytes -= std::exchange(item.charged_bytes, 0);
  }
}

// The value may have ended or moved since the lookup, so the way on is another lookup.
void Reads::retry_or_fail(Ticket ticket, Read& read, Item& item) {
  const WriteId value = std::exchange(item.copy, {})->value.id;
  read.charged_bytes -= std::exchange(item.charged_bytes, 0);
  item.stage = Stage::kAsking;
  if (std::exchange(item.failing, value) != value) {
    item.failing_since = context_.now;
    ask(ticket);
    return;
  }
  const bool is_a_prefix = is_prefix(read.request.mode);
  const bool is_in_budget = fetcher_.allows_retry();
  const Duration timeout = is_a_prefix ? kPrefixGivesUpAfter : kGetGivesUpAfter;
  if (context_.now - item.failing_since >= timeout || (is_a_prefix && !is_in_budget)) {
    item.stage = Stage::kDone;
    return;
  }
  const Duration pause = is_in_budget ? kRetryPause : kRetryPauseOverBudget;
  item.retry = context_.alarms.set(context_.now + pause, [this, ticket] { ask(ticket); });
}

Reads::Read* Reads::touch_read(uint64_t id) {
  const auto found = reads_.find(id);
  if (found == reads_.end()) {
    return nullptr;
  }
  if (!std::exchange(found->second.changed, true)) {
    changed_.push_back(id);
  }
  return &found->second;
}

bool Reads::advance(uint64_t id, Read& read) {
  read.stall = {};
  for (Item& item : read.items) {
    if (item.is_taken && is_leased(item.status)) {
      let_go(read, item);
    }
  }
  bool is_done = true;
  const Item* head = nullptr;
  for (size_t index = 0; index < read.items.size(); ++index) {
    Item& item = read.items[index];
    if (item.bookmark && !enter_window({id, index}, read, item, head)) {
      hold_back(id, read);
      return false;
    }
    if (item.stage == Stage::kFound) {
      start_fetch({id, index}, read, item);
    }
    head = head == nullptr && item.charged_bytes > 0 ? &item : head;
    is_done = is_done && item.stage == Stage::kDone;
    if (ends_prefix(read, item)) {
      break;
    }
  }
  return is_done;
}

// A prefix needs the blocks that it waits for. Any other read has a use for those behind them.
void Reads::hold_back(uint64_t id, Read& read) {
  read.first_held_back = read.first_held_back.value_or(context_.now);
  if (read.pulls > 0 && !is_prefix(read.request.mode)) {
    read.stall = context_.alarms.set(context_.now + kWindowStallsAfter,
                                     [this, id] { touch_read(id)->has_window = false; });
  }
}

// A block is of no use without all those before it, so it is not fetched on a guess.
bool Reads::ends_prefix(const Read& read, const Item& item) {
  return is_prefix(read.request.mode) &&
         (item.stage == Stage::kAsking || (item.stage == Stage::kDone && !is_found(item.status)));
}

// The block that a stream needs next always enters, so no stream ever waits for another.
bool Reads::enter_window(Ticket ticket, Read& read, Item& item, const Item* head) {
  Hold copy = item.bookmark->open();
  if (!copy) {
    item.stage = Stage::kAsking;
    ask(ticket);
  } else if (read.has_window && head == nullptr) {
    // If this fails, its fetch waits for room.
    std::ignore = copies_.borrow_room(*copy, Borrower::kNextBlock);
  } else if (read.has_window && !may_read_ahead(read, *copy, *head)) {
    if (!is_stuck(read)) {
      return false;
    }
    read.has_window = false;
  }
  item.copy = std::move(copy);
  item.bookmark.reset();
  return true;
}

bool Reads::may_read_ahead(const Read& read, Copy& copy, const Item& head) {
  // If the head has to wait for an eviction after all, that one commit makes room for these too.
  const bool waits_anyway = !head.copy->extent;
  const uint64_t window = waits_anyway ? kMostAwaitedBytes : copies_.space().window_bytes();
  const uint64_t share = window / (pulling_streams_ + (read.pulls == 0 ? 1 : 0));
  if (read.charged_bytes + copy.value.size > std::min(share, read.request.budget_bytes)) {
    return false;
  }
  return copies_.borrow_room(copy, Borrower::kReadAhead) || waits_anyway;
}

// A copy that no leader has granted is not in the index. The worker can have it only with the
// answer, so it would keep the window from moving on.
bool Reads::is_stuck(const Read& read) const {
  return read.pulls == 0 && std::ranges::any_of(read.items, [&](const Item& item) {
           return is_leased(item.status) && !item.is_announced && !copies_.is_served(*item.copy);
         });
}

void Reads::start_fetch(Ticket ticket, Read& read, Item& item) {
  const uint32_t size = item.copy->value.size;
  item.stage = Stage::kDone;
  if (read.charged_bytes + size > read.request.budget_bytes) {
    item.status = ReadStatus::kOverBudget;
    return;
  }
  item.charged_bytes = size;
  read.charged_bytes += size;
  if (item.copy->whole) {
    item.status = ReadStatus::kLocal;
    return;
  }
  read.fetched_bytes += size;
  item.stage = Stage::kFetching;
  item.fetching_since = context_.now;
  item.status = ReadStatus::kNoSource;
  pulling_streams_ += ++read.pulls == 1 && read.request.is_streamed ? 1 : 0;
  const bool is_small = uint64_t{size} * read.items.size() <= kSmallReadBytes;
  fetcher_.fetch(Hold(item.copy),
                 is_small ? transfer::Urgency::kSmallRead : transfer::Urgency::kLargeRead,
                 [this, ticket](FetchResult result) { on_fetched(ticket, result); });
}

void Reads::let_go(Read& read, Item& item) {
  count_hit(item);
  item.status = ReadStatus::kTaken;
  read.charged_bytes -= std::exchange(item.charged_bytes, 0);
  copies_.give_back(std::move(item.copy));
}

void Reads::announce_arrivals(Read& read) {
  protocol::Arrived arrived{read.request.id};
  for (size_t index = 0; index < read.items.size(); ++index) {
    Item& item = read.items[index];
    if (ends_prefix(read, item)) {
      break;
    }
    if (is_leased(item.status) && !item.is_announced && copies_.is_served(*item.copy)) {
      item.is_announced = true;
      arrived.positions.push_back(index);
    }
  }
  if (!arrived.positions.empty()) {
    context_.host.reply(read.worker, arrived);
  }
}

void Reads::finish(uint64_t id) {
  const Read read = remove(reads_.find(id));
  protocol::ReadDone done{.id = read.request.id, .times = times_of(read), .answered = context_.now};
  done.results.reserve(read.items.size());
  for (const Item& item : read.items) {
    done.results.push_back(hand_over(read.worker, item));
    if (is_prefix(read.request.mode) && !is_found(done.results.back().status)) {
      break;
    }
  }
  done.results.resize(read.items.size(), {ReadStatus::kSkipped});
  context_.host.reply(read.worker, done);
}

Reads::Read Reads::remove(Entry entry) {
  Read read = std::move(reads_.extract(entry).mapped());
  if (read.request.is_streamed) {
    streams_.erase({read.worker, read.request.id});
    pulling_streams_ -= read.pulls > 0 ? 1 : 0;
    copies_.space().note_stream(read.fetched_bytes);
  }
  return read;
}

// By the block that the read has waited for longest.
protocol::ReadTimes Reads::times_of(const Read& read) const {
  protocol::ReadTimes times;
  if (const auto late = std::ranges::find(read.items, Stage::kFetching, &Item::stage);
      late != read.items.end()) {
    times = fetch_times(*late->copy, late->fetching_since, context_.now);
    times += late->times;
  } else if (!read.items.empty()) {
    times = read.items[read.last_fetched].times;
  }
  if (read.first_held_back) {
    // Each block has waited for those before it.
    for (const Item& item : read.items) {
      times.room = std::max(times.room, item.times.room);
    }
    const Duration flowing = context_.now - *read.first_held_back;
    times.transfer = std::max(flowing - times.room - times.connecting, Duration());
  }
  times.lookup = std::max(context_.now - read.began - total(times), Duration());
  return times;
}

protocol::ReadResult Reads::hand_over(WorkerId worker, const Item& item) {
  protocol::OwnerReport& counters = context_.counters;
  if (!is_leased(item.status)) {
    if (item.status == ReadStatus::kMissing || is_late(item.status)) {
      counters.misses.count(is_late(item.status) ? protocol::Miss::kLate : item.why_missing);
    }
    counters.unsettled_stops += item.status == ReadStatus::kUnsettled ? 1 : 0;
    return {item.status};
  }
  if (item.copy->integrity == Integrity::kDamaged) {
    return {ReadStatus::kNoSource};  // Found out while the read waited for its other keys.
  }
  count_hit(item);
  context_.shared_index.lend(worker, item.copy->slot);
  return {item.status, item.copy->slot, *item.copy->extent};
}

void Reads::count_hit(const Item& item) {
  protocol::OwnerReport& counters = context_.counters;
  ++(item.status == ReadStatus::kLocal ? counters.local_hits : counters.remote_hits);
  copies_.note_read(*item.copy, !item.asked);
}

}  // namespace poolkv::owner
