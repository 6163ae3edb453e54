#pragma once

#include "bench/replay/holder.h"
#include "bench/replay/ledger.h"
#include "bench/replay/outcome.h"

namespace poolkv::bench {

// A request in a run.
struct Cue {
  const Request& request;
  Time due;
  Outcome& outcome;

  Duration waited() const { return Clock::now() - due; }
};

// Carries out requests against a session, times them and judges every answer. Thread-safe.
class Player {
 public:
  Player(Session& session, Ledger& ledger) : session_(session), ledger_(ledger) {}

  // These and the private calls are false if some key had no answer. Of a restore, `play` only
  // reads.
  bool play(const Cue& cue);
  bool save_rest(const Cue& cue);

 private:
  // The blocks of a request, as a session takes them.
  struct Batch {
    Batch(std::span<const Block> blocks, const Ledger& ledger, Session& session);

    // Not if the store could not be reached to tag them.
    bool has_keys() const { return keys.size() == names.size(); }

    std::vector<std::string> names;
    std::vector<Key> keys;
    std::vector<size_t> sizes;
    std::vector<size_t> largest_sizes;
  };

  bool look_up(const Cue& cue, const Batch& batch);
  bool read(const Cue& cue);
  bool put(std::span<const Block> blocks, PutOptions options, Outcome& outcome);
  bool erase(std::span<const Block> blocks);

  std::vector<Ledger::WriteNumber> begin_writes(std::span<const Block> blocks, Ledger::Kind kind);

  Session& session_;
  Ledger& ledger_;
  Holder holder_;
};

}  // namespace poolkv::bench
