#include "owner/core/write/reservations.h"

namespace poolkv::owner {

using protocol::WriteOutcome;

namespace {

// A worker that keeps a slot for longer no longer holds the other writers back.
constexpr Duration kTimeToFill = 20ms;

}  // namespace

void Reservations::reserve(WorkerId worker, const protocol::Reserve& message) {
  workers_.try_emplace(worker);
  const uint32_t largest = message.sizes.empty() ? 0 : std::ranges::max(message.sizes);
  const auto request = std::make_shared<Request>(Request{worker, message, {message.id}});
  window_.enter(deadline_of(worker, message), largest, [this, request](bool in_time) {
    if (workers_.contains(request->worker)) {
      in_time ? sift(request) : refuse(*request);
    }
  });
}

void Reservations::refuse(Request& request) {
  const size_t count = request.message.sizes.size();
  context_.counters.puts += count;
  context_.counters.refused_puts += count;
  request.reply.reservations.assign(
      count, {window_.is_shut() ? WriteOutcome::kNoQuorum : WriteOutcome::kOverloaded});
  context_.host.reply(request.worker, request.reply);
}

void Reservations::sift(const std::shared_ptr<Request>& request) {
  const protocol::Reserve& message = request->message;
  for (const uint32_t size : message.sizes) {
    request->shares.push_back(window_.take(size));
  }
  request->sifting_is_slow = context_.alarms.set(context_.now + ExistingValues::kUsualSearch,
                                                 [&shares = request->shares] { shares.clear(); });
  const Deadline deadline{std::min(message.unless_saved->search_until, message.deadline),
                          request->worker, message.id};
  existing_.sift(message.unless_saved->keys, deadline, [this, request](std::vector<bool> is_there) {
    request->shares.clear();
    request->sifting_is_slow = {};
    is_there.resize(request->message.sizes.size());
    if (workers_.contains(request->worker)) {
      find_room(request, is_there);
    }
  });
}

void Reservations::find_room(const std::shared_ptr<Request>& request,
                             const std::vector<bool>& is_there) {
  Worker& account = workers_.at(request->worker);
  const std::vector<uint32_t>& sizes = request->message.sizes;
  request->reply.reservations.resize(sizes.size());
  request->open = sizes.size() + 1;
  uint64_t bytes = 0;
  for (size_t index = 0; index < sizes.size(); ++index) {
    Hold copy;
    protocol::Reservation& reservation = request->reply.reservations[index];
    reservation.outcome =
        is_there[index] ? WriteOutcome::kAlreadyThere : admit(account, sizes[index], copy);
    if (!copy) {
      close_one(*request);
      continue;
    }
    bytes += charge_for(sizes[index]);
    copy->filler = request->worker;
    copy->was_sifted = !request->message.unless_saved->keys.empty();
    reservation.slot = copy->slot;
    allocations_.enter(copy, request->message.deadline,
                       [this, request, index, copy = &*copy](bool has_room) {
                         on_room(*request, index, has_room ? copy : nullptr);
                       });
  }
  probe_holders(bytes);
  close_one(*request);
}

// The answers come while the worker fills its slots.
void Reservations::probe_holders(uint64_t bytes) {
  for (const Incarnation owner : placer_.probes_for(bytes, fleet_.live_owners(), context_.self)) {
    fleet_.post(owner, protocol::Probe{context_.self});
  }
}

Hold Reservations::take(WorkerId id, SlotId slot) {
  const auto worker = workers_.find(id);
  if (worker == workers_.end()) {
    return {};
  }
  const auto entry = worker->second.slots.extract(slot);
  if (!entry) {
    return {};
  }
  worker->second.bytes -= budget_charge(entry.mapped().copy->value.size);
  return entry.mapped().copy;
}

void Reservations::on_worker_gone(WorkerId id) {
  workers_.erase(id);
}

uint64_t Reservations::budget_charge(uint32_t size) const {
  return pool::budget_charge(size, context_.identity.pool_bytes);
}

WriteOutcome Reservations::admit(Worker& worker, uint32_t size, Hold& copy) {
  const uint64_t budget = protocol::worker_budget(context_.identity.pool_bytes);
  if (size > context_.settings.max_value_bytes || size > budget) {
    return WriteOutcome::kTooLarge;
  }
  if (worker.bytes + budget_charge(size) > budget) {
    return WriteOutcome::kOverBudget;
  }
  copy = copies_.add_reservation(size);
  if (!copy) {
    return WriteOutcome::kPoolFull;
  }
  worker.bytes += budget_charge(size);
  worker.slots[copy->slot] = {copy, window_.take_while_waiting(size)};
  return WriteOutcome::kApplied;
}

void Reservations::on_room(Request& request, size_t index, const Copy* copy) {
  protocol::Reservation& reservation = request.reply.reservations[index];
  if (copy != nullptr) {
    reservation.extent = *copy->extent;
    start_filling(request.worker, copy->slot);
  } else {
    take(request.worker, reservation.slot);
    reservation = {WriteOutcome::kPoolFull};
    ++context_.counters.puts;
    ++context_.counters.refused_puts;
  }
  close_one(request);
}

void Reservations::start_filling(WorkerId id, SlotId slot_id) {
  const auto worker = workers_.find(id);
  if (worker != workers_.end() && worker->second.slots.contains(slot_id)) {
    Slot& slot = worker->second.slots.at(slot_id);
    slot.share = window_.take(slot.copy->value.size);
    slot.filled = context_.alarms.set(context_.now + kTimeToFill, [&slot] { slot.share = {}; });
  }
}

void Reservations::close_one(Request& request) {
  if (--request.open == 0 && workers_.contains(request.worker)) {
    context_.host.reply(request.worker, request.reply);
  }
}

}  // namespace poolkv::owner
