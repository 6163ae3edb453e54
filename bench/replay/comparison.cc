#include "bench/replay/comparison.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "bench/replay/stores/stores.h"
#include "bench/replay/summary.h"

namespace poolkv::bench {
namespace {

constexpr const char* kP99 = "restore_us.p99";
constexpr const char* kThrift = "verified_gb_per_core_second";
constexpr const char* kHits = "share_of_ideal_hits";
constexpr const char* kFigures[] = {"kept_up",
                                    "restore_us.p50",
                                    kP99,
                                    kThrift,
                                    "byte_hit_ratio",
                                    "ideal_lru_byte_hit_ratio",
                                    "refused_put_share"};

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

// In the order of the stores' names.
std::vector<Report> medians_of(const std::vector<Report>& runs) {
  std::map<std::string, std::map<std::string, std::vector<double>>> samples;
  for (const Report& run : runs) {
    for (const char* figure : kFigures) {
      samples[run.word("store")][figure].push_back(run.number(figure));
    }
  }
  std::vector<Report> medians;
  for (auto& [store, figures] : samples) {
    Report& row = medians.emplace_back();
    row.set("store", store);
    for (const char* figure : kFigures) {
      row.set(figure, median(figures[figure]));
    }
    row.set(kHits, ratio(row.number("byte_hit_ratio"), row.number("ideal_lru_byte_hit_ratio")));
  }
  return medians;
}

std::vector<const Report*> peers_that_count(const std::vector<Report>& medians) {
  std::vector<const Report*> peers;
  double most_hits = 0;
  for (const Report& row : medians) {
    if (is_peer(row.word("store"))) {
      peers.push_back(&row);
      most_hits = std::max(most_hits, row.number(kHits));
    }
  }
  std::erase_if(peers, [&](const Report* peer) {
    return peer->number(kHits) < std::min(most_hits, kLeastShareOfIdealHits);
  });
  return peers;
}

auto by(const char* figure) {
  return [figure](const Report* row) { return row->number(figure); };
}

std::string percent(double share) {
  return fmt::format("{:.1f}%", 100 * share);
}

}  // namespace

Report compare_stores(const std::vector<Report>& runs) {
  Report comparison;
  const std::vector<Report> medians = medians_of(runs);
  for (const Report& row : medians) {
    comparison.add_row("medians", row);
  }
  const std::vector<const Report*> peers = peers_that_count(medians);
  if (peers.empty()) {
    return comparison;
  }
  const Report& best = *std::ranges::min(peers, {}, by(kP99));
  const Report& thriftiest = *std::ranges::max(peers, {}, by(kThrift));
  comparison.set("best_peer", best.word("store"));
  comparison.set("best_peer_has_enough_hits", best.number(kHits) >= kLeastShareOfIdealHits);
  comparison.set("thriftiest_peer", thriftiest.word("store"));
  for (const Report& ours : medians) {
    if (!is_peer(ours.word("store"))) {
      Report row;
      row.set("store", ours.word("store"));
      row.set("p99_to_best", ratio(ours.number(kP99), best.number(kP99)));
      row.set("gb_per_core_second_to_best", ratio(ours.number(kThrift), best.number(kThrift)));
      row.set("gb_per_core_second_to_thriftiest",
              ratio(ours.number(kThrift), thriftiest.number(kThrift)));
      comparison.add_row("ratios", row);
    }
  }
  return comparison;
}

std::string comparison_text(const Report& comparison) {
  std::vector<std::vector<std::string>> table{
      {"store", "kept up", "p50", "p99", "GB/core-s", "byte hits", "of LRU's", "refused"}};
  for (const Report& row : comparison.rows("medians")) {
    table.push_back({row.word("store"), row.number("kept_up") > 0.5 ? "yes" : "no",
                     wait_text(row.number("restore_us.p50")), wait_text(row.number(kP99)),
                     fmt::format("{:.3g}", row.number(kThrift)),
                     percent(row.number("byte_hit_ratio")), percent(row.number(kHits)),
                     percent(row.number("refused_put_share"))});
  }
  std::string text = table_text(table);
  const std::string best = comparison.word("best_peer");
  const std::string thriftiest = comparison.word("thriftiest_peer");
  if (best.empty()) {
    return text;
  }
  const double gate = 100 * kLeastShareOfIdealHits;
  text += comparison.number("best_peer_has_enough_hits") > 0
              ? fmt::format("\n  Of the peers with {:.0f}% of LRU's hits, {} has the lowest p99.\n",
                            gate, best)
              : fmt::format("\n  No peer has {:.0f}% of LRU's hits, and {} has the most.\n", gate,
                            best);
  for (const Report& row : comparison.rows("ratios")) {
    text += fmt::format("  {} has {:.2f} times its p99, and {:.2f} times its GB per core-second",
                        row.word("store"), row.number("p99_to_best"),
                        row.number("gb_per_core_second_to_best"));
    text += thriftiest == best
                ? ".\n"
                : fmt::format(" ({:.2f} times {}'s).\n",
                              row.number("gb_per_core_second_to_thriftiest"), thriftiest);
  }
  return text;
}

}  // namespace poolkv::bench
