// Restores of prefixes that lie wholly on disk, beside fio's rate on the same files.
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "admin/status.h"
#include "bench/common/command.h"
#include "bench/common/process.h"
#include "bench/remote/cold_buffers.h"
#include "bench/remote/testbed.h"

namespace poolkv::bench {
namespace {

using protocol::DiskReport;

constexpr Duration kUntilCounted = 600ms;  // Owners' counts come with their heartbeats.
constexpr Duration kLongestWriteBehind = 60s;
constexpr size_t kMostPrefixesOfAFigure = 4;

struct ReadingWay {
  const char* name;
  size_t hosts_further;  // The reader's host, counted from the saver's.
  bool takes_views;
};
constexpr std::array kReadingWays = {ReadingWay{"own", 0, false}, ReadingWay{"other", 1, false},
                                     ReadingWay{"views", 1, true}};

// What some hosts have saved, in blocks of one size.
using Prefixes = std::vector<std::vector<StockedBlock>>;

Result<uint64_t> sum_over_disks(const local::Cluster& cluster, auto count) {
  const Result<admin::Access> access = cluster.access();
  const auto status = access ? admin::fetch_status(*access) : access.error();
  if (!status) {
    return status.error();
  }
  uint64_t sum = 0;
  for (const protocol::OwnerStatus& owner : status->owners) {
    sum += std::invoke(count, *owner.report.disk);
  }
  return sum;
}

// The best of a few ways to read the start of every drive's file at once.
Result<double> fio_gb_per_second(const local::Cluster& cluster, uint64_t bytes_of_each) {
  const std::string output = cluster.dir + "/fio.json";
  double best = 0;
  for (const auto& [block, depth] : {std::pair("256k", 8), {"1M", 2}, {"1M", 16}}) {
    std::vector<std::string> argv = {"fio", "--readonly", "--rw=read", "--direct=1"};
    argv.insert(argv.end(), {"--ioengine=libaio", "--group_reporting", "--output-format=json",
                             "--output=" + output, fmt::format("--size={}", bytes_of_each),
                             fmt::format("--bs={}", block), fmt::format("--iodepth={}", depth)});
    for (const local::Node& owner : cluster.owners) {
      for (size_t word = 1; word < owner.argv.size(); ++word) {
        if (owner.argv[word - 1] == "--disk") {
          argv.insert(argv.end(), {"--name=" + owner.name,
                                   "--filename=" + owner.argv[word] + "/poolkv.values"});
        }
      }
    }
    if (!Child::exec(argv, cluster.dir + "/fio.log").join()) {
      return Error{ErrorCode::kSystem, "fio failed; is it installed, and has $TMPDIR direct I/O?"};
    }
    const double rate = nlohmann::json::parse(std::ifstream(output))["jobs"][0]["read"]["bw_bytes"];
    best = std::max(best, rate / 1e9);
  }
  return best;
}

class DiskCommand : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add("--owners", &owners_, "up to four of them save a prefix for every figure");
    flags.add_size("--pool", &pool_, "of each owner; a prefix is an eighth of it");
    flags.add_size("--disk", &disk_, "of each owner, in $TMPDIR");
    flags.add("--drives", &drives_, "among which each disk is split");
    flags.add("--block-kib", &block_kib_, "the sizes to try");
  }

  Result<Report> run() override {
    const auto fits = [&](uint32_t kib) { return kib > 0 && kib * kKiB <= round_bytes(); };
    if (owners_ < 2 || drives_ == 0 || !std::ranges::all_of(block_kib_, fits)) {
      return Error{ErrorCode::kInvalidArgument,
                   "it takes two --owners or more, some --drives, and blocks of up to a sixteenth "
                   "of the --pool"};
    }
    const auto cluster = ScratchCluster::launch({.owners = owners_,
                                                 .pools = {pool_},
                                                 .disk_bytes = disk_ / drives_,
                                                 .drives = drives_,
                                                 .owner_flags = {"--disk-write-limit=0"}});
    auto clients = cluster ? connect_to_all((*cluster)->nodes()) : cluster.error();
    if (!clients) {
      return clients.error();
    }
    Testbed testbed((*cluster)->nodes(), *std::move(clients));
    const Result<std::vector<Prefixes>> stock = stock_disks(testbed);
    return stock ? measure(testbed, *stock) : stock.error();
  }

 private:
  // What a host saves before the disks have to catch up. With more, they would skip some.
  uint64_t round_bytes() const { return pool_ / 16; }

