// What one pool costs its host: time to start, attach and restart, memory beyond it, and idle CPU.
#include <atomic>
#include <fstream>
#include <thread>

#include "base/pages.h"
#include "base/system.h"
#include "bench/common/command.h"
#include "bench/common/cpu.h"
#include "bench/common/payload.h"
#include "bench/common/process.h"
#include "bench/common/scratch_cluster.h"
#include "bench/local/touch.h"

namespace poolkv::bench {
namespace {

constexpr Duration kPoolTimeout = 300s;
constexpr Duration kIdleTime = 5s;

enum class Step : uint32_t { kNone, kAttach, kFill, kTouchAll, kPutAgain, kGetAndPut };

struct Order {
  Step step;
  uint32_t number;
};

struct Progress {
  std::atomic<uint32_t> steps_done;
  Duration took;
};

// A field of /proc/PID/status.
double mebibytes_of(pid_t process, const std::string& field) {
  std::ifstream status("/proc/" + std::to_string(process) + "/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field + ":")) {
      return std::stod(line.substr(field.size() + 1)) / kKiB;
    }
  }
  return 0;
}

// Worker processes that take each step together.
class Crew {
 public:
  Crew(std::string socket, uint32_t workers, uint64_t blocks, uint64_t block_bytes)
      : socket_(std::move(socket)), blocks_(blocks), progress_(workers), buffer_(block_bytes) {
    for (uint32_t worker = 0; worker < workers; ++worker) {
      children_.push_back(Child::fork([&] { return work(worker); }));
    }
  }

  // Gives the slowest worker's time.
  Result<Duration> take(Step step) {
    order_[0] = {step, ++steps_};
    Duration longest{};
    for (size_t worker = 0; worker < children_.size(); ++worker) {
      while (progress_[worker].steps_done != steps_) {
        if (!children_[worker].is_running()) {
          return Error{ErrorCode::kSystem, "a worker failed"};
        }
        std::this_thread::sleep_for(1ms);
      }
      longest = std::max(longest, progress_[worker].took);
    }
    return longest;
  }

  pid_t first_pid() const { return children_[0].pid(); }

 private:
  Result<> work(uint32_t worker) {
    for (Progress& progress = progress_[worker];; std::this_thread::sleep_for(1ms)) {
      const auto [step, number] = order_[0].load();
      if (number == progress.steps_done) {
        continue;
      }
      const Time start = Clock::now();
      if (Result<> taken = perform(step, worker); !taken) {
        return taken;
      }
      progress.took = Clock::now() - start;
      progress.steps_done = number;
    }
  }

  Result<> perform(Step step, uint32_t worker) {
    Result<> result;
    if (step == Step::kAttach) {
      Result<Client> client = Client::connect(socket_, kPoolTimeout);
      if (!client) {
        return client.error();
      }
      client_ = *std::move(client);
    } else if (step == Step::kPutAgain) {
      result = put(new_block(worker));
    } else if (step == Step::kGetAndPut) {
      result = touch(blocks_ - 1 - entropy() % (blocks_ / 2), /*verify=*/true, /*is_there=*/true);
      result = result ? put(new_block(worker)) : result;
    } else if (step == Step::kFill) {
      for (uint64_t block = worker; result && block < blocks_; block += progress_.size()) {
        result = put(block);
      }
    } else {
      for (uint64_t block = 0; result && block < blocks_; ++block) {
        result = touch(block, /*verify=*/block % progress_.size() == worker);
      }
    }
    return result;
  }

  // After a crash, to replace a value would wait for the old index's lease.
  uint64_t new_block(uint32_t worker) const {
    return blocks_ + progress_[worker].steps_done * progress_.size() + worker;
  }

  Result<> put(uint64_t block) {
    fill_payload(buffer_, first_stamp_ + block);
    return client_->put(std::to_string(block), buffer_, {}, kPoolTimeout);
  }

  Result<> touch(uint64_t block, bool verify, bool is_there = false) {
    const auto view = client_->get(std::to_string(block), kPoolTimeout);
    if (view && !*view && is_there) {
      return Error{ErrorCode::kSystem, "a restart has lost a value"};
    }
    if (!view || !*view) {
      return view ? Result<>() : view.error();  // It may have been evicted.
    }
    touch_pages((*view)->bytes());
    if (verify && !is_payload((*view)->bytes(), first_stamp_ + block)) {
      return Error{ErrorCode::kSystem, "wrong answer: a value was not read as it was put"};
    }
    return {};
  }

  const std::string socket_;
  const uint64_t blocks_;
  const uint64_t first_stamp_ = entropy();
  const SharedArray<std::atomic<Order>> order_{1};
  const SharedArray<Progress> progress_;
  std::vector<Child> children_;
  uint32_t steps_ = 0;

