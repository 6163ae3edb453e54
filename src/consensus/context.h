#pragma once

#include <map>

#include "base/random.h"
#include "consensus/election/fitness.h"
#include "consensus/groups.h"
#include "consensus/options.h"
#include "consensus/peers.h"
#include "consensus/storage/log.h"
#include "consensus/timing.h"

namespace poolkv::consensus {

struct Counters {
  uint64_t campaigns = 0;  // For want of a leader.
  uint64_t stalls = 0;     // Of its own: see kOwnStall.
  uint64_t silences = 0;   // As long, of a leader that then went on.
  Duration last_stall{};
  Duration last_silence{};
  uint64_t terms_led = 0;
  uint64_t handovers = 0;
  uint64_t reliefs = 0;  // Those of them that were because it could not serve.
  uint64_t snapshots_saved = 0;
  uint64_t snapshots_received = 0;
};

// What all the replicas of one master share.
struct Context {
  Context(Options given, Network& network, Disk& disk)
      : options(std::move(given)),
        random(options.seed),
        log(disk),
        runs(log),
        peers(options.self, runs, network) {}

  const Options options;
  Random random;
  Log log;
  RunTable runs;
  Peers peers;
  std::map<GroupId, GroupPlacement> placements;
  Counters counters;
  Fitness fitness;

  bool would_lead = true;
  uint32_t reach = 0;                   // See election/reach.h.
  bool placements_are_current = false;  // Those read from an old disk are not to be acted on.
  Time awake_since;                     // See kOwnStall.
  Duration patience{};                  // See kMostPatience.
  Duration unrest{};                    // See kMostUnrest.
  Time next_rebalance;
  int snapshot_streams = 0;
};

}  // namespace poolkv::consensus
