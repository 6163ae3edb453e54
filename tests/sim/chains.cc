// Workers that save and restore chains, whose blocks the owners send to the masters in runs.
#include "sim/chains.h"

#include "sim/simulation.h"

namespace poolkv::sim {

namespace {

constexpr size_t kLongestChain = 12;

}  // namespace

// As tags would have it, a chain lies in one shard. The hot keys are among its blocks, so the other
// calls overwrite, delete and pin in the midst of runs.
void Simulation::add_chains() {
  std::vector<Digest> keys = keys_.all();
  std::ranges::sort(keys);
  std::map<std::pair<GroupId, protocol::NamespaceId>, std::vector<Digest>> open;
  for (const Digest& key : keys) {
    std::vector<Digest>& chain =
        open[{shard_of(key, settings_.shards), cluster_.namespace_of(key)}];
    chain.push_back(key);
    if (chain.size() == kLongestChain) {
      keys_.chains.push_back(std::exchange(chain, {}));
    }
  }
  for (const auto& [place, chain] : open) {
    if (!chain.empty()) {
      keys_.chains.push_back(chain);
    }
  }
}

// A read of a chain's head leaves its tail to be evicted first.
void Worker::use_a_chain(Duration timeout) {
  std::vector<Digest> chain = keys_.chains[world_.random.below(keys_.chains.size())];
  chain.resize(world_.chance(0.5) ? chain.size() : 1 + world_.random.below(chain.size()));
  if (only_reads_ || world_.chance(0.4)) {
    read(chain, protocol::ReadMode::kPrefix, timeout);
  } else {
    put(chain, /*pin=*/false, /*if_absent=*/world_.chance(0.7), timeout);
  }
}

void RunFates::begin(const master::ShardCommand& command) {
  const bool is_put_run = std::holds_alternative<protocol::PutRun>(command);
  current_ = is_put_run ? std::make_shared<size_t>() : nullptr;
  is_evicting_run_ = std::holds_alternative<protocol::EvictRun>(command);
  tally_.runs += is_put_run ? 1 : 0;
}

void RunFates::on_applied(const master::ShardCommand& single, const master::Effect& effect) {
  const auto* put = std::get_if<protocol::Put>(&single);
  if (effect.ended) {
    const WriteId value = effect.ended->value.id;
    if (effect.event == protocol::EventKind::kEviction) {
      count_if_in_run(value, tally_.evictions_in_runs);
      tally_.evicted_by_runs += is_evicting_run_ ? 1 : 0;
    } else if (put != nullptr) {
      count_if_in_run(value, tally_.overwrites_in_runs);
    } else if (std::holds_alternative<protocol::Delete>(single)) {
      count_if_in_run(value, tally_.deletes_in_runs);
    }
    if (const auto block = run_of_.extract(value)) {
      --*block.mapped();
    }
  }
  if (put != nullptr && current_) {
    ++(effect.record_changed ? tally_.saved_by_runs : tally_.unsaved_by_runs);
    *current_ += effect.record_changed && run_of_.emplace(put->value.id, current_).second ? 1 : 0;
  } else if (const auto* pin = std::get_if<protocol::Pin>(&single); pin && effect.record_changed) {
    count_if_in_run(pin->value, tally_.pins_in_runs);
  } else if (effect.event == protocol::EventKind::kRepair) {
    count_if_in_run(std::get<protocol::Adopt>(single).value, tally_.repairs_in_runs);
  }
}

void RunFates::count_if_in_run(WriteId value, uint64_t& count) const {
  const auto block = run_of_.find(value);
  count += block != run_of_.end() && *block->second > 1 ? 1 : 0;
}

}  // namespace poolkv::sim
