// A worker's part of the trace, and what it will need for that.
#pragma once

#include "bench/replay/store.h"

namespace poolkv::bench {

struct Script {
  struct Line {
    size_t request = 0;  // Its index in the trace.
    size_t after = 0;    // It waits for this many of the worker's first lines to end.
    size_t bytes = 0;    // The most that its values can have.
  };

  // Each kind of work has threads of its own, so that no read queues behind a write.
  struct Threads {
    uint32_t reading = 0;  // Restores and gets.
    uint32_t saving = 0;   // What restores did not find.
    uint32_t writing = 0;  // Puts and deletes.
  };

  Needs needs;
  Threads threads;
  std::vector<Line> lines;
};

// One for each worker of the layout, host by host, with up to `threads` of each kind. A worker
// overlaps its requests, as an engine does, but keeps the order of two that name one key unless
// each is a get or a restore. A get also waits for the restore that first saves its key. A restore
// does not, since no engine holds a prompt back for a save.
std::vector<Script> write_scripts(const Trace& trace, Layout layout, uint32_t threads);

}  // namespace poolkv::bench
