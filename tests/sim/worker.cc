#include "sim/worker.h"

#include "base/checksum.h"

namespace poolkv::sim {

using protocol::ReadMode;
using protocol::ReadStatus;
using protocol::WorkerReply;
using protocol::WriteOutcome;

void Worker::start_traffic(Duration mean_pause) {
  mean_pause_ = mean_pause;
  take_turn();
}

void Worker::die() {
  if (pool_ && owner_.run() == owner_run_) {
    owner_.on_worker_died(id_);
  }
  ++life_;
  id_ = WorkerId{};
  pool_.reset();
  on_reply_ = nullptr;
  views_ = 0;
}

void Worker::take_turn() {
  look_after_owner();
  if (mean_pause_ && pool_) {
    if (!on_reply_) {
      make_random_call();
    } else if (const Digest& key = keys_.hot[world_.random.below(keys_.hot.size())];
               const auto entry = pool_->hit(id_, key, owner_.clock())) {
      // Another thread of the same worker, which does not wait for the first.
      hold_view(key, cluster_.oracle.seen(key), entry->slot, entry->extent);
    }
  }
  const Duration pause = world_.now() < rush_ends_ ? 300us : mean_pause_.value_or(50ms);
  world_.after(world_.between(0ms, 2 * pause), [this] { take_turn(); });
}

void Worker::make_random_call() {
  const bool is_hot = world_.chance(0.6);
  const std::vector<Digest>& keys = is_hot ? keys_.hot : keys_.cold;
  const size_t first = world_.random.below(keys.size());
  const Duration timeout = world_.between(5ms, world_.chance(0.3) ? 3s : 300ms);
  const double kind = world_.random.fraction();
  if (kind < (is_hot ? 0.2 : 0.5)) {
    put(keys[first], is_hot && world_.chance(0.3), world_.chance(0.3), timeout);
  } else if (kind > 0.94) {
    erase(keys[first], timeout);
  } else {
    const size_t count = world_.chance(0.6) ? 1 : 1 + world_.random.below(5);
    const auto chain = std::span(keys).subspan(first, std::min(count, keys.size() - first));
    const auto mode = static_cast<ReadMode>(world_.random.below(world_.chance(0.3) ? 3 : 2));
    read({chain.begin(), chain.end()}, mode, timeout);
  }
}

void Worker::look_after_owner() {
  // It is slow to notice its owner's death, and meanwhile goes on hitting the old index.
  if (pool_ && owner_.run() != owner_run_ && (!mean_pause_ || world_.chance(0.02))) {
    pool_.reset();
    id_ = WorkerId{};
    on_reply_ = nullptr;
  }
  if (pool_ || owner_.incarnation() == Incarnation{} || owner_.is_paused()) {
    return;
  }
  id_ = WorkerId{++cluster_.last_id};
  pool_ = owner_.pool();
  owner_run_ = owner_.run();
  owner_.attach(id_, [this, id = id_](const WorkerReply& reply) {
    if (id == id_) {
      world_.require(on_reply_ != nullptr, "a request was answered twice");
      std::exchange(on_reply_, nullptr)(reply);
    }
  });
}

void Worker::call(protocol::WorkerRequest request, OnReply on_reply) {
  ++world_.tally.operations;
  succeeded_ = false;
  on_reply_ = std::move(on_reply);
  if (owner_.run() == owner_run_) {
    owner_.request(id_, std::move(request));
  }
}

void Worker::read(std::vector<Digest> keys, ReadMode mode, Duration timeout) {
  std::vector<Oracle::Version> floors;
  for (const Digest& key : keys) {
    floors.push_back(cluster_.oracle.seen(key));
  }
  if (keys.size() == 1 && mode != ReadMode::kProbe && world_.chance(0.8)) {
    if (const auto entry = pool_->hit(id_, keys[0], owner_.clock())) {
      ++world_.tally.operations;
      succeeded_ = true;
      hold_view(keys[0], floors[0], entry->slot, entry->extent);
      return;
    }
  }
  call(protocol::Read{{}, owner_.clock() + timeout, mode, kGiB, keys},
       [=, this](const WorkerReply& reply) {
         succeeded_ = true;
         for (size_t index = 0; index < keys.size(); ++index) {
           on_read(keys[index], floors[index],
                   std::get<protocol::ReadDone>(reply).results.at(index));
         }
       });
}

void Worker::on_read(const Digest& key, Oracle::Version floor, const protocol::ReadResult& result) {
  const ReadStatus status = result.status;
  if (is_leased(status)) {
    hold_view(key, floor, result.slot, result.extent);
  } else if (status == ReadStatus::kMissing || status == ReadStatus::kPresent ||
             status == ReadStatus::kDegraded) {
    cluster_.oracle.saw_presence(key, floor, status != ReadStatus::kMissing);
  } else {
    succeeded_ = false;
  }
}

void Worker::hold_view(const Digest& key, Oracle::Version floor, SlotId slot, Extent extent) {
  ++world_.tally.hits;
  ++views_;
  const ByteSpan bytes = pool_->bytes(extent);
  cluster_.oracle.saw_bytes(key, floor, bytes);
  const bool is_stopped = mean_pause_ && world_.chance(0.02);
  world_.after(world_.between(0us, is_stopped ? 3s : 3ms),
               [=, this, pool = pool_, id = id_, life = life_, checksum = crc32c(bytes)] {
                 if (life == life_) {
                   world_.require(crc32c(bytes) == checksum, "bytes changed under a read lease");
                   pool->release(id, slot);
                   --views_;
                 }
               });
}

void Worker::put(const Digest& key, bool pin, bool if_absent, Duration timeout) {
  // A few sizes only, so that a recycled slot is likely to be refilled with one of the same size.
  const uint32_t size = world_.chance(0.5) ? 4096 : 8 + 1500 * world_.random.below(9);
  const Oracle::Version floor = cluster_.oracle.seen(key);
  const Time deadline = owner_.clock() + timeout;
  call(protocol::Reserve{{}, deadline, {size}}, [=, this](const WorkerReply& reply) {
    const protocol::Reservation slot = std::get<protocol::Reserved>(reply).reservations.at(0);
    if (slot.outcome != WriteOutcome::kApplied) {
      return;
    }
    const Oracle::Tag tag = cluster_.oracle.begin_put(key, size, pin);
    const MutableByteSpan buffer = pool_->bytes(slot.extent);
    Oracle::fill(tag, buffer);
    if (!mean_pause_ || world_.chance(0.97)) {
      commit({{}, deadline, pin, if_absent, {{slot.slot, key, crc32c(buffer)}}}, tag, floor);
    } else if (owner_.run() == owner_run_) {
      owner_.request(id_, protocol::Abandon{{slot.slot}});
    }
  });
}

void Worker::commit(const protocol::Commit& request, Oracle::Tag tag, Oracle::Version floor) {
  call(request, [=, this, key = request.slots[0].key](const WorkerReply& reply) {
    const WriteOutcome outcome = std::get<protocol::WriteDone>(reply).outcomes.at(0);
    succeeded_ = outcome == WriteOutcome::kApplied || outcome == WriteOutcome::kAlreadyThere;
    if (outcome == WriteOutcome::kApplied) {
      cluster_.oracle.saw_saved(tag, floor + 1);
    } else if (outcome != WriteOutcome::kUnknown) {
      cluster_.oracle.saw_refusal(tag);
    }
    if (outcome == WriteOutcome::kAlreadyThere) {
      cluster_.oracle.saw_presence(key, floor, true);
    }
  });
}

void Worker::erase(const Digest& key, Duration timeout) {
  call(protocol::Erase{{}, owner_.clock() + timeout, {key}},
       [=, this, floor = cluster_.oracle.seen(key)](const WorkerReply& reply) {
         succeeded_ = std::get<protocol::WriteDone>(reply).outcomes.at(0) == WriteOutcome::kApplied;
         if (succeeded_) {
           cluster_.oracle.saw_presence(key, floor, false);
         }
       });
}

}  // namespace poolkv::sim
