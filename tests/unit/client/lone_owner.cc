#include "unit/client/lone_owner.h"

#include <algorithm>

#include "base/checksum.h"

namespace poolkv::test {

using namespace protocol;

namespace {

constexpr GroupId kOnlyShard{1};
constexpr Epoch kEpoch{1};

}  // namespace

LoneOwner::LoneOwner(const std::string& socket_path, Options options)
    : options_(options),
      settings_{
          .shards = 1, .max_value_bytes = options.slot_bytes, .secret = {entropy(), entropy()}},
      pool_(*pool::Pool::create(options.pool_bytes)),
      cells_(options.pool_bytes / options.slot_bytes),
      gateway_(*owner::Gateway::open({.socket_path = socket_path})) {
  pool_->set_serving_lease(kOnlyShard, kEpoch, Time::max());
  gateway_->admit(loop_, *pool_, settings_, *this);
  thread_ = std::jthread([this] { loop_.run(); });
}

LoneOwner::~LoneOwner() {
  loop_.stop();
}

void LoneOwner::stall() {
  const std::lock_guard lock(mutex_);
  stalled_ = true;
}

void LoneOwner::resume() {
  const std::lock_guard lock(mutex_);
  stalled_ = false;
  for (const auto& held : std::exchange(held_back_, {})) {
    std::visit([&](const auto& any) { handle(held.first, any); }, held.second);
  }
}

void LoneOwner::lose_serving_lease() {
  const std::lock_guard lock(mutex_);
  pool_->set_serving_lease(kOnlyShard, kEpoch, Clock::now());
}

bool LoneOwner::store(Key key, ByteSpan value) {
  const std::lock_guard lock(mutex_);
  const std::optional<SlotId> slot = free_slot();
  if (slot) {
    cells_[raw(*slot)].size = value.size();
    std::ranges::copy(value, pool_->bytes(extent_of(*slot)).begin());
    set_value(digest_of(key, settings_.secret), *slot);
  }
  return slot.has_value();
}

bool LoneOwner::arrive(Key key, ByteSpan value) {
  const bool is_stored = store(key, value);
  const std::lock_guard lock(mutex_);
  for (const auto& [worker, request] : held_back_) {
    if (const auto* read = std::get_if<Read>(&request); read != nullptr && read->wants_arrivals) {
      const auto found = std::ranges::find(read->keys, digest_of(key, settings_.secret));
      gateway_->reply(worker,
                      Arrived{read->id, {static_cast<uint16_t>(found - read->keys.begin())}});
    }
  }
  return is_stored;
}

void LoneOwner::damage(Key key, uint64_t bits) {
  const std::lock_guard lock(mutex_);
  const SlotId slot = values_.at(digest_of(key, settings_.secret));
  for (size_t at = 0; bits != 0; bits >>= 8) {
    pool_->bytes(extent_of(slot))[at++] ^= static_cast<std::byte>(bits);
  }
  cells_[raw(slot)].status = ReadStatus::kLocal;
}

size_t LoneOwner::requests() const {
  const std::lock_guard lock(mutex_);
  return requests_;
}

size_t LoneOwner::reservations_made() const {
  const std::lock_guard lock(mutex_);
  return reservations_made_;
}

size_t LoneOwner::stale_abandons() const {
  const std::lock_guard lock(mutex_);
  return stale_abandons_;
}

size_t LoneOwner::reserved() const {
  const std::lock_guard lock(mutex_);
  return cells_.size() - std::ranges::count(cells_, WorkerId{}, &Cell::reserved_by);
}

size_t LoneOwner::leased() const {
  size_t count = 0;
  for (uint32_t slot = 0; slot < cells_.size(); ++slot) {
    count += pool_->is_leased(SlotId{slot}) ? 1 : 0;
  }
  return count;
}

void LoneOwner::on_request(WorkerId worker, const WorkerRequest& request) {
  const std::lock_guard lock(mutex_);
  requests_ += std::holds_alternative<Cancel>(request) ? 0 : 1;
  if (stalled_) {
    held_back_.emplace_back(worker, request);
  } else {
    std::visit([&](const auto& any) { handle(worker, any); }, request);
  }
}

std::vector<SlotId> LoneOwner::slots_reserved_by(WorkerId worker) {
  const std::lock_guard lock(mutex_);
  std::vector<SlotId> slots;
  for (uint32_t slot = 0; slot < cells_.size(); ++slot) {
    if (cells_[slot].reserved_by == worker) {
      slots.push_back(SlotId{slot});
    }
  }
  return slots;
}

void LoneOwner::on_worker_gone(WorkerId worker) {
  const std::lock_guard lock(mutex_);
  std::erase_if(held_back_, [&](const auto& held) { return held.first == worker; });
  for (uint32_t slot = 0; slot < cells_.size(); ++slot) {
    take_back(worker, SlotId{slot});
  }
}

void LoneOwner::handle(WorkerId worker, const Read& read) {
  ReadDone done{read.id};
  uint64_t bytes = 0;
  for (const Digest& key : read.keys) {
    const bool prefix_ended = read.mode == ReadMode::kPrefix && !done.results.empty() &&
                              !is_leased(done.results.back().status);
    const auto value = values_.find(key);
    ReadResult& result = done.results.emplace_back();
    if (prefix_ended) {
      result.status = ReadStatus::kSkipped;
    } else if (value == values_.end()) {
      result.status = ReadStatus::kMissing;
    } else if (read.mode == ReadMode::kProbe) {
      result.status = ReadStatus::kPresent;
    } else if ((bytes += extent_of(value->second).size) > read.budget_bytes) {
      result.status = ReadStatus::kOverBudget;
    } else {
      result = {cells_[raw(value->second)].status, value->second, extent_of(value->second),
                cells_[raw(value->second)].checksum.castagnoli};
      pool_->lend(worker, result.slot, cells_[raw(result.slot)].checksum);
    }
  }
  gateway_->reply(worker, done);
}

void LoneOwner::handle(WorkerId worker, const Reserve& reserve) {
  uint64_t held = 0;
  for (const Cell& cell : cells_) {
    held += cell.reserved_by == worker ? cell.size : 0;
  }
  Reserved reserved{reserve.id};
  for (const uint32_t size : reserve.sizes) {
    const std::optional<SlotId> slot = free_slot();
    const std::vector<Digest>& keys = reserve.unless_saved->keys;
    if (!keys.empty() && values_.contains(keys.at(reserved.reservations.size()))) {
      reserved.reservations.push_back({WriteOutcome::kAlreadyThere});
    } else if (held + size > worker_budget(options_.pool_bytes)) {
      reserved.reservations.push_back({WriteOutcome::kOverBudget});
    } else if (!slot || size > options_.slot_bytes) {
      reserved.reservations.push_back({WriteOutcome::kPoolFull});
    } else {
      cells_[raw(*slot)] = {size, worker};
      held += size;
      ++reservations_made_;
      reserved.reservations.push_back({WriteOutcome::kApplied, *slot, extent_of(*slot)});
    }
  }
  gateway_->reply(worker, reserved);
}

void LoneOwner::handle(WorkerId worker, const Commit& commit) {
  WriteDone done{commit.id};
  for (const FilledSlot& filled : commit.slots) {
    if (!take_back(worker, filled.slot) ||
        !Checksum::of(pool_->bytes(extent_of(filled.slot))).matches(filled.checksum)) {
      done.outcomes.push_back(WriteOutcome::kNoRoomElsewhere);
    } else if (commit.if_absent && values_.contains(filled.key)) {
      done.outcomes.push_back(WriteOutcome::kAlreadyThere);
    } else {
      set_value(filled.key, filled.slot);
      done.outcomes.push_back(WriteOutcome::kApplied);
    }
  }
  gateway_->reply(worker, done);
}

void LoneOwner::handle(WorkerId worker, const Abandon& abandon) {
  for (const SlotId slot : abandon.slots) {
    stale_abandons_ += take_back(worker, slot) ? 0 : 1;
  }
}

void LoneOwner::handle(WorkerId worker, const Erase& erase) {
  for (const Digest& key : erase.keys) {
    end_value(key);
  }
  gateway_->reply(worker,
                  WriteDone{erase.id, std::vector(erase.keys.size(), WriteOutcome::kApplied)});
}

void LoneOwner::handle(WorkerId /*worker*/, const Damaged& damaged) {
  const auto is_it = [&](const auto& value) { return value.second == damaged.slot; };
  if (const auto value = std::ranges::find_if(values_, is_it);
      value != values_.end() && !Checksum::of(pool_->bytes(extent_of(damaged.slot)))
                                     .matches(cells_[raw(damaged.slot)].checksum)) {
    end_value(Digest(value->first));
  }
}

void LoneOwner::handle(WorkerId worker, const LocatePrefix& locate) {
  gateway_->reply(worker, PrefixLocated{.id = locate.id, .end = ReadStatus::kNoQuorum});
}

void LoneOwner::handle(WorkerId worker, const Locate& locate) {
  gateway_->reply(worker, Located{locate.id, ReadStatus::kNoQuorum});
}

std::optional<SlotId> LoneOwner::free_slot() const {
  for (uint32_t slot = 0; slot < cells_.size(); ++slot) {
    if (!cells_[slot].has_value && cells_[slot].reserved_by == WorkerId{} &&
        !(options_.honour_leases && pool_->is_leased(SlotId{slot}))) {
      return SlotId{slot};
    }
  }
  return std::nullopt;
}

Extent LoneOwner::extent_of(SlotId slot) const {
  return {uint64_t{raw(slot)} * options_.slot_bytes, cells_[raw(slot)].size};
}

bool LoneOwner::take_back(WorkerId worker, SlotId slot) {
  if (raw(slot) >= cells_.size() || cells_[raw(slot)].reserved_by != worker) {
    return false;
  }
  cells_[raw(slot)].reserved_by = {};
  return true;
}

void LoneOwner::set_value(const Digest& key, SlotId slot) {
  end_value(key);
  values_[key] = slot;
  cells_[raw(slot)].has_value = true;
  cells_[raw(slot)].checksum = Checksum::of(pool_->bytes(extent_of(slot)));
  pool_->publish({key, slot, extent_of(slot), kEpoch, cells_[raw(slot)].checksum});
}

void LoneOwner::end_value(const Digest& key) {
  if (const auto value = values_.extract(key)) {
    pool_->unpublish(key);
    cells_[raw(value.mapped())].has_value = false;
  }
}

}  // namespace poolkv::test
