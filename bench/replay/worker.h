// One worker process of a replay.
#pragma once

#include "bench/replay/ledger.h"
#include "bench/replay/outcome.h"
#include "bench/replay/store.h"

namespace poolkv::bench {

// A worker's part of the trace.
struct Script {
  struct Line {
    size_t request = 0;  // Its index in the trace.
    size_t after = 0;    // It waits for this many of the worker's first lines to end.
  };

  Needs needs;
  std::vector<Line> lines;
};

// One for each worker of the layout, host by host. A worker overlaps its requests, as an engine
// does, but keeps the order of two that name one key unless each is a get or a restore. A get also
// waits for the restore that first saves its key. A restore does not, since no engine holds a
// prompt back for a save.
std::vector<Script> write_scripts(const Trace& trace, Layout layout, uint32_t threads);

// What the workers share with the process that directs them.
struct Stage {
  Stage(const Trace& trace, size_t workers)
      : trace(trace), ledger(trace), outcomes(trace.requests.size()), phases(workers) {}

  // The trace's time 0. Zero until every worker is ready.
  std::atomic<Time>& start() const { return shared_start[0]; }

  enum class Phase : uint8_t { kConnecting, kReady, kDone };

  const Trace& trace;
  Ledger ledger;
  SharedArray<Outcome> outcomes;
  SharedArray<std::atomic<Phase>> phases;
  SharedArray<std::atomic<Time>> shared_start{1};
};

// Plays the lines that are due at `from` or later, each at its time whatever became of the others.
void play_script(const Script& script, Duration from, Session& session, Stage& stage);

}  // namespace poolkv::bench
