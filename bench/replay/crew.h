#pragma once

#include <optional>

#include "bench/replay/victims.h"
#include "bench/replay/worker.h"

namespace poolkv::bench {

// The worker processes of a replay, as the process that directs them sees them.
class Crew {
 public:
  // Forks them. They connect, and wait for the stage's start.
  Crew(const Store& store, Stage& stage, Layout layout, uint32_t threads);

  // Whether every worker that was not killed has come this far. An error if one ended by itself.
  Result<bool> has_reached(Stage::Phase phase);
  std::vector<pid_t> pids() const;

  // Returns the worker that it hit, as its index in the layout.
  size_t inflict(const Fault& fault);
  void resume_all();

 private:
  void start(size_t worker);
  Result<> work(size_t worker) const;

  const Store& store_;
  Stage& stage_;
  Layout layout_;
  std::vector<Script> scripts_;
  std::vector<std::optional<Child>> workers_;
  Victims victims_;
};

}  // namespace poolkv::bench
