#include <fmt/core.h>

#include "bench/common/command.h"
#include "bench/limits/limits.h"
#include "bench/remote/bare_tcp.h"

namespace poolkv::bench {
namespace {

constexpr uint64_t kTcpSizes[] = {256 * kKiB, kMiB, 8 * kMiB, 32 * kMiB, 256 * kMiB};
constexpr unsigned kTcpStreams[] = {1, 2, 4, 16, BareTcp::kMaxStreams};
constexpr uint64_t kLeastBytesOnStream = 128 * kKiB;

void add_tcp(Duration length, Report& report) {
  BareTcp bare;
  for (const uint64_t bytes : kTcpSizes) {
    for (const unsigned streams : kTcpStreams) {
      if (bytes / streams < kLeastBytesOnStream) {
        break;
      }
      const auto time = [&](Sending sending) {
        return sample_for(length, [&] { return bare.copy(bytes, streams, sending); });
      };
      const Histogram times = time(Sending::kSendfile);
      const Histogram sealed = time(Sending::kSealed);
      Report row;
      row.set("bytes", bytes);
      row.set("streams", streams);
      row.set("copy_us", times);
      row.set("gb_per_second", median_gb_per_second(bytes, times));
      row.set("sealed_us", sealed);
      row.set("sealed_gb_per_second", median_gb_per_second(bytes, sealed));
      report.add_row("tcp", row);
    }
  }
}

std::vector<std::string> figure_cells(const std::string& name, const Report& report,
                                      const std::string& prefix,
                                      std::initializer_list<const char*> figures) {
  std::vector<std::string> cells{name};
  for (const char* figure : figures) {
    cells.push_back(fmt::format("{:.1f}", report.number(prefix + figure)));
  }
  return cells;
}

std::string memory_text(const Report& report) {
  const auto row = [&](const char* name, const std::string& pass) {
    return figure_cells(name, report, "memory_gb_per_second." + pass,
                        {".one_thread", ".four_threads", ".all_cores"});
  };
  return table_text({{"Cold memory, GB/s", "1 thread", "4 threads",
                      fmt::format("{} cores", report.number("cores"))},
                     row("memcpy", "copy"),
                     row("copy past the cache", "uncached_copy"),
                     row("CRC32C", "checksum"),
                     row("poolkv's copy with CRC32C", "checked_copy")});
}

std::string tcp_text(const Report& report) {
  std::vector<std::vector<std::string>> table{
      {"TCP on loopback", "p50, µs", "p99, µs", "GB/s", "sealed: p50", "p99", "GB/s"}};
  for (const Report& row : report.rows("tcp")) {
    const double streams = row.number("streams");
    const std::string name = fmt::format("{} on {} stream{}", size_text(row.number("bytes")),
                                         streams, streams > 1 ? "s" : "");
    table.push_back(figure_cells(name, row, "",
                                 {"copy_us.p50", "copy_us.p99", "gb_per_second", "sealed_us.p50",
                                  "sealed_us.p99", "sealed_gb_per_second"}));
  }
  return table_text(table);
}

std::string latencies_text(const Report& report) {
  const auto row = [&](const char* name, const char* path) {
    return figure_cells(name, report, path, {".p50", ".p99"});
  };
  return table_text({{"Between two threads", "p50, µs", "p99, µs"},
                     row("a wake-up, back to back", "wake_up_us.at_once"),
                     row("a wake-up, after idling", "wake_up_us.after_idling"),
                     row("a polled TCP round trip", "polled_round_trip_us.tcp"),
                     row("a polled TLS round trip", "polled_round_trip_us.tls")});
}

class LimitsCommand final : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add("--duration", &seconds_, "Seconds for each figure");
  }

  Result<Report> run() override {
    if (!(seconds_ > 0 && seconds_ <= 60)) {
      return Error{ErrorCode::kInvalidArgument, "--duration must be above 0, and at most 60"};
    }
    const auto length = duration_cast<Duration>(seconds_ * 1s);
    const Result<Report> round_trips = measure_polled_round_trips(length);
    if (!round_trips) {
      return round_trips.error();
    }
    Report report;
    report.set("cores", usable_cores());
    report.set("memory_gb_per_second", measure_memory(length));
    add_tcp(length, report);
    report.set("wake_up_us", measure_wake_ups(length));
    report.set("polled_round_trip_us", *round_trips);
    return report;
  }

  std::string describe(const Report& report) const override {
    return fmt::format("{}\n{}\n{}", memory_text(report), tcp_text(report), latencies_text(report));
  }

 private:
  double seconds_ = 0.5;
};

const Registration<LimitsCommand> kLimits(
    "limits",
    "What this machine can do at best: copies, checksums, plain and sealed TCP, wake-ups and TLS");

}  // namespace
}  // namespace poolkv::bench
