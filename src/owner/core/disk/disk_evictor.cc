#include "owner/core/disk/disk_evictor.h"

#include "base/sabotage.h"
#include "owner/core/disk/tuning.h"
#include "protocol/timing.h"

namespace poolkv::owner {

bool DiskEvictor::make_room(uint64_t pages, bool is_for_pin) {
  if (make_room_from_cleared(pages) || disk_.awaits_victim()) {
    return true;
  }
  const uint64_t free_before = disk_.free_pages();
  const bool is_scattered = pages > 0 && disk_.has_free_row() &&
                            free_before >= disk_.pages() / kDiskPerScatteredRoom + pages;
  if (is_scattered && clear_stretch(pages, is_for_pin)) {
    return true;
  }
  if (is_scattered && !is_stopping_ && tier_in_turn() != QuotaOrder::Tier::kOverQuota) {
    return false;
  }
  stretch_ = {};
  // A stop cannot wait for a commit for each row that it lacks.
  const bool lacks_rows =
      is_stopping_ && pages > 0 && !disk_.has_free_row() && disk_.by_row().size() >= disk_.pages();
  const uint64_t headroom = disk_.pages() / kDiskPerHeadroom + (lacks_rows ? free_before : 0);
  const uint64_t wanted = std::max(headroom, free_before + pages);
  for (size_t tries = 0;
       tries < kMostDiskVictimsAtOnce && disk_.free_pages() + pages_coming() < wanted; ++tries) {
    DiskCopy* victim = disk_.next_victim();
    if (victim == nullptr && is_for_pin && enforced(Safeguard::kYieldFoundRows)) {
      victim = disk_.next_found_victim();
    }
    if (victim == nullptr) {
      return disk_.free_pages() + pages_coming() > free_before;
    }
    evict(*victim);
  }
  return true;
}

// What it does not reach now counts as room on its way, so that nothing is evicted in its place.
bool DiskEvictor::make_room_from_cleared(uint64_t pages) {
  const uint64_t before = copies_.cleared_pages();
  const uint64_t wanted =
      pages > 0 ? std::min(before, pages + disk_.pages() / kDiskPerHeadroom) : 0;
  const size_t saved = disk_.count(DiskStage::kSaved);
  for (size_t rows = 0; rows < kMostDiskRowsSearched && before - copies_.cleared_pages() < wanted &&
                        saved - disk_.count(DiskStage::kSaved) < kMostDiskRowsPerStep;
       ++rows) {
    copies_.end_cleared_on_disk(1);
  }
  return copies_.cleared_pages() < before;
}

void DiskEvictor::on_spared(WriteId value) {
  if (DiskCopy* copy = disk_.find(value); copy != nullptr && copy->stage == DiskStage::kEvicting) {
    disk_.touch(value);
    disk_.set_stage(*copy, DiskStage::kSaved);
  }
}

void DiskEvictor::on_serving(GroupId shard) {
  for (const DiskRowId row : disk_.evicting()) {
    if (context_.shard_of(disk_.at(row).row.value.key) == shard) {
      ask_shard(disk_.at(row));
    }
  }
}

// LRU frees a page here and there, and would empty most of the disk before a long run came of it.
bool DiskEvictor::clear_stretch(uint32_t pages, bool is_for_pin) {
  if (stretch_.in_the_way.empty() && stretch_.to_move.empty() && pages_coming() == 0) {
    const QuotaOrder::Tier tier = tier_in_turn();
    const PageRun wanted{page_of_next_victim(), pages};
    std::optional<Stretch> found = find_stretch({wanted, tier}, /*may_move_pins=*/is_stopping_);
    // Any other value can stay in memory, where all that quotas protect has room.
    for (const QuotaOrder::Tier for_pin : {tier, QuotaOrder::Tier::kLast}) {
      if (!found && is_for_pin) {
        found = find_stretch({wanted, for_pin, enforced(Safeguard::kYieldFoundRows)},
                             enforced(Safeguard::kMovePinsOnDisk));
      }
    }
    if (!found) {
      return false;
    }
    stretch_ = *std::move(found);
  }
  for (size_t tries = 0; tries < kMostDiskVictimsAtOnce && !stretch_.in_the_way.empty(); ++tries) {
    DiskCopy* copy = disk_.find(stretch_.in_the_way.back());
    stretch_.in_the_way.pop_back();
    if (copy != nullptr && gives_way(*copy, stretch_)) {
      displace(*copy);
    }
  }
  disk_.add_next_at(stretch_.pages.first);
  return true;
}

QuotaOrder::Tier DiskEvictor::tier_in_turn() const {
  const DiskCopy* victim = disk_.next_victim();
  return victim != nullptr && enforced(Safeguard::kStretchByQuota) ? disk_.tier_of(*victim)
                                                                   : QuotaOrder::Tier::kLast;
}

DiskCopy* DiskEvictor::take_pin_to_move() {
  while (!stretch_.to_move.empty()) {
    DiskCopy* copy = disk_.find(stretch_.to_move.back());
    stretch_.to_move.pop_back();
    if (copy != nullptr && can_move(*copy, stretch_.pages.count)) {
      return copy;
    }
  }
  return nullptr;
}

bool DiskEvictor::on_no_room_for(const DiskCopy& pin) {
  const Stretch given_up = std::exchange(stretch_, {});
  if (!is_stopping_) {
    return false;
  }
  size_t& at_last_turn = helped_pins_[pin.row.value.id];
  if (std::exchange(at_last_turn, helped_pins_.size()) < helped_pins_.size()) {
    const PageRun next{given_up.pages.first + given_up.pages.count, pin.pages()};
    stretch_ = find_stretch({next, given_up.tier, given_up.takes_found}, /*may_move_pins=*/true)
                   .value_or(Stretch{});
  } else {
    pages_of_stuck_pin_ = pin.pages();
  }
  return true;
}

// Its neighbours were written at about its time.
uint32_t DiskEvictor::page_of_next_victim() const {
  const DiskCopy* victim = disk_.next_victim();
  return victim != nullptr && victim->pages() > 0 ? victim->row.runs.front().first : 0;
}

std::optional<DiskEvictor::Stretch> DiskEvictor::find_stretch(const Stretch& wanted,
                                                              bool may_move_pins) const {
  const uint32_t pages = wanted.pages.count;
  const auto from = [&](uint32_t page) {
    return Stretch{{page, pages}, wanted.tier, wanted.takes_found};
  };
  const auto& runs = disk_.by_first_page_of_run();
  const auto first_page_of = [&](auto run) {
    return run != runs.end() ? run->first : disk_.pages();
  };
  auto run = runs.lower_bound(wanted.pages.first);
  // The run before that may reach into the wanted pages.
  Stretch stretch = from(run != runs.begin() ? first_page_of(run) : wanted.pages.first);
  for (uint64_t left = pages + kMostDiskRowsPerStep; left > 0; --left) {
    if (stretch.pages.first + pages > disk_.pages()) {
      stretch = from(0);
      run = runs.begin();
    }
    if (run == runs.end() || run->first >= stretch.pages.first + pages) {
      // The largest moves first, or the others could take the room that was cleared for it.
      std::ranges::stable_sort(stretch.to_move, {},
                               [&](WriteId pin) { return disk_.find(pin)->pages(); });
      return stretch;
    }
    const DiskCopy& copy = disk_.at(run->second);
    ++run;
    if (gives_way(copy, stretch)) {
      stretch.in_the_way.push_back(copy.row.value.id);
    } else if (may_move_pins && can_move(copy, pages)) {
      stretch.to_move.push_back(copy.row.value.id);
    } else {
      stretch = from(first_page_of(run));
    }
  }
  return std::nullopt;
}

bool DiskEvictor::can_move(const DiskCopy& copy, uint64_t for_pages) const {
  if (found_moves_.can_move(copy)) {
    return copy.pages() < for_pages && !is_stopping_;
  }
  return copy.stage == DiskStage::kSaved && copy.pages() < for_pages &&
         (!copy.row.is_pinned || copy.pages() < pages_of_stuck_pin_) &&
         copies_.is_saved_in_memory(copy.row.value.id);
}

// A pin only moves, or a power cut could take it meanwhile.
bool DiskEvictor::gives_way(const DiskCopy& copy, const Stretch& to) const {
  if (copy.row.is_pinned) {
    return false;
  }
  if (is_stopping_ && copies_.is_saved_in_memory(copy.row.value.id)) {
    return can_move(copy, to.pages.count);
  }
  return (copy.stage == DiskStage::kSaved || (copy.is_found() && to.takes_found)) &&
         disk_.tier_of(copy) >= to.tier;
}

void DiskEvictor::displace(DiskCopy& copy) {
  if (const WriteId value = copy.row.value.id; is_stopping_ && copies_.is_saved_in_memory(value)) {
    disk_.end(copy);
    copies_.offer_to_disk(*copies_.peek(value), DiskCandidate::Occasion::kReused);
  } else {
    evict(copy);
  }
}

// An empty value counts too, since it may be a row that is lacking.
uint64_t DiskEvictor::pages_coming() const {
  return std::max<uint64_t>(disk_.pages_in(DiskStage::kEvicting), disk_.evicting().size()) +
         disk_.pages_in(DiskStage::kSuperseded) + disk_.pages_in(DiskStage::kEnded) +
         copies_.cleared_pages() + found_.pages_coming() + found_moves_.pages_coming();
}

void DiskEvictor::evict(DiskCopy& victim) {
  const bool is_in_memory = copies_.is_saved_in_memory(victim.row.value.id);
  if (victim.is_found()) {
    found_.evict(victim);
  } else if (is_in_memory && is_stopping_) {
    disk_.pass_over(victim);
  } else if (is_in_memory || !enforced(Safeguard::kEvictDiskByCommit)) {
    disk_.end(victim);
  } else {
    disk_.set_stage(victim, DiskStage::kEvicting);
    pages_of_stuck_pin_ = UINT32_MAX;
    ++context_.counters.evictions;
    ++context_.counters.disk->evictions;
    ask_shard(victim);
  }
}

void DiskEvictor::ask_shard(const DiskCopy& victim) {
  const protocol::Value& value = victim.row.value;
  const bool is_cold = protocol::is_cold(context_.now - disk_.last_used(victim));
  if (const GroupId shard = context_.shard_of(value.key); links_.can_ask(shard)) {
    links_.send_lazily(
        shard, protocol::Evict{value.key, value.id, victim.last_use, context_.self, is_cold});
  }
}

}  // namespace poolkv::owner