  Result<Prefixes> save(Testbed& testbed, size_t hosts, size_t rounds, uint64_t block_bytes) {
    Prefixes prefixes(hosts);
    for (size_t round = 0; round < rounds; ++round) {
      for (size_t host = 0; host < hosts; ++host) {
        const auto blocks = testbed.save(host, round_bytes() / block_bytes, block_bytes, {});
        if (!blocks) {
          return blocks.error();
        }
        prefixes[host].insert(prefixes[host].end(), blocks->begin(), blocks->end());
        bytes_of_copies_ += blocks->size() * block_bytes * protocol::Settings().replicas;
      }
      if (const Result<> written = await_disks(testbed.cluster()); !written) {
        return written.error();
      }
    }
    return prefixes;
  }

  Result<> await_disks(const local::Cluster& cluster) const {
    for (const Time until = Clock::now() + kLongestWriteBehind; Clock::now() < until;
         std::this_thread::sleep_for(20ms)) {
      const Result<uint64_t> written = sum_over_disks(
          cluster, [](const DiskReport& disk) { return disk.written_bytes + disk.skipped_bytes; });
      if (!written || *written >= bytes_of_copies_) {
        return written ? Result<>() : written.error();
      }
    }
    return Error{ErrorCode::kRetry, "the disks take no copies; has $TMPDIR room for them?"};
  }

  // For each size and way. Later saves have pushed them all out of memory.
  Result<std::vector<Prefixes>> stock_disks(Testbed& testbed) {
    std::vector<Prefixes> stock;
    for (size_t number = 0; number < block_kib_.size() * kReadingWays.size(); ++number) {
      Result<Prefixes> saved = save(testbed, std::min<size_t>(owners_, kMostPrefixesOfAFigure), 2,
                                    block_kib_[number / kReadingWays.size()] * kKiB);
      if (!saved) {
        return saved.error();
      }
      stock.push_back(*std::move(saved));
    }
    // With two copies, this is one and a half pools.
    const Result<Prefixes> later = save(testbed, owners_, 12, round_bytes() / 16);
    return later ? Result<std::vector<Prefixes>>(std::move(stock)) : later.error();
  }

  // One restore at a time.
  Result<double> gb_per_second(Testbed& testbed, const Prefixes& prefixes, const ReadingWay& way) {
    ColdBuffers buffers(pool_ / 2);
    const uint64_t bytes = prefixes[0].size() * prefixes[0][0].size;
    Duration taken{};
    for (size_t saver = 0; saver < prefixes.size(); ++saver) {
      const size_t host = (saver + way.hosts_further) % owners_;
      Result<Duration> wait = Duration{};
      if (way.takes_views) {
        const auto restored = testbed.restore(testbed.client(host), prefixes[saver]);
        wait = restored ? Result<Duration>(restored->wait) : restored.error();
      } else {
        wait = testbed.restore_into(prefixes[saver], buffers.take(bytes), host);
      }
      if (!wait) {
        return wait.error();
      }
      taken += *wait;
    }
    restored_bytes_ += prefixes.size() * bytes;
    return ratio(prefixes.size() * bytes, in_seconds(taken) * 1e9);
  }

  Result<Report> measure_size(Testbed& testbed, std::span<const Prefixes> by_way) {
    const Result<double> fio = fio_gb_per_second(testbed.cluster(), pool_ / 4 / drives_);
    if (!fio) {
      return fio.error();
    }
    Report row;
    row.set("block", size_text(by_way[0][0][0].size));
    row.set("fio", *fio);
    for (size_t way = 0; way < kReadingWays.size(); ++way) {
      const Result<double> rate = gb_per_second(testbed, by_way[way], kReadingWays.at(way));
      if (!rate) {
        return rate.error();
      }
      row.set(kReadingWays.at(way).name, *rate);
    }
    return row;
  }

  Result<Report> measure(Testbed& testbed, std::span<const Prefixes> stock) {
    Report report;
    for (; !stock.empty(); stock = stock.subspan(kReadingWays.size())) {
      const Result<Report> row = measure_size(testbed, stock);
      if (!row) {
        return row.error();
      }
      report.add_row("gb_per_second", *row);
    }
    std::this_thread::sleep_for(kUntilCounted);
    const Result<uint64_t> loaded = sum_over_disks(testbed.cluster(), &DiskReport::hit_bytes);
    if (!loaded) {
      return loaded.error();
    }
    // Below one, some blocks were in memory after all. Above, some were loaded twice.
    report.set("loaded_share", ratio(*loaded, restored_bytes_));
    report.set("wrong_answers", testbed.wrong_answers());
    return report;
  }

  uint32_t owners_ = 8;
  uint64_t pool_ = 512 * kMiB;
  uint64_t disk_ = 4 * kGiB;
  uint32_t drives_ = 1;
  std::vector<uint32_t> block_kib_ = {64, 256, 1024, 8192};
  uint64_t bytes_of_copies_ = 0;
  uint64_t restored_bytes_ = 0;
};

const Registration<DiskCommand> kDisk("disk", "Time restores from the owners' disks against fio");

}  // namespace
}  // namespace poolkv::bench
