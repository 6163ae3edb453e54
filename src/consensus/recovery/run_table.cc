#include "consensus/recovery/run_table.h"

namespace poolkv::consensus {

RunId RunTable::latest(MasterId master) const {
  const auto found = runs_.find(master);
  return found != runs_.end() ? found->second : RunId{};
}

std::vector<Run> RunTable::all() const {
  std::vector<Run> runs;
  runs.reserve(runs_.size());
  for (const auto& [master, run] : runs_) {
    runs.push_back({master, run});
  }
  return runs;
}

void RunTable::add(const Run& run) {
  runs_[run.master] = run.id;
  ++version_;
}

void RunTable::write() {
  durable_copy_ = needs_from();
  latest_copy_ = log_.end();
  log_.write(RunRecord{all()});
  written_ = log_.end();
}

}  // namespace poolkv::consensus
