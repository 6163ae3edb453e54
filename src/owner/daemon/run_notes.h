// Before format 13 the root knows neither a run's boot nor its keeper's place. So each run notes
// them beside its witness record, for its successor at the same socket.
#pragma once

#include "owner/daemon/options.h"
#include "owner/disk/witness_files.h"

namespace poolkv::owner {

class RunNotes {
 public:
  // Before this run makes its socket.
  RunNotes(const Options& options, uint64_t kernel);

  void note_own_run(uint64_t nonce) { own_.nonce = nonce; }
  void take(const FoundNotes& found);
  bool is_complete() const { return is_complete_; }  // It has taken what there is to find.
  void on_joined();                                  // No earlier run matters any more.

  // That run's note, or else one that is inferred for release 0.3's last run here, or null.
  const RunNote* find(uint64_t nonce) const;
  std::vector<RunNote> all() const;

 private:
  std::optional<RunNote> infer_note(const FoundNotes& found) const;

  std::filesystem::path socket_;
  std::optional<FileTime> used_since_;  // When the oldest remains of a run were put beside it.
  RunNote own_;
  std::vector<RunNote> earlier_;  // The last that has joined, and then those that may have.
  bool is_complete_ = false;
};

}  // namespace poolkv::owner
