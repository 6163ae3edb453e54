#include "bench/space/model_tiers.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/random.h"
#include "bench/workload/lru.h"

namespace poolkv::bench {
namespace {

using Moment = AdmissionRule::Moment;

// An owner may be ahead of its budget by this share of the whole trace's.
constexpr double kBurst = 1.0 / 16;
// A block that more saves have followed ends a prompt, which conversations share.
constexpr uint32_t kMostSequels = 3;

class ModelTiers {
 public:
  ModelTiers(const Trace& trace, const Tiers& tiers, const AdmissionRule& rule)
      : tiers_(tiers),
        rule_(rule),
        length_(trace.length()),
        warm_up_(trace.warm_up()),
        owners_budget_(tiers.write_budget * tiers.replicas / tiers.owners),
        memory_(trace.keys, tiers.memory_bytes, [this](Block block) { leave_memory(block); }),
        disk_(trace.keys, tiers.disk_bytes,
              [this](Block block) { values_[block.key].written = 0; }),
        values_(trace.keys),
        debts_(tiers.owners) {}

  // Reads the longest prefix that is there, and saves the blocks that are not.
  void restore(const Request& request) {
    pass_time(request.due);
    const auto is_missing = [&](Block block) { return !has(block.key); };
    const std::span prefix(request.blocks.begin(),
                           std::ranges::find_if(request.blocks, is_missing));
    if (request.due >= warm_up_) {
      figures_.asked_bytes += bytes_of(request.blocks);
      figures_.hit_bytes += bytes_of(prefix);
    }
    const Value fresh = value_after(prefix, request);
    for (const Block& block : request.blocks) {
      has(block.key) ? read(block) : save(block, fresh);
    }
  }

  const TierFigures& figures() const { return figures_; }

 private:
  struct Value {
    Candidate candidate;
    std::vector<uint32_t> holders;  // Those of its last save. Empty if it has had none.
    uint32_t written = 0;           // A bit for each holder.
    uint32_t sequels = 0;           // How many saves began right after it.
  };

  bool has(KeyNumber key) const { return memory_.contains(key) || disk_.contains(key); }

  void pass_time(Duration now) {
    const double earned = owners_budget_ * (1.0 * (now - std::exchange(now_, now)) / length_);
    for (double& debt : debts_) {
      debt = std::max(0.0, debt - earned);
    }
  }

  Value value_after(std::span<const Block> prefix, const Request& request) {
    const double lot = random_.fraction();
    const auto blocks = static_cast<uint32_t>(request.blocks.size() - prefix.size());
    Value value{{.save_lot = lot, .conversation_lot = lot, .save_blocks = blocks},
                {request.host % tiers_.owners}};
    if (blocks > 0 && !prefix.empty() && ++values_[prefix.back().key].sequels <= kMostSequels) {
      value.candidate.conversation_lot = values_[prefix.back().key].candidate.conversation_lot;
    }
    while (value.holders.size() < tiers_.replicas) {
      const auto other = static_cast<uint32_t>(random_.below(tiers_.owners));
      if (std::ranges::count(value.holders, other) == 0) {
        value.holders.push_back(other);
      }
    }
    return value;
  }

  void read(Block block) {
    values_[block.key].candidate.reads += 1;
    disk_.touch(block.key);
    if (!memory_.touch(block.key)) {
      memory_.put(block, /*pin=*/false);
    }
    if (rule_.moment == Moment::kEveryUse) {
      offer(block);
    }
  }

  void save(Block block, Value value) {
    value.candidate.was_missed = !values_[block.key].holders.empty();
    values_[block.key] = std::move(value);
    figures_.saved_bytes += block.size;
    memory_.put(block, /*pin=*/false);
    if (rule_.moment != Moment::kEviction) {
      offer(block);
    }
  }

  void leave_memory(Block block) {
    if (rule_.moment == Moment::kEviction) {
      offer(block);
    }
  }

  // Each holder decides by its own debt. One that has not written the value evicts it for all.
  void offer(Block block) {
    Value& value = values_[block.key];
    const double rank = rule_.rank(value.candidate);
    for (size_t index = 0; index < value.holders.size(); ++index) {
      double& debt = debts_[value.holders[index]];
      if ((value.written >> index & 1) == 0 && debt < (1 - rank / 2) * kBurst * owners_budget_) {
        value.written |= 1U << index;
        debt += block.size;
        figures_.written_bytes += block.size;
      }
    }
    if (std::cmp_equal(std::popcount(value.written), tiers_.replicas) &&
        !disk_.contains(block.key)) {
      disk_.put(block, /*pin=*/false);
    }
  }

  const Tiers& tiers_;
  const AdmissionRule& rule_;
  Duration length_;
  Duration warm_up_;
  double owners_budget_;
  Random random_{1};
  Lru memory_;
  Lru disk_;
  std::vector<Value> values_;
  std::vector<double> debts_;  // The bytes by which each owner is ahead of its budget.
  Duration now_{};
  TierFigures figures_;
};

}  // namespace

TierFigures replay_on_tiers(const Trace& trace, const Tiers& tiers, const AdmissionRule& rule) {
  ModelTiers model(trace, tiers, rule);
  for (const Request& request : trace.requests) {
    if (request.op == Op::kRestore) {
      model.restore(request);
    }
  }
  return model.figures();
}

}  // namespace poolkv::bench
