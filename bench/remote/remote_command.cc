#include "bench/common/command.h"
#include "bench/common/cpu.h"
#include "bench/remote/scenarios.h"

namespace poolkv::bench {
namespace {

class RemoteCommand : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add_choice("--only", &only_, {"all", "wire", "overlap", "crowd", "bad-source"},
                     "which part to run");
    flags.add("--samples", &samples_, "gets for each figure; a quarter as many of the largest");
    flags.add("--spin", &spin_, "for every owner and master, such as 20ms");
    flags.add("--owner-flag", &owner_flag_, "one more for each owner, such as --encrypt-data");
  }

  Result<Report> run() override {
    if (samples_ == 0 || samples_ > kMaxSamples) {
      return Error{ErrorCode::kInvalidArgument,
                   "--samples must be from 1 to " + std::to_string(kMaxSamples)};
    }
    BareTcp bare;
    // The reader's pool is small, so that it forgets what the crowd restores.
    local::LaunchOptions options{.pools = {512 * kMiB, 2 * kGiB, 2 * kGiB, 2 * kGiB}};
    options.master_flags = options.owner_flags = {"--spin", spin_};
    if (!owner_flag_.empty()) {
      options.owner_flags.push_back(owner_flag_);
    }
    const auto cluster = ScratchCluster::launch(options);
    if (!cluster) {
      return cluster.error();
    }
    std::vector<Client> clients;
    for (const local::Node& owner : (*cluster)->nodes().owners) {
      Result<Client> client = Client::connect(owner.socket);
      if (!client) {
        return client.error();
      }
      clients.push_back(*std::move(client));
    }
    Testbed testbed((*cluster)->nodes(), std::move(clients));
    return measure(testbed, bare);
  }

 private:
  static constexpr uint32_t kMaxSamples = 2000;  // Their stock must fit the pools.

  bool runs(std::string_view part) const { return only_ == "all" || only_ == part; }

  Result<Report> measure(Testbed& testbed, BareTcp& bare) const {
    Report report;
    report.set("cores", usable_cores());
    Result<> done;
    if (runs("wire")) {
      done = measure_against_the_wire(testbed, bare, samples_, report);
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
  std::string spin_ = "0s";
  std::string owner_flag_;
};

const Registration<RemoteCommand> kRemote("remote",
                                          "Time gets from other owners against a bare TCP copy");

}  // namespace
}  // namespace poolkv::bench