  std::optional<Client> client_;  // These two are each worker's own.
  Bytes buffer_;
};

class PoolCommand final : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add("--workers", &workers_, "Processes that attach");
    flags.add_size("--pool", &pool_bytes_, "Of the one owner");
    flags.add_size("--block-size", &block_bytes_, "Of each value");
    flags.add("--fill", &fill_, "The share of the pool that they take");
    flags.add("--only-restarts", &only_restarts_, "Measure nothing else of a filled pool");
    flags.add("--no-huge-pages", &no_huge_pages_, "As on a host that offers none");
  }

  Result<Report> run() override {
    local::LaunchOptions options{.owners = 1, .pools = {pool_bytes_}, .settings = {.replicas = 1}};
    if (no_huge_pages_) {
      options.owner_flags = {"--no-huge-pages"};
    }
    const Time start = Clock::now();
    const auto cluster = ScratchCluster::launch(options);
    if (!cluster) {
      return cluster.error();
    }
    report_.set("pool_bytes", pool_bytes_);
    report_.set("seconds.start_cluster_to_first_put", in_seconds(Clock::now() - start));
    if (const Result<> measured = measure((*cluster)->nodes()); !measured) {
      return measured.error();
    }
    return std::move(report_);
  }

 private:
  Result<> measure(local::Cluster cluster) {
    const local::Node& owner = cluster.owners[0];
    Crew crew(owner.socket, workers_,
              static_cast<uint64_t>(fill_ * ratio(pool_bytes_, block_bytes_)), block_bytes_);
    for (const auto& [step, name] :
         {std::pair(Step::kAttach, "attach_all_at_once"), std::pair(Step::kFill, "fill"),
          std::pair(Step::kTouchAll, "touch_every_page")}) {
      const Result<Duration> took = crew.take(step);
      if (!took) {
        return took.error();
      }
      report_.set(std::string("seconds.") + name, in_seconds(*took));
      if (step == Step::kFill && only_restarts_) {
        return measure_restarts(cluster, crew);
      }
    }
    report_memory(owner.pid, crew.first_pid());

    CpuMeter meter({owner.pid});
    std::this_thread::sleep_for(kIdleTime);
    report_.set("idle_owner_share_of_a_core", meter.read().process_seconds / in_seconds(kIdleTime));

    const Result<Report> touch = measure_first_touch(owner.socket, 100);
    if (!touch) {
      return touch.error();
    }
    report_.set("first_touch_us_per_mib", *touch);
    return measure_restarts(cluster, crew);
  }

  void report_memory(pid_t owner, pid_t worker) {
    const double shared = mebibytes_of(owner, "RssShmem") - ratio(pool_bytes_, kMiB);
    report_.set("mib_beyond_pool.index_and_tables", shared);
    report_.set("mib_beyond_pool.owner_heap", mebibytes_of(owner, "RssAnon"));
    report_.set("mib_beyond_pool.owner_page_tables", mebibytes_of(owner, "VmPTE"));
    report_.set("mib_beyond_pool.each_workers_page_tables", mebibytes_of(worker, "VmPTE"));
  }

  Result<> measure_restarts(local::Cluster& cluster, Crew& crew) {
    Result<> done = measure_restart("announced", SIGUSR2, Step::kGetAndPut, cluster, crew);
    if (done) {
      done = measure_restart("killed", SIGKILL, Step::kGetAndPut, cluster, crew);
    }
    if (done) {
      done = local::kill_nodes(cluster.keepers);
    }
    return done ? measure_restart("new_pool", SIGKILL, Step::kPutAgain, cluster, crew) : done;
  }

  Result<> measure_restart(const std::string& name, int signal, Step step, local::Cluster& cluster,
                           Crew& crew) {
    const auto note = [&, from = Clock::now()](const char* what, Time start = {}) {
      report_.set("restart_seconds." + name + what,
                  in_seconds(Clock::now() - std::max(from, start)));
    };
    local::Node& owner = cluster.owners[0];
    Result<> restarted = local::kill_nodes({owner}, signal);
    note(".stopping");
    const Time start = Clock::now();
    restarted = restarted ? local::start_node(owner, local::Lifetime::kWithCaller) : restarted;
    const Result<Duration> served = restarted ? crew.take(step) : restarted.error();
    if (!served) {
      return served.error();
    }
    note(".start_to_serving_every_worker", start);
    Result<> healthy = local::await_health(cluster, start + kPoolTimeout);
    note(".start_to_healthy", start);
    return healthy;
  }

  uint32_t workers_ = 24;
  uint64_t pool_bytes_ = 4 * kGiB;
  uint64_t block_bytes_ = kMiB;
  double fill_ = 0.9;
  bool only_restarts_ = false;
  // Gains nothing: the first read of a MiB took 48 µs instead of 8. Off, as it is for owners. Turn
  // it on to see a host that has no huge pages. See journal/pool-memory.md.
  bool no_huge_pages_ = false;
  Report report_;
};

const Registration<PoolCommand> kPool("pool", "Measure what one large pool costs its host");

}  // namespace
}  // namespace poolkv::bench
