// A drive that stays bad. Every other fault heals before anything is judged.
#include "sim/simulation.h"

namespace poolkv::sim {

namespace {

constexpr Duration kTimeToNotice = 15s;
constexpr Duration kTimeToGetReady = 120s;
constexpr Duration kTimeToStop = 60s;

}  // namespace

// The run ends with this scene. The fault may meet a restart, and then meets a stop.
void Simulation::live_with_a_bad_drive() {
  const std::array<std::pair<std::string, OwnerDrive::Faults>, 6> kinds{{
      {"hangs", {.is_hung = true}},
      {"is read-only", {.is_full = true, .fails_syncs = true}},
      {"fails its reads", {.fails_reads = true}},
      {"fails its syncs", {.fails_syncs = true}},
      {"holds its syncs", {.holds_syncs = true}},
      {"loses its writes", {.lost_writes = 1}},
  }};
  fill_disks();
  await_known_disks();
  OwnerProcess& owner = owners_.front();
  const auto& [kind, faults] = kinds[world_.random.below(kinds.size())];
  OwnerDrive& drive = owner.disk()->any_drive();
  const std::string what = drive.name() + " of " + owner.name() + " " + kind + " for good";
  world_.log("fault: " + what);
  drive.faults = faults;
  if (world_.chance(0.5)) {
    owner.kill();
    owner.start();
  }
  set_traffic(true);
  world_.run_for(1s);
  set_traffic(false);
  world_.run_for(world_.between(0s, kTimeToNotice));
  if (settings_.replicas > 1) {
    const auto is_ready = [&] { return owner.core().is_ready(owner.clock()); };
    world_.require(world_.run_until(is_ready, kTimeToGetReady), what + ", and it is not ready");
  }

  const bool is_alone = world_.chance(0.5);
  for (OwnerProcess& other : owners_) {
    if (is_alone && &other != &owner) {
      other.kill();
    }
  }
  owner.after(0ms, [&owner] { owner.core().leave(); });
  world_.run_for(1ms);
  const bool has_gone =
      world_.run_until([&] { return lets_go(owner, /*must_move_pins=*/false); }, kTimeToStop);
  world_.require(has_gone || is_alone || settings_.replicas == 1, what + ", and it does not stop");
}

}  // namespace poolkv::sim
