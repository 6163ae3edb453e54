#include "bench/space/model_fleet.h"

#include <algorithm>

#include "bench/workload/draw.h"
#include "protocol/timing.h"

namespace poolkv::bench {
namespace {

using owner::BlockState;

// As measured with the masters' logs on a busy disk.
constexpr Duration kShortestCommit = 2ms;
constexpr Duration kMeanCommitDelay = 2ms;
constexpr Duration kProbeTime = 200us;
constexpr Duration kCopyPerMib = 150us;  // A worker reads what it restored, and fills its slots.
// News of a read rides with other traffic to its master, and then from there.
constexpr Duration kTouchDelayPerMaster = 6ms;
constexpr uint64_t kGhostsPerValue = 2;

// What a request has leased so far.
struct Reading {
  size_t prefix = 0;
  size_t missing = 1;
  uint64_t bytes = 0;
  std::vector<SlotId> slots;
};

}  // namespace

// The blocks that one request writes. As a client does, it reserves them all before it sends any.
struct ModelFleet::Save {
  const Request& request;
  std::span<const Block> blocks;
  uint32_t writer = 0;
  std::vector<std::optional<SlotId>> slots;
  size_t unplaced = 0;
  size_t undecided = 0;
  std::vector<uint32_t> run_holders;
  uint64_t run_bytes = 0;
};

struct ModelFleet::Put {
  std::shared_ptr<Save> save;
  Block block;
  protocol::ChainPosition position;
  std::vector<uint32_t> holders;
  std::vector<std::pair<uint32_t, SlotId>> copies;  // The writer's comes first.
  size_t missing = 1;
  bool refused = false;
};

ModelFleet::ModelFleet(uint32_t replicas, uint32_t keys, uint64_t seed)
    : replicas_(replicas), random_(seed), records_(keys) {
  agenda_.after(protocol::kRenewalInterval, [this] { exchange_heartbeats(); });
}

void ModelFleet::add_owner(uint64_t pool_bytes) {
  const auto index = static_cast<uint32_t>(owners_.size());
  owners_.emplace_back(pool_bytes, agenda_, random_, figures_.space,
                       std::bind_front(&ModelFleet::evict, this, index));
  live_.push_back(Incarnation{index});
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
    const Duration reading_time = kCopyPerMib * reading->bytes / kMiB;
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
    if (is_saved) {
      touch(block.key, host);
    }
    if (!is_saved || is_broken) {
      continue;
    }
    reading->prefix += 1;
    reading->bytes += block.size;
    figures_.hit_bytes += block.size;
    if (const auto slot = reader.find(block.key)) {
      figures_.local_bytes += block.size;
      reader.lease(*slot);
      reading->slots.push_back(*slot);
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

void ModelFleet::touch(KeyNumber key, std::optional<uint32_t> reader) {
  const auto tell = [=, this](uint32_t index) {
    if (const auto slot = owners_[index].find(key)) {
      owners_[index].space().touch(*slot, agenda_.now());
    }
  };
  if (reader) {
    tell(*reader);
  }
  Record& record = records_[key];
  if (agenda_.now() - record.touched < protocol::kTouchInterval) {
    return;
  }
  record.touched = agenda_.now();
  for (const uint32_t holder : record.holders) {
    if (holder != reader) {
      agenda_.after((1 + (key + holder) % kMasters) * kTouchDelayPerMaster, [=] { tell(holder); });
    }
  }
}

void ModelFleet::save(const Request& request, size_t first, uint32_t writer) {
  const auto blocks = std::span(request.blocks).subspan(first);
  const auto save = std::make_shared<Save>(Save{request, blocks, writer});
  if (!blocks.empty()) {
    owners_[writer].enter_window(bytes_of(blocks), [=, this] { reserve(save); });
  }
}

void ModelFleet::reserve(const std::shared_ptr<Save>& save) {
  const size_t count = save->blocks.size();
  const auto send = [=, this] {
    for (size_t index = 0; index < count; ++index) {
      const auto put = std::make_shared<Put>(Put{
          save, save->blocks[index], {static_cast<uint16_t>(index), static_cast<uint16_t>(count)}});
      put->refused = !save->slots[index];
      if (save->slots[index]) {
        put->copies.emplace_back(save->writer, *save->slots[index]);
      }
      replicate(put);
    }
  };
  probe(save->writer, bytes_of(save->blocks));
  save->slots.resize(count);
  save->unplaced = save->undecided = count;
  for (size_t index = 0; index < count; ++index) {
    const auto placed = [=, this](std::optional<SlotId> slot) {
      save->slots[index] = slot;
      if (--save->unplaced == 0) {
        agenda_.after(kCopyPerMib * bytes_of(save->blocks) / kMiB, send);
      }
    };
    owners_[save->writer].allocate(save->blocks[index], BlockState::kPending, placed);
  }
}

void ModelFleet::probe(uint32_t writer, uint64_t bytes) {
  owner::Placer& placer = owners_[writer].placer();
  for (const Incarnation owner : placer.probes_for(bytes, live_, Incarnation{writer})) {
    agenda_.after(kProbeTime, [=, this, &placer] {
      placer.on_answer(owner, owners_[raw(owner)].space().room(agenda_.now()));
    });
  }
}

void ModelFleet::replicate(const std::shared_ptr<Put>& put) {
  const uint32_t writer = put->save->writer;
  const auto finish_one = [=, this] {
    if (--put->missing == 0) {
      owners_[writer].leave_window(put->block.size);
      agenda_.after(commit_time(put->block.key), [=, this] { commit(*put); });
    }
  };
  figures_.puts += 1;
  figures_.put_bytes += put->block.size;
  if (!put->refused) {
    choose_holders(*put);
  }
  for (const uint32_t holder : put->holders) {
    if (holder == writer) {
      continue;
    }
    put->missing += 1;
    figures_.sent_bytes += put->block.size;
    owners_[writer].placer().note_sent(Incarnation{holder}, put->block.size);
    const auto placed = [=, this](std::optional<SlotId> slot) {
      put->refused |= !slot;
      if (slot) {
        put->copies.emplace_back(holder, *slot);
      }
      agenda_.after(owners_[holder].receive(put->block.size), finish_one);
    };
    owners_[holder].allocate(put->block, BlockState::kPending, placed);
  }
  finish_one();
}

void ModelFleet::choose_holders(Put& put) {
  Save& save = *put.save;
  ModelOwner& writer = owners_[save.writer];
  if (save.run_bytes >= writer.placer().run_bytes()) {
    save.run_holders.clear();
    save.run_bytes = 0;
  }
  save.run_bytes += put.block.size;
  if (owners_.size() == replicas_ ||
      writer.placer().should_hold_locally(writer.space().own_bytes(),
                                          writer.space().room(agenda_.now()))) {
    put.holders.push_back(save.writer);
  }
  const auto is_allowed = [&](Incarnation owner) {
    return raw(owner) != save.writer && std::ranges::count(save.run_holders, raw(owner)) == 0;
  };
  for (size_t index = 0; put.holders.size() < replicas_; ++index) {
    if (index == save.run_holders.size()) {
      save.run_holders.push_back(raw(*writer.placer().choose(live_, is_allowed)));
    }
    put.holders.push_back(save.run_holders[index]);
  }
}

// All that reaches a master before its next round is committed together.
Duration ModelFleet::commit_time(KeyNumber key) {
  Time& round = next_rounds_[key % kMasters];
  if (round < agenda_.now()) {
    round = agenda_.now() + duration_cast<Duration>(kMeanCommitDelay * exponential(random_));
  }
  return round - agenda_.now() + kShortestCommit;
}

void ModelFleet::commit(const Put& put) {
  const Request& request = put.save->request;
  Record& record = records_[put.block.key];
  const bool is_there = request.op == Op::kRestore && !record.holders.empty();
  const bool applies = !put.refused && !is_there;
  const bool is_remembered =
      record.holders.empty() && evictions_ - record.evicted_as <= kGhostsPerValue * values_;
  if (applies) {
    end(put.block.key);
    values_ += 1;
    record.holders = put.holders;
  } else if (is_there) {
    touch(put.block.key, std::nullopt);
  }
  for (const auto& [index, slot] : put.copies) {
    if (applies) {
      owners_[index].publish(slot, BlockState::kCached);
      record.granted.push_back(index);
    }
    if (applies && std::ranges::count(put.holders, index) > 0) {
      const owner::Origin origin{put.position,
                                 is_remembered ? record.last_use : protocol::LastUse{},
                                 index == put.save->writer, request.pin};
      owners_[index].space().save(slot, origin, agenda_.now());
    }
    owners_[index].release(slot);
  }
  figures_.refused_puts += put.refused ? 1 : 0;
  if (--put.save->undecided == 0 && request.op == Op::kPut) {
    figures_.put_requests.record(agenda_.now() - Time(request.due));
  }
}

void ModelFleet::evict(uint32_t asker, KeyNumber key, protocol::LastUse last_use, bool is_cold) {
  const bool is_spared =
      is_cold && agenda_.now() - records_[key].touched < protocol::kTouchUnderWay;
  agenda_.after(commit_time(key), [=, this, version = records_[key].version] {
    Record& record = records_[key];
    if (is_spared) {
      owners_[asker].spare(key);
    } else if (record.version == version && !record.holders.empty()) {
      end(key);
      record.last_use = last_use;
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

void ModelFleet::exchange_heartbeats() {
  const Time now = agenda_.now();
  uint64_t evictable = 0;
  double pools = 0;
  double saved = 0;
  double cached = 0;
  for (ModelOwner& each : owners_) {
    owner::Space& space = each.space();
    planner_.add(space.policy().take_counts());
    space.policy().follow(planner_.plan(now), now);
    evictable += space.bytes(BlockState::kSaved);
    pools += static_cast<double>(each.pool_bytes());
    saved +=
        static_cast<double>(space.bytes(BlockState::kSaved) + space.bytes(BlockState::kPinned));
    cached += static_cast<double>(space.bytes(BlockState::kCached));
  }
  if (planner_.is_due(now)) {
    planner_.replan(evictable, now);
  }
  figures_.samples += 1;
  figures_.saved_shares += saved / pools;
  figures_.cached_shares += cached / pools;
  agenda_.after(protocol::kRenewalInterval, [this] { exchange_heartbeats(); });
}

}  // namespace poolkv::bench
