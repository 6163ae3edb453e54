#include <algorithm>
#include <bit>
#include <thread>

#include "admin/status.h"
#include "bench/common/command.h"
#include "bench/common/process.h"
#include "bench/common/scratch_cluster.h"
#include "bench/fanout/host.h"
#include "bench/replay/stores/node_faults.h"

namespace poolkv::bench {
namespace {

// Masters hand shards to each other until they are even, and a new leader starts new trees.
constexpr Duration kTimeToEvenOut = 3s;

void add_rows(const Plan& plan, const std::vector<HostOutcome>& outcomes, Report& report) {
  std::vector<Hop> hops;
  std::vector<Duration> waits(plan.rounds);
  uint64_t short_restores = 0;
  auto wrong_answers = static_cast<uint64_t>(report.number("wrong_answers"));
  for (const HostOutcome& outcome : outcomes) {
    hops.insert(hops.end(), outcome.hops.begin(), outcome.hops.end());
    std::ranges::transform(waits, outcome.last_waits, waits.begin(), std::ranges::max);
    short_restores += outcome.short_restores;
    wrong_answers += outcome.wrong_answers;
  }
  report.set("wrong_answers", wrong_answers);

  Report row;
  row.set("hosts", plan.hosts);
  row.set("first_round_ms", in_seconds(waits[0]) * 1e3);  // It also opens the connections.
  std::ranges::sort(waits);
  row.set("median_ms", in_seconds(waits[waits.size() / 2]) * 1e3);
  row.set("worst_ms", in_seconds(waits.back()) * 1e3);
  row.set("short_restores", short_restores);
  report.add_row("last_reader", row);

  Report trees = describe_trees(hops);
  trees.set("log2_plus_1", std::bit_width(plan.hosts - 1) + 1);
  trees.set("hosts", plan.hosts);
  report.add_row("relay", trees);
}

// Shows how far the readers really met the failover.
Result<> add_quorum_reads(const local::Cluster& cluster, uint32_t hosts, Report& report) {
  const Result<admin::Access> access = cluster.access();
  const auto status = access ? admin::fetch_status(*access, 5s) : access.error();
  if (!status) {
    return status.error();
  }
  uint64_t quorum_reads = 0;
  uint64_t capped_pulls = 0;
  for (const protocol::OwnerStatus& owner : status->owners) {
    quorum_reads += owner.report.quorum_reads;
    capped_pulls += owner.report.capped_pulls;
  }
  Report row;
  row.set("hosts", hosts);
  row.set("quorum_reads", quorum_reads);
  row.set("capped_pulls", capped_pulls);
  report.add_row("failover", row);
  return {};
}

class FanoutCommand : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add("--hosts", &hosts_, "how many owners; each number is a run");
    flags.add("--readers", &plan_.readers, "threads, over all hosts");
    flags.add("--rounds", &plan_.rounds, "each with a new prefix");
    flags.add("--blocks", &plan_.blocks, "in the prefix");
    flags.add_size("--block-size", &plan_.block_bytes, "of each block");
    flags.add("--masters", &masters_, "in the benchmark's own cluster");
    flags.add("--warm-up", &warm_up_seconds_,
              "more seconds to wait first; owners open all their links in 0.3 for each host");
    flags.add_choice("--fault", &fault_, {"none", "kill", "pause"},
                     "for the busiest master, just before each round");
    flags.add("--socket", &socket_, "play one host of a running fleet: run this on each of them");
    flags.add("--host", &host_, "with --socket: this host's number; host 0 reports");
    flags.add("--owner-log", &owner_log_, "with --socket: its owner's log, at --log-level debug");
    flags.add("--name", &plan_.name, "with --socket: the same on every host, and new to the fleet");
  }

  Result<Report> run() override {
    if (hosts_.empty() || std::ranges::min(hosts_) < 2 || plan_.rounds == 0 || plan_.blocks == 0) {
      return Error{ErrorCode::kInvalidArgument, "a fan-out needs two hosts, a round and a block"};
    }
    if (!socket_.empty() && (hosts_.size() != 1 || host_ >= hosts_[0])) {
      return Error{ErrorCode::kInvalidArgument,
                   "--socket needs one --hosts, and a --host below it"};
    }
    if (fault_ != "none" && (!socket_.empty() || masters_ < 3)) {
      return Error{ErrorCode::kInvalidArgument, "--fault needs three --masters, and no --socket"};
    }
    Report report;
    report.set("readers", plan_.readers);
    report.set("prefix", size_text(plan_.blocks * plan_.block_bytes));
    for (const uint32_t hosts : hosts_) {
      plan_.hosts = hosts;
      const auto outcomes =
          socket_.empty() ? play_all_hosts(report) : play_host(plan_, host_, socket_, owner_log_);
      if (!outcomes) {
        return outcomes.error();
      }
      if (!outcomes->empty()) {
        add_rows(plan_, *outcomes, report);
      }
    }
    return report;
  }

 private:
  Result<std::vector<HostOutcome>> play_all_hosts(Report& report) const {
    // A client may hold a third of its pool.
    const uint64_t pool_bytes = std::max(64 * kMiB, 8 * plan_.blocks * plan_.block_bytes);
    const auto cluster = ScratchCluster::launch({.masters = masters_,
                                                 .owners = plan_.hosts,
                                                 .pools = {pool_bytes},
                                                 .owner_flags = {"--log-level", "debug"}});
    if (!cluster) {
      return cluster.error();
    }
    std::this_thread::sleep_for(kTimeToEvenOut + std::chrono::seconds(warm_up_seconds_));
    local::Cluster nodes = (*cluster)->nodes();
    NodeFaults faults(nodes, local::Lifetime::kWithCaller);
    const Plan plan = fault_ == "none" ? plan_ : with_faults(faults);
    const auto play = [&](uint32_t host) {
      const local::Node& owner = (*cluster)->nodes().owners[host];
      return play_host(plan, host, owner.socket, owner.log);
    };
    std::vector<Child> others;
    for (uint32_t host = 1; host < plan_.hosts; ++host) {
      others.push_back(Child::fork([&] {
        const auto played = play(host);
        return played ? Result<>() : played.error();
      }));
    }
    auto outcomes = play(0);
    const Result<> added =
        outcomes && plan.begin_fault ? add_quorum_reads(nodes, plan.hosts, report) : Result<>();
    faults.end();
    return added ? outcomes : added.error();
  }

  Plan with_faults(NodeFaults& faults) const {
    const auto inflict = [&faults](Mishap what) {
      const Result<Victim> victim = faults.inflict({.what = what, .role = Role::kMasterLeader});
      return victim ? Result<>() : victim.error();
    };
    const bool kills = fault_ == "kill";
    Plan plan = plan_;
    plan.begin_fault = [=] { return inflict(kills ? Mishap::kKill : Mishap::kPause); };
    plan.end_fault = [=] {
      Result<> undone = inflict(kills ? Mishap::kRestart : Mishap::kResume);
      std::this_thread::sleep_for(kTimeToEvenOut);
      return undone;
    };
    return plan;
  }

  Plan plan_{.name = "fanout-" + std::to_string(entropy()), .block_bytes = kMiB};
  std::vector<uint32_t> hosts_{8, 32, 128};
  uint32_t masters_ = 3;
  uint32_t warm_up_seconds_ = 0;
  std::string fault_ = "none";
  std::string socket_;
  uint32_t host_ = 0;
  std::string owner_log_;
};

const Registration<FanoutCommand> kFanout("fanout",
                                          "Have every host ask for one cold prefix at once");

}  // namespace
}  // namespace poolkv::bench
