#include <spdlog/spdlog.h>
#include <unistd.h>

#include "admin/status_page.h"
#include "base/scheduling.h"
#include "consensus/storage/file_disk.h"
#include "master/daemon/format.h"
#include "master/daemon/go_runtime.h"
#include "master/daemon/health_reporter.h"
#include "master/daemon/order_reader.h"
#include "master/daemon/stop_gate.h"
#include "master/daemon/summoner.h"
#include "net/io/socket.h"
#include "service/watchdog.h"

namespace poolkv::master {
namespace {

constexpr Duration kHandoverDeadline = 2s;

// A failing disk fails again at every retry.
void log_disk_trouble(const Error& error) {
  static std::atomic<Time> next_report;
  if (const Time now = Clock::now(); now >= next_report.load()) {
    next_report = now + 5s;
    spdlog::error(error.message);
  }
}

[[noreturn]] void end_for_good(consensus::Exit reason, const std::string& data_dir) {
  if (reason == consensus::Exit::kRetired) {
    spdlog::error(
        "retired: another disk has succeeded this one, which can never be a master again. To use "
        "this host, remove all that is in {}, start it again, and give its address to `poolkv "
        "add-master`",
        data_dir);
  } else {
    spdlog::error("fenced: a later process runs on a copy of {}, so this one ends", data_dir);
  }
  service::exit_at_once(service::kExitFenced);
}

void end_if_misconfigured(const Options& options, const protocol::Settings* of_fleet) {
  if (const Result<> checked =
          of_fleet != nullptr ? check_settings(options, *of_fleet) : Result<>();
      !checked) {
    service::exit_at_once(service::complain(checked.error()));
  }
}

[[noreturn]] void serve(Server& server, net::EventLoop& loop, service::Endpoints& endpoints,
                        const admin::Access& own_access, const Options& options) {
  admin::StatusPage page(own_access);
  HealthReporter vitals;
  const service::Vitals shown = vitals.for_monitor(page.routes());
  const service::Monitor monitor(endpoints, shown);
  const service::Watchdog watchdog(options.hang_timeout, shown.last_turn);
  OrderReader orders(options, loop, server);
  Summoner summoner(endpoints.credentials);
  std::optional<Time> exit_by;
  const auto stop = [&] {
    spdlog::info("stopping: handing over the groups that this master leads");
    server.node().leave();
    exit_by = exit_by ? Clock::now() : Clock::now() + kHandoverDeadline;
  };
  StopGate gate(server, options.daemon.name, own_access);
  bool is_at_gate = false;
  const service::StopSignals signals(loop, [&] {
    is_at_gate = options.stay_while_needed && !exit_by;
    if (!is_at_gate) {
      stop();
    }
  });
  set_time_slice(kBriefSlice);
  while (!exit_by || (Clock::now() < *exit_by && server.node().can_hand_over(Clock::now()))) {
    loop.run_once(server.poll());
    server.set_credentials(endpoints.credentials.status());
    vitals.update(server, Clock::now());
    summoner.poll(server.master(), Clock::now());
    if (is_at_gate && gate.opens(Clock::now())) {
      is_at_gate = false;
      stop();
    }
    if (const std::optional<consensus::Exit> reason = server.node().exit()) {
      end_for_good(*reason, options.data_dir);
    }
    end_if_misconfigured(options, vitals.fleet_settings());
  }
  server.poll();
  spdlog::info("stopped");
  // Nothing depends on a tidy end, and a stalled disk's threads could never be joined.
  service::exit_at_once(0);
}

Result<> run(const Options& options) {
  const auto masters = listed_masters(options);
  if (!masters) {
    return masters.error();
  }
  auto endpoints = service::start_daemon(options.daemon);
  if (!endpoints) {
    return endpoints.error();
  }
  const std::string own_address = net::local_address(endpoints->listening.get()).text();
  finish_starting_go();
  net::EventLoop loop;
  const auto wake = [&loop] { loop.post([] {}); };
  const auto disk = consensus::FileDisk::open(options.data_dir, options.daemon.name,
                                              {wake, log_disk_trouble}, {kClusterIdFile});
  if (!disk) {
    return disk.error();
  }
  Server server(options, *masters, loop, **disk, *endpoints);
  spdlog::info("read {} groups from disk {:016x} in {}; listening on {}",
               server.node().status(Clock::now()).replicas, raw((*disk)->id()), options.data_dir,
               options.daemon.listen);
  serve(server, loop, *endpoints, {{own_address}, endpoints->credentials}, options);
}

}  // namespace
}  // namespace poolkv::master

int main(int argc, char** argv) {
  using namespace poolkv;
  service::Flags flags("poolkv-master",
                       "Keeps the members of a poolkv fleet and where each value is.");
  master::Options options;
  master::add_flags(flags, options);
  if (const auto status = flags.parse(argc, argv)) {
    return *status;
  }
  const Result<> result = options.format ? master::format_disk(options) : master::run(options);
  return result ? 0 : service::complain(result.error());
}
