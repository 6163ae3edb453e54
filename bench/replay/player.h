#pragma once

#include "bench/replay/holder.h"
#include "bench/replay/ledger.h"
#include "bench/replay/outcome.h"

namespace poolkv::bench {

// Carries out requests against a session, times them and judges every answer. Thread-safe.
class Player {
 public:
  Player(Session& session, Ledger& ledger) : session_(session), ledger_(ledger) {}

  // Fills in everything from `Outcome::read` on, and returns the state.
  Outcome::State play(const Request& request, Time due, Outcome& outcome);

 private:
  // The blocks of a request, as a session takes them.
  struct Batch {
    Batch(std::span<const Block> blocks, const Ledger& ledger);

    std::vector<std::string> names;
    std::vector<Key> keys;
    std::vector<size_t> sizes;
    std::vector<size_t> largest_sizes;
  };

  // Each is false if some key had no answer.
  bool look_up(const Request& request, const Batch& batch, Time due, Outcome& outcome);
  bool read(const Request& request, Time due, Outcome& outcome);
  bool put(std::span<const Block> blocks, PutOptions options, Outcome& outcome);
  bool erase(std::span<const Block> blocks);

  std::vector<Ledger::WriteNumber> begin_writes(std::span<const Block> blocks, Ledger::Kind kind);

  Session& session_;
  Ledger& ledger_;
  Holder holder_;
};

}  // namespace poolkv::bench
