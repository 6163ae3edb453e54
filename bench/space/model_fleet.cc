#include "bench/space/model_fleet.h"

#include <algorithm>

#include "protocol/timing.h"

namespace poolkv::bench {
namespace {

using owner::BlockState;

constexpr Duration kCommitTime = 1ms;
constexpr Duration kReadPerMib = 150us;  // A worker holds what it restored while it reads it.
constexpr uint64_t kGhostsPerValue = 4;

// What a request has leased so far.
struct Reading {
  size_t prefix = 0;
  size_t missing = 1;
  uint64_t bytes = 0;
  std::vector<SlotId> slots;
};

}  // namespace

struct ModelFleet::Put {
  Block block;
  protocol::ChainPosition position;
  bool pin = false;
  bool if_absent = false;
  uint32_t writer = 0;
  std::vector<uint32_t> holders;
  std::vector<std::pair<uint32_t, SlotId>> copies;  // The writer's comes first.
  size_t missing = 0;
  bool refused = false;
};

ModelFleet::ModelFleet(uint32_t replicas, uint32_t keys, uint64_t seed)
    : replicas_(replicas), random_(seed), records_(keys) {
  agenda_.after(protocol::kRenewalInterval, [this] { exchange_reports(); });
}

void ModelFleet::add_owner(uint64_t pool_bytes) {
  owners_.emplace_back(pool_bytes, agenda_, figures_.space,
                       [this](KeyNumber key, uint8_t uses) { evict(key, uses); });
  reported_.push_back({owners_.back().space().load(agenda_.now()), pool_bytes});
  known_.push_back(reported_.back());
}

void ModelFleet::start(const Request& request, uint32_t writer) {
  agenda_.run_until(Time(request.due));
  if (request.op == Op::kPut) {
    save(request, 0, writer);
  } else if (request.op == Op::kDelete) {
    std::ranges::for_each(request.blocks, [&](Block block) { end(block.key); });
  } else {
    read(request, writer);
  }
}

void ModelFleet::read(const Request& request, uint32_t writer) {
  const uint32_t host = request.host;
  ModelOwner& reader = owners_[host];
  const auto reading = std::make_shared<Reading>();
  const auto finish_one = [=, this, &request, &reader] {
    if (--reading->missing > 0) {
      return;
    }
    figures_.restores.record(agenda_.now() - Time(request.due));
    const Duration reading_time = kReadPerMib * reading->bytes / kMiB;
    agenda_.after(std::max(reading_time, request.hold), [=, &reader] {
      std::ranges::for_each(reading->slots, [&](SlotId slot) { reader.release(slot); });
    });
    if (request.op == Op::kRestore) {
      agenda_.after(reading_time, [=, this, &request] { save(request, reading->prefix, writer); });
    }
  };
  bool is_broken = false;
  for (const Block& block : request.blocks) {
    figures_.asked_bytes += block.size;
    const bool is_saved = !records_[block.key].holders.empty();
    is_broken |= !is_saved && request.op == Op::kRestore;
    if (!is_saved || is_broken) {
      continue;
    }
    reading->prefix += 1;
    reading->bytes += block.size;
    figures_.hit_bytes += block.size;
    touch(block.key);
    if (const auto slot = reader.find(block.key)) {
      figures_.local_bytes += block.size;
      reader.lease(*slot);
      reading->slots.push_back(*slot);
      if (std::ranges::count(records_[block.key].holders, request.host) == 0) {
        reader.space().touch(*slot, agenda_.now());
      }
      continue;
    }
    reading->missing += 1;
    const uint64_t version = records_[block.key].version;
    reader.allocate(block, BlockState::kCached, [=, this, &reader](std::optional<SlotId> slot) {
      agenda_.after(reader.receive(block.size), [=, this, &reader] {
        if (slot) {
          reading->slots.push_back(*slot);
        }
        if (slot && records_[block.key].version == version && !reader.find(block.key)) {
          reader.publish(*slot, BlockState::kCached);
          records_[block.key].granted.push_back(host);
        }
        finish_one();
      });
    });
  }
  finish_one();
}

void ModelFleet::touch(KeyNumber key) {
  Record& record = records_[key];
  if (agenda_.now() - record.touched >= protocol::kTouchInterval) {
    record.touched = agenda_.now();
    for (const uint32_t holder : record.holders) {
      owners_[holder].space().touch(*owners_[holder].find(key), agenda_.now());
    }
  }
}

void ModelFleet::save(const Request& request, size_t first, uint32_t writer) {
  for (size_t index = first; index < request.blocks.size(); ++index) {
    const Block block = request.blocks[index];
    const auto put = std::make_shared<Put>(
        Put{.block = block, .pin = request.pin, .if_absent = request.op == Op::kRestore});
    if (put->if_absent) {
      put->position = {static_cast<uint16_t>(index - first),
                       static_cast<uint16_t>(request.blocks.size() - first)};
      if (!records_[block.key].holders.empty()) {
        touch(block.key);
        continue;
      }
    }
    figures_.puts += 1;
    figures_.put_bytes += block.size;
    owners_[writer].allocate(block, BlockState::kPending, [=, this](std::optional<SlotId> slot) {
      if (!slot) {
        figures_.refused_puts += 1;
        return;
      }
      put->writer = writer;
      put->copies.emplace_back(writer, *slot);
      agenda_.after(kReadPerMib * block.size / kMiB, [=, this] { replicate(put); });
    });
  }
}

void ModelFleet::replicate(const std::shared_ptr<Put>& put) {
  const auto finish_one = [=, this] {
    if (--put->missing == 0) {
      agenda_.after(kCommitTime, [=, this] { commit(*put); });
    }
  };
  put->missing = 1;
  ModelOwner& writer = owners_[put->writer];
  const Time now = agenda_.now();
  writer.writing().add(put->block.size, now);
  const owner::Candidate self{writer.space().load(now), known_[put->writer].pool_bytes};
  if (owners_.size() == replicas_ ||
      owner::should_hold_locally(self, writer.writing().at(now), known_)) {
    put->holders.push_back(put->writer);
  }
  const auto is_allowed = [&](size_t index) {
    return index != put->writer && std::ranges::count(put->holders, index) == 0;
  };
  while (put->holders.size() < replicas_) {
    const auto holder = static_cast<uint32_t>(*owner::choose_holder(known_, is_allowed, random_));
    put->holders.push_back(holder);
    put->missing += 1;
    figures_.sent_bytes += put->block.size;
    owners_[holder].allocate(put->block, BlockState::kPending,
                             [=, this](std::optional<SlotId> slot) {
                               put->refused |= !slot;
                               if (slot) {
                                 put->copies.emplace_back(holder, *slot);
                               }
                               agenda_.after(owners_[holder].receive(put->block.size), finish_one);
                             });
  }
  finish_one();
}

void ModelFleet::commit(const Put& put) {
  Record& record = records_[put.block.key];
  figures_.refused_puts += put.refused ? 1 : 0;
  const bool applies = !put.refused && (record.holders.empty() || !put.if_absent);
  if (applies) {
    end(put.block.key);
    values_ += 1;
    record.holders = put.holders;
    if (evictions_ - record.evicted_as > kGhostsPerValue * values_) {
      record.past_uses = 0;
    }
  }
  for (const auto& [index, slot] : put.copies) {
    if (applies) {
      const BlockState kept = put.pin ? BlockState::kPinned : BlockState::kSaved;
      const bool holds = std::ranges::count(put.holders, index) > 0;
      owners_[index].space().describe(slot, put.position, record.past_uses);
      owners_[index].publish(slot, holds ? kept : BlockState::kCached);
      record.granted.push_back(index);
    }
    owners_[index].release(slot);
  }
}

void ModelFleet::evict(KeyNumber key, uint8_t uses) {
  agenda_.after(kCommitTime, [=, this, version = records_[key].version] {
    Record& record = records_[key];
    if (record.version == version) {
      end(key);
      record.past_uses = uses;
      record.evicted_as = ++evictions_;
    }
  });
}

void ModelFleet::end(KeyNumber key) {
  Record& record = records_[key];
  if (!record.holders.empty()) {
    values_ -= 1;
    record.holders.clear();
    record.version += 1;
    for (const uint32_t index : std::exchange(record.granted, {})) {
      owners_[index].revoke(key);
    }
  }
}

void ModelFleet::exchange_reports() {
  known_ = reported_;
  const protocol::ReuseWeights weights = owner::agreed_weights(known_);
  double pools = 0;
  double saved = 0;
  double cached = 0;
  for (size_t index = 0; index < owners_.size(); ++index) {
    owner::Space& space = owners_[index].space();
    space.go_by(weights);
    reported_[index].load = space.load(agenda_.now());
    pools += static_cast<double>(reported_[index].pool_bytes);
    saved +=
        static_cast<double>(space.bytes(BlockState::kSaved) + space.bytes(BlockState::kPinned));
    cached += static_cast<double>(space.bytes(BlockState::kCached));
  }
  figures_.samples += 1;
  figures_.saved_shares += saved / pools;
  figures_.cached_shares += cached / pools;
  agenda_.after(protocol::kRenewalInterval, [this] { exchange_reports(); });
}

}  // namespace poolkv::bench
