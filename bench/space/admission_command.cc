// Compares rules for what is written to a disk that may not take all that is saved.

#include <fmt/core.h>

#include <cmath>

#include "bench/common/command.h"
#include "bench/space/model_tiers.h"
#include "bench/workload/drawn.h"
#include "bench/workload/ideal_lru.h"
#include "bench/workload/trace_file.h"

namespace poolkv::bench {
namespace {

using enum AdmissionRule::Moment;

double in_order(const Candidate& /*value*/) {
  return 0;
}

double by_save(const Candidate& value) {
  return value.save_lot;
}

double by_conversation(const Candidate& value) {
  return value.conversation_lot;
}

bool is_reused(const Candidate& value) {
  return value.reads > 0 || value.was_missed;
}

double reused_first(const Candidate& value) {
  return ((is_reused(value) ? 0 : 1) + value.save_lot) / 2;
}

double reused_by_conversation(const Candidate& value) {
  return ((is_reused(value) ? 0 : 1) + value.conversation_lot) / 2;
}

double reused_without_lots(const Candidate& value) {
  return is_reused(value) ? 0 : 1;
}

double missed_first(const Candidate& value) {
  return ((value.was_missed ? 0 : value.reads > 0 ? 1 : 2) + value.save_lot) / 3;
}

double most_used_first(const Candidate& value) {
  return std::exp2(-0.5 * (value.reads + (value.was_missed ? 1 : 0) + 1 - value.save_lot));
}

double read_first(const Candidate& value) {
  return ((value.reads > 0 ? 0 : value.was_missed ? 1 : 2) + value.save_lot) / 3;
}

double short_saves_first(const Candidate& value) {
  return std::min(1.0, std::log2(value.save_blocks + value.save_lot) / 9);
}

double reused_then_short(const Candidate& value) {
  return ((is_reused(value) ? 0 : 1) + short_saves_first(value)) / 2;
}

constexpr AdmissionRule kRules[] = {
    {"first come", kSave, in_order},
    {"a lot for each save", kSave, by_save},
    {"a lot for each conversation", kSave, by_conversation},
    {"short saves first", kSave, short_saves_first},
    {"missed first", kSave, missed_first},
    {"first come, at every use", kEveryUse, in_order},
    {"a lot for each conversation, at every use", kEveryUse, by_conversation},
    {"short saves first, at every use", kEveryUse, short_saves_first},
    {"reused first", kEveryUse, reused_first},
    {"reused first, by conversation", kEveryUse, reused_by_conversation},
    {"reused first, without lots", kEveryUse, reused_without_lots},
    {"reused first, then short saves", kEveryUse, reused_then_short},
    {"missed, then read", kEveryUse, missed_first},
    {"read, then missed", kEveryUse, read_first},
    {"most used first", kEveryUse, most_used_first},
    {"a lot for each save, at eviction", kEviction, by_save},
    {"reused first, at eviction", kEviction, reused_first},
    {"most used first, at eviction", kEviction, most_used_first},
};

class AdmissionCommand : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add("--trace", &trace_path_, "A trace to replay, instead of drawn workloads");
    flags.add("--seeds", &seeds_, "How many drawn workloads to take the mean of");
    flags.add("--owners", &owners_, "How many owners there are");
    flags.add_size("--pool", &pool_, "The size of each one's pool");
    flags.add_size("--disk", &disk_, "The size of each one's disk");
    flags.add("--replicas", &replicas_, "Copies of each value");
    flags.add("--budgets", &budgets_, "Shares of the bytes that are saved when there is no disk");
  }

  Result<Report> run() override {
    if (replicas_ == 0 || replicas_ > std::min(owners_, kMostModelReplicas)) {
      return Error{ErrorCode::kInvalidArgument, "--replicas must be 1 to 8, and at most --owners"};
    }
    const Layout layout{.hosts = owners_};
    if (trace_path_.empty()) {
      for (uint64_t seed = 1; seed <= seeds_; ++seed) {
        add(generate_drawn({layout, tiers(0).memory_bytes, 1, 0s, seed}));
      }
    } else if (auto trace = read_trace(trace_path_, {.layout = layout})) {
      add(std::move(*trace));
    } else {
      return trace.error();
    }
    return compare();
  }

 private:
  static constexpr uint32_t kMostModelReplicas = 8;

  struct Sample {
    Trace trace;
    uint64_t saved_bytes = 0;  // Without a disk.
  };

  Tiers tiers(double write_budget) const {
    return {usable_capacity(pool_ * owners_, replicas_),
            usable_capacity(disk_ * owners_, replicas_), owners_, replicas_, write_budget};
  }

  void add(Trace trace) {
    const uint64_t saved_bytes = replay_on_tiers(trace, tiers(0), kRules[0]).saved_bytes;
    samples_.push_back({std::move(trace), saved_bytes});
  }

  double mean(const std::function<double(const Sample&)>& figure) const {
    double sum = 0;
    for (const Sample& sample : samples_) {
      sum += figure(sample);
    }
    return ratio(sum, samples_.size());
  }

  double hits(const AdmissionRule& rule, double budget) const {
    return mean([&](const Sample& sample) {
      const Tiers limited = tiers(budget * static_cast<double>(sample.saved_bytes));
      const TierFigures figures = replay_on_tiers(sample.trace, limited, rule);
      return ratio(figures.hit_bytes, figures.asked_bytes);
    });
  }

  Report compare() const {
    Report report;
    report.set("byte_hit_ratio_without_disk", hits(kRules[0], 0));
    report.set("ideal_lru_byte_hit_ratio", mean([&](const Sample& sample) {
                 return ideal_lru_byte_hit_ratio(sample.trace,
                                                 tiers(0).memory_bytes + tiers(0).disk_bytes);
               }));
    for (const AdmissionRule& rule : kRules) {
      Report row;
      row.set("rule", std::string(rule.name));
      for (const double budget : budgets_) {
        row.set(fmt::format("{:.0f}%", 100 * budget), hits(rule, budget));
      }
      report.add_row("byte_hit_ratios", row);
    }
    return report;
  }

  std::string trace_path_;
  uint32_t seeds_ = 5;
  uint32_t owners_ = 8;
  uint64_t pool_ = 2 * kGiB;
  uint64_t disk_ = 16 * kGiB;
  uint32_t replicas_ = 2;
  std::vector<double> budgets_{0.03, 0.08, 0.25, 1};
  std::vector<Sample> samples_;
};

const Registration<AdmissionCommand> kAdmission("admission", "Model what a disk should admit");

}  // namespace
}  // namespace poolkv::bench
