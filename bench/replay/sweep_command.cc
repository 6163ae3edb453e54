// Replays one workload at rising loads, to find each store's knee: the highest load at which it
// serves 99% of requests with no growing backlog.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "bench/common/plot.h"
#include "bench/replay/comparison.h"
#include "bench/replay/experiment.h"
#include "bench/replay/stores/stores.h"
#include "bench/replay/summary.h"

namespace poolkv::bench {
namespace {

constexpr double kComparedShareOfKnee = 0.7;
constexpr double kFirstBytesPerSecond = 3e9;  // Near the peers' knees on a large machine.

std::string runs_text(const std::vector<Report>& runs) {
  std::vector<std::vector<std::string>> table{{"store", "load", "kept up", "p50", "p99",
                                               "byte hits", "refused", "GB/s", "cores", "GB/core-s",
                                               "wrong"}};
  for (const Report& run : runs) {
    table.push_back({run.word("store"), fmt::format("{:.3g}", run.number("load")),
                     run.number("kept_up") > 0 ? "yes" : "no",
                     wait_text(run.number("restore_us.p50")),
                     wait_text(run.number("restore_us.p99")),
                     fmt::format("{:.1f}%", 100 * run.number("byte_hit_ratio")),
                     fmt::format("{:.2f}%", 100 * run.number("refused_put_share")),
                     fmt::format("{:.2f}", run.number("verified_gb_per_second")),
                     fmt::format("{:.1f}", run.number("cores.total")),
                     fmt::format("{:.2f}", run.number("verified_gb_per_core_second")),
                     fmt::format("{}", run.number("wrong_answers"))});
  }
  return table_text(table);
}

class SweepCommand final : public Command {
 public:
  void declare(Flags& flags) override {
    experiment_.declare(flags);
    flags.add("--stores", &stores_, "Any of those that `replay --store` takes");
    flags.add("--load", &first_load_, "Where the search starts. 0: at 3 GB a second");
    flags.add("--step", &step_, "The factor from one load to the next");
    flags.add("--steps", &most_steps_, "The most runs in the search for one knee");
    flags.add("--refinements", &refinements_, "Runs that then halve the gap around the knee");
    flags.add("--comparisons", &comparisons_, "Rounds at 70% of the best peer's knee");
    flags.add("--html", &html_path_, "Write the report to this file, with plots");
  }

  Result<Report> run() override {
    if (const Result<> prepared = prepare(); !prepared) {
      return prepared.error();
    }
    double best_peer_knee = 0;
    for (const std::string& store : stores_) {
      const Result<double> knee = find_knee(store);
      if (!knee) {
        return knee.error();
      }
      report_.set("knees." + store, *knee);
      best_peer_knee = is_peer(store) ? std::max(best_peer_knee, *knee) : best_peer_knee;
    }
    for (uint32_t round = 0; round < comparisons_ && best_peer_knee > 0; ++round) {
      for (const std::string& store : stores_) {
        if (const auto ran = run_one("comparison", store, kComparedShareOfKnee * best_peer_knee);
            !ran) {
          return ran.error();
        }
      }
    }
    report_.set("compared_load", kComparedShareOfKnee * best_peer_knee);
    report_.set("summary", compare_stores(report_.rows("comparison")));
    if (!html_path_.empty()) {
      const std::string page =
          html_page("Restores against load", describe(report_),
                    {plot("p99 of a restore", {"ms", Scale::kLog}, "restore_us.p99", 1e-3),
                     plot("Verified bytes for CPU time", {"GB per core-second"},
                          "verified_gb_per_core_second", 1)});
      if (const Result<> written = write_file(html_path_, page); !written) {
        return written.error();
      }
    }
    return std::move(report_);
  }

