#include "owner/core/read/repair_turns.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

// What two targets fetch at once. A link of 20 Mbit/s carries it within a transfer's lease.
constexpr uint64_t kMostRepairBytes = 16 * kMiB;
// A reader gives up a source that only trickles. Tiny values have come before that could show.
constexpr size_t kMostRepairReaders = 8;
constexpr uint64_t kBytesForAnyReaders = kMiB;
// Its order is about to go to another owner.
constexpr Duration kLongestWaitForTurn = 2s;

}  // namespace

void RepairTurns::on_asked(transfer::ServeId id, Incarnation reader, const Hold& copy) {
  if (const auto turn = turns_.find(copy->slot);
      turn != turns_.end() && turn->second.reader == reader) {
    serve(id, *copy);
    return;
  }
  Waiter*& waiter = in_line_[{copy->slot, reader}];
  if (waiter == nullptr) {
    line_.push_back({reader, copy, context_.now + kLongestWaitForTurn});
    waiter = &line_.back();
  }
  waiter->pieces.push_back(id);
  poll();
}

void RepairTurns::on_served(transfer::ServeId id) {
  const auto served = serving_.extract(id);
  if (!served || --turns_.at(served.mapped()).pieces > 0) {
    return;
  }
  const auto turn = turns_.extract(served.mapped());
  bytes_ -= turn.mapped().bytes;
  if (--turns_by_reader_[turn.mapped().reader] == 0) {
    turns_by_reader_.erase(turn.mapped().reader);
  }
  poll();
}

void RepairTurns::poll() {
  for (; !line_.empty(); line_.pop_front()) {
    const Waiter& first = line_.front();
    if (turns_.contains(first.copy->slot)) {
      duplicates_.push_back(first);
    } else if (first.copy->ended || context_.now >= first.deadline) {
      decline(first);
    } else if (has_room_for(first.reader) || !enforced(Safeguard::kRepairInTurns)) {
      begin(first);
    } else {
      break;
    }
    in_line_.erase({first.copy->slot, first.reader});
  }
  for (; !duplicates_.empty() && context_.now >= duplicates_.front().deadline;
       duplicates_.pop_front()) {
    decline(duplicates_.front());
  }
}

bool RepairTurns::has_room_for(Incarnation reader) const {
  const bool is_new = !turns_by_reader_.contains(reader);
  if (is_new && turns_by_reader_.size() == 1) {
    return true;  // One reader alone may be slow or stopped, and must not hold up the others.
  }
  const bool is_one_too_many = is_new && turns_by_reader_.size() >= kMostRepairReaders;
  return bytes_ < (is_one_too_many ? kBytesForAnyReaders : kMostRepairBytes);
}

void RepairTurns::begin(const Waiter& waiter) {
  const uint32_t bytes = waiter.copy->value.size;
  turns_[waiter.copy->slot] = {waiter.reader, Sending(waiter.copy, context_.table), bytes};
  ++turns_by_reader_[waiter.reader];
  bytes_ += bytes;
  for (const transfer::ServeId id : waiter.pieces) {
    serve(id, *waiter.copy);
  }
}

void RepairTurns::serve(transfer::ServeId id, const Copy& copy) {
  ++turns_.at(copy.slot).pieces;
  serving_[id] = copy.slot;
  context_.transport.serve(id, *copy.extent);
}

void RepairTurns::decline(const Waiter& waiter) {
  for (const transfer::ServeId id : waiter.pieces) {
    context_.transport.decline(id);
  }
}

}  // namespace poolkv::owner
