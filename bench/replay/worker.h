// One worker process of a replay.
#pragma once

#include "bench/replay/ledger.h"
#include "bench/replay/outcome.h"
#include "bench/replay/script.h"

namespace poolkv::bench {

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
  SharedArray<std::atomic<uint64_t>> cold_buffers{1};
};

// Plays the lines that are due at `from` or later, each at its time whatever became of the others.
void play_script(const Script& script, Duration from, Session& session, Stage& stage);

}  // namespace poolkv::bench
