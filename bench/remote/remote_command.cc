#include "bench/common/command.h"
#include "bench/common/cpu.h"
#include "bench/remote/scenarios.h"

namespace poolkv::bench {
namespace {

class RemoteCommand : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add_choice("--only", &only_,
                     {"all", "wire", "copies", "overlap", "crowd", "bad-source", "full-rate",
                      "prefix", "match", "routing"},
                     "which part to run; the last four run only alone");
    flags.add("--prefix-blocks", &prefix_blocks_,
              "of 3 MB each; the run takes seven times their memory");
    flags.add("--samples", &samples_, "gets for each figure; a quarter as many of the largest");
    flags.add("--spin", &spin_, "for every owner and master, such as 20ms");
    flags.add("--owner-flag", &owner_flag_,
              "one more for each owner, such as --encrypt-data=false");
  }

  Result<Report> run() override {
    if (samples_ == 0 || samples_ > kMaxSamples) {
      return Error{ErrorCode::kInvalidArgument,
                   "--samples must be from 1 to " + std::to_string(kMaxSamples)};
    }
    if (prefix_blocks_ == 0 || prefix_blocks_ > kMaxPrefixBlocks) {
      return Error{ErrorCode::kInvalidArgument,
                   "--prefix-blocks must be from 1 to " + std::to_string(kMaxPrefixBlocks)};
    }
    BareTcp bare;
    // Each of the three holders pins two thirds of a stock, in less than half of its pool.
    const uint64_t pool = (2 + large_stock_bytes() * 3 / 2 / kGiB) * kGiB;
    local::LaunchOptions options{.pools = {kReadersPoolBytes, pool, pool, pool}};
    options.master_flags = options.owner_flags = {"--spin", spin_};
    if (!owner_flag_.empty()) {
      options.owner_flags.push_back(owner_flag_);
    }
    const auto cluster = ScratchCluster::launch(options);
    auto clients = cluster ? connect_to_all((*cluster)->nodes()) : cluster.error();
    if (!clients) {
      return clients.error();
    }
    Testbed testbed((*cluster)->nodes(), *std::move(clients));
    return measure(testbed, bare);
  }

 private:
  static constexpr uint32_t kMaxSamples = 2000;  // Their stock must fit the pools.
  static constexpr uint32_t kMaxPrefixBlocks = 4000;

  bool runs(std::string_view part) const { return only_ == "all" || only_ == part; }

  uint64_t large_stock_bytes() const {
    return only_ == "prefix"      ? prefix_blocks_ * kLongPrefixBlockBytes
           : only_ == "full-rate" ? full_rate_stock_bytes(samples_)
                                  : 0;
  }

  Result<Report> measure(Testbed& testbed, BareTcp& bare) const {
    Report report;
    report.set("cores", usable_cores());
    Result<> done;
    if (runs("wire")) {
      done = measure_against_the_wire(testbed, bare, samples_, report);
    }
    if (done && runs("copies")) {
      done = measure_copies_against_the_wire(testbed, bare, samples_, report);
    }
    if (only_ == "full-rate") {
      done = measure_full_rate(testbed, samples_, report);
    }
    if (only_ == "prefix") {
      done = measure_long_prefix(testbed, bare, prefix_blocks_, report);
    }
    if (only_ == "match") {
      done = measure_long_match(testbed, samples_, report);
    }
    if (only_ == "routing") {
      done = measure_routing(testbed, samples_, report);
    }
    if (done && runs("overlap")) {
      done = measure_overlap(testbed, samples_, report);
    }
    if (done && runs("crowd")) {
      done = measure_small_behind_large(testbed, samples_, report);
    }
    if (done && runs("bad-source")) {
      done = measure_bad_source(testbed, samples_, report);
    }
    report.set("wrong_answers", testbed.wrong_answers());
    return done ? Result<Report>(std::move(report)) : done.error();
  }

  std::string only_ = "all";
  uint32_t samples_ = 1000;
  uint32_t prefix_blocks_ = 3000;
  std::string spin_ = "0s";
  std::string owner_flag_;
};

const Registration<RemoteCommand> kRemote("remote",
                                          "Time gets from other owners against a bare TCP copy");

}  // namespace
}  // namespace poolkv::bench