  std::string describe(const Report& report) const override {
    std::string text = "\n" + runs_text(report.rows("runs")) + "\n";
    for (const std::string& store : stores_) {
      text += fmt::format("  The knee of {} is at load {:.3g}{}.\n", store,
                          report.number("knees." + store),
                          fell_behind_.contains(store) ? "" : " or above");
    }
    for (const Report& run : report.rows("broken_runs")) {
      text += fmt::format("  A run of {} at load {:.3g} broke off: {}\n", run.word("store"),
                          run.number("load"), run.word("error"));
    }
    if (const std::vector<Report> compared = report.rows("comparison"); !compared.empty()) {
      text +=
          fmt::format("\nAt load {:.3g}, which is 70% of the best peer's knee:\n{}\nMedians:\n{}",
                      report.number("compared_load"), runs_text(compared),
                      comparison_text(compare_stores(compared)));
    }
    return text;
  }

 private:
  // So that a misspelt store does not end the sweep after an hour.
  Result<> prepare() {
    const std::vector<std::string> known = store_names();
    for (const std::string& store : stores_) {
      if (std::ranges::count(known, store) == 0) {
        return Error{ErrorCode::kInvalidArgument,
                     fmt::format("{} is not a store; there are {}", store, fmt::join(known, ", "))};
      }
    }
    if (first_load_ == 0) {
      const Result<double> load = experiment_.load_for(kFirstBytesPerSecond);
      if (!load) {
        return load.error();
      }
      first_load_ = *load;
    }
    return {};
  }

  // 0 if the store kept up with no load that was tried.
  Result<double> find_knee(const std::string& store) {
    double kept_up = 0;
    double fell_behind = 0;
    double load = first_load_;
    uint32_t refined = 0;
    for (uint32_t step = 0; step < most_steps_ && refined <= refinements_; ++step) {
      const Result<bool> ran = run_one("runs", store, load);
      if (!ran) {
        return ran.error();
      }
      (*ran ? kept_up : fell_behind) = load;
      if (kept_up > 0 && fell_behind > 0) {
        load = std::sqrt(kept_up * fell_behind);
        ++refined;
      } else {
        load = *ran ? load * step_ : load / step_;
      }
    }
    if (fell_behind > 0) {
      fell_behind_.insert(store);
    }
    return kept_up;
  }

  Result<bool> run_one(const std::string& table, const std::string& store, double load) {
    const Result<Report> run = experiment_.run(store, load);
    if (!run && is_peer(store) && has_run_.contains(store)) {
      // Some peers crash or hang past their knees. One that cannot run at all ends the sweep.
      Report row;
      row.set("store", store);
      row.set("load", load);
      row.set("error", run.error().message);
      report_.add_row("broken_runs", row);
      return false;
    }
    if (!run) {
      return run.error();
    }
    has_run_.insert(store);
    report_.add_row(table, *run);
    // Not every peer promises fresh values. The table shows them, but they do not fail the sweep.
    const double wrong = run->number(is_peer(store) ? "corrupt_values" : "wrong_answers");
    report_.set("wrong_answers", std::llround(report_.number("wrong_answers") + wrong));
    return run->number("kept_up") > 0;
  }

  Plot plot(const std::string& title, const Axis& axis, const std::string& figure,
            double scale) const {
    Plot plot{title, {"load"}, axis};
    for (const std::string& store : stores_) {
      Series& series = plot.series.emplace_back(Series{store});
      for (const Report& run : report_.rows("runs")) {
        if (run.word("store") == store && run.number("kept_up") > 0) {
          series.points.push_back({run.number("load"), scale * run.number(figure)});
        }
      }
      std::ranges::sort(series.points, {}, &Point::x);
    }
    return plot;
  }

  Experiment experiment_;
  std::vector<std::string> stores_{"poolkv"};
  double first_load_ = 1;
  double step_ = 1.6;
  uint32_t most_steps_ = 12;
  uint32_t refinements_ = 2;
  uint32_t comparisons_ = 3;
  std::string html_path_;
  std::set<std::string> has_run_;
  std::set<std::string> fell_behind_;
  Report report_;
};

const Registration<SweepCommand> kSweep("sweep",
                                        "Find each store's knee, and compare them below it");

}  // namespace
}  // namespace poolkv::bench
