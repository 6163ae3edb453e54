#include "bench/replay/summary.h"

#include <fmt/core.h>

#include "bench/common/plot.h"
#include "protocol/read_times.h"

namespace poolkv::bench {
namespace {

using Cells = std::vector<std::string>;

Cells wait_cells(const std::string& name, const Report& report, const std::string& path) {
  Cells cells{name, fmt::format("{}", report.number(path + ".count"))};
  for (const char* figure : {".p50", ".p99", ".p999", ".max"}) {
    cells.push_back(wait_text(report.number(path + figure)));
  }
  return cells;
}

std::string heading(const Report& report) {
  return fmt::format(
      "{} on {} at load {:.4g}: {} masters, {} hosts of {} with {} workers each, R = {}",
      report.word("workload"), report.word("store"), report.number("load"),
      report.number("masters"), report.number("hosts"),
      size_text(report.number("total_pool_bytes") / report.number("hosts")),
      report.number("workers_per_host"), report.number("replicas"));
}

std::string waits_text(const Report& report) {
  std::vector<Cells> table{{"Wait, from when it was due", "count", "p50", "p99", "p99.9", "max"}};
  const auto add = [&](const std::string& name, const std::string& path) {
    if (report.number(path + ".count") > 0) {
      table.push_back(wait_cells(name, report, path));
    }
  };
  add("lookup before a restore", "lookup_us");
  add("restore", "restore_us");
  for (const Report& row : report.rows("by_prefix_size")) {
    table.push_back(wait_cells("  prefix: " + row.word("prefix"), row, "restore_us"));
  }
  for (const protocol::ReadPhase& phase : protocol::kReadPhases) {
    add(fmt::format("  if not all local: {}", phase.name),
        fmt::format("restore_phases_us.{}", phase.name));
  }
  add("restore and verify", "restore_and_verify_us");
  add("save of the rest", "save_us");
  add("get", "get_us");
  add("put", "put_us");
  add("delete", "delete_us");
  add("the replayer's own lateness", "lateness_us");
  return table_text(table);
}

std::string tail_text(const Report& report) {
  std::string text = fmt::format("{:.1f} MiB", report.number("tail.mean_bytes") / (1 << 20));
  const auto add = [&](std::string_view part) {
    if (const double wait = report.number(fmt::format("tail.mean_us.{}", part)); wait > 0) {
      text += fmt::format(", {} {}", part, wait_text(wait));
    }
  };
  add("start");
  for (const protocol::ReadPhase& phase : protocol::kReadPhases) {
    add(phase.name);
  }
  return text;
}

std::string facts_text(const Report& report) {
  const auto percent = [&](const char* path) { return 100 * report.number(path); };
  const auto number = [&](const char* path) { return report.number(path); };
  std::string text;
  const auto line = [&](const char* name, const std::string& fact) {
    text += fmt::format("  {:<15}{}\n", name, fact);
  };
  line("Wrong answers", fmt::format("{}, with every byte verified", number("wrong_answers")));
  if (number("corrupt_values") + number("stale_values") + number("lost_pinned_values") > 0) {
    line("", fmt::format("{} corrupt, {} stale, {} pinned but not found", number("corrupt_values"),
                         number("stale_values"), number("lost_pinned_values")));
  }
  line("Served",
       fmt::format("{:.2f}% of {} requests in {:.1f} s, with {} backlog", percent("served_share"),
                   number("timed_requests"), number("timed_seconds"),
                   number("backlog_grows") > 0 ? "a growing" : "no growing"));
  if (number("tail.mean_bytes") > 0) {
    line("Slowest 1%", tail_text(report));
  }
  line("Byte hits", fmt::format("{:.1f}% (an ideal LRU: {:.1f}%); {:.0f}% of hits were local",
                                percent("byte_hit_ratio"), percent("ideal_lru_byte_hit_ratio"),
                                percent("local_hit_share")));
  line("Blocks", fmt::format("{:.0f} hits and {:.0f} puts a second; {:.3f}% of puts refused",
                             number("hits_per_second"), number("puts_per_second"),
                             percent("refused_put_share")));
  if (number("dropped_put_share") > 0) {
    line("", fmt::format("{:.3f}% were dropped by workers whose saves had fallen behind",
                         percent("dropped_put_share")));
  }
  line("Pools", fmt::format("{:.1f}% full of values, {:.1f}% of saved ones", percent("pool_fill"),
                            percent("saved_fill")));
  if (number("total_disk_bytes") > 0) {
    line("Disks",
         fmt::format(
             "{:.1f}% full; gave {:.0f}% of the bytes that hit, and took {:.0f}% of those saved",
             percent("disk_fill"), percent("disk_hit_share"), percent("disk_written_share")));
  }
  line("Verified", fmt::format("{:.2f} GB/s on {:.2f} cores: {:.2f} GB per core-second",
                               number("verified_gb_per_second"), number("cores.total"),
                               number("verified_gb_per_core_second")));
  line("Cores", fmt::format("workers {:.2f}, owners {:.2f}, masters {:.2f}, interrupts {:.2f}",
                            number("cores.workers"), number("cores.owners"),
                            number("cores.masters"), number("cores.interrupts")));
  line("Stolen",
       fmt::format("{:.2f} core-seconds, by the machine's host", number("stolen_seconds")));
  if (number("cold_buffers") > 0) {
    line("Cold buffers", fmt::format("{} calls paid for page faults in their worker's memory",
                                     number("cold_buffers")));
  }
  return text;
}

Cells aftermath_cells(Cells cells, const Report& report, const std::string& prefix) {
  for (const char* figure :
       {"restore_us.p99", "restore_us.p999", "lookup_us.p99", "lookup_us.p999"}) {
    cells.push_back(wait_text(report.number(prefix + figure)));
  }
  cells.push_back(fmt::format("{:.1f}%", 100 * report.number(prefix + "byte_hit_ratio")));
  return cells;
}

std::string faults_text(const Report& report) {
  std::vector<Cells> table{{"Other hosts, 10 s after a fault", "at", "restore p99", "p99.9",
                            "lookup p99", "p99.9", "byte hits"}};
  std::string errors;
  for (const Report& row : report.rows("faults")) {
    const std::string name = row.word("what") + " " + row.word("role") + " " + row.word("node");
    table.push_back(
        aftermath_cells({name, fmt::format("{:.2f} s", row.number("at_s"))}, row, "other_hosts_"));
    if (!row.word("error").empty()) {
      errors += fmt::format("  NOT CARRIED OUT: {}: {}\n", name, row.word("error"));
    }
  }
  if (table.size() == 1) {
    return "";
  }
  table.push_back(aftermath_cells({"(all hosts, before the first)", ""}, report, "calm_"));
  return "\n" + table_text(table) + errors;
}

std::string burst_text(const Report& report) {
  if (report.number("burst.during.from_s") == 0) {
    return "";
  }
  std::vector<Cells> table{{"The burst", "from", "restore p50", "p99", "save p99", "byte hits",
                            "an ideal LRU", "refused", "GB/s"}};
  for (const std::string period : {"before", "during", "settling", "after"}) {
    const auto number = [&](const char* path) {
      return report.number(fmt::format("burst.{}.{}", period, path));
    };
    const auto percent = [&](const char* path) {
      return fmt::format("{:.1f}%", 100 * number(path));
    };
    table.push_back({period, fmt::format("{:.1f} s", number("from_s")),
                     wait_text(number("restore_us.p50")), wait_text(number("restore_us.p99")),
                     wait_text(number("save_us.p99")), percent("byte_hit_ratio"),
                     percent("ideal_lru_byte_hit_ratio"), percent("refused_put_share"),
                     fmt::format("{:.2f}", number("verified_gb_per_second"))});
  }
  return "\n" + table_text(table);
}

std::string tables_text(const Report& report) {
  return waits_text(report) + "\n" + facts_text(report) + faults_text(report) + burst_text(report);
}

Series series(const char* name, const std::vector<Report>& rows, const char* x, double x_scale,
              const char* y, double y_scale) {
  Series series{name};
  for (const Report& row : rows) {
    series.points.push_back({row.number(x) * x_scale, row.number(y) * y_scale});
  }
  return series;
}

}  // namespace

std::string wait_text(double microseconds) {
  if (microseconds < 999.5) {
    return fmt::format("{:.0f} µs", microseconds);
  }
  return microseconds < 999'500 ? fmt::format("{:.3g} ms", microseconds / 1e3)
                                : fmt::format("{:.3g} s", microseconds / 1e6);
}

std::string summary_text(const Report& report) {
  return fmt::format("\n{}\n\n{}", heading(report), tables_text(report));
}

std::string summary_html(const Report& report) {
  const std::vector<Report> classes = report.rows("by_prefix_size");
  const std::vector<Report> timeline = report.rows("timeline");
  constexpr double kPerMib = 1.0 / (1 << 20);
  return html_page(heading(report), tables_text(report),
                   {{"Restores by prefix size",
                     {"MiB restored", Scale::kLog},
                     {"wait, ms", Scale::kLog},
                     {series("p99", classes, "mean_bytes", kPerMib, "restore_us.p99", 1e-3),
                      series("p50", classes, "mean_bytes", kPerMib, "restore_us.p50", 1e-3)}},
                    {"Restores over time, warm-up included",
                     {"seconds"},
                     {"wait, ms", Scale::kLog},
                     {series("p99", timeline, "at_s", 1, "p99_us", 1e-3),
                      series("p50", timeline, "at_s", 1, "p50_us", 1e-3)}},
                    {"Byte hits over time",
                     {"seconds"},
                     {"percent"},
                     {series("hits", timeline, "at_s", 1, "byte_hit_ratio", 100)}}});
}

}  // namespace poolkv::bench
