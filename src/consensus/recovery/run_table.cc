#include "consensus/recovery/run_table.h"

namespace poolkv::consensus {

Run RunTable::find(MasterId master) const {
  const auto found = runs_.find(master);
  return found != runs_.end() ? found->second : Run{};
}

std::vector<Run> RunTable::all() const {
  std::vector<Run> runs;
  runs.reserve(runs_.size());
  for (const auto& [master, run] : runs_) {
    runs.push_back(run);
  }
  return runs;
}

void RunTable::add(const Run& run) {
  runs_[run.master] = run;
  ++version_;
}

void RunTable::write() {
  durable_copy_ = needs_from();
  latest_copy_ = log_.end();
  log_.write(RunRecord{own_disk_, all()});
  written_ = log_.end();
}

}  // namespace poolkv::consensus
