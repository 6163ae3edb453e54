// The main job on separate machines. Each runs the replay with the same flags but its own --seat:
// all make the same trace, and each plays one host's part of it against its own owner.
#pragma once

#include "bench/common/command.h"
#include "bench/replay/store.h"

namespace poolkv::bench {

struct Seat {
  void declare(Flags& flags);
  bool is_taken() const { return !socket.empty() || !servers.empty(); }

  Result<> check(std::string_view store_name, uint32_t hosts) const;
  // `fleet` tells the number of owners, the size of their pools, and R.
  std::unique_ptr<Store> attach(const StoreOptions& fleet, bool copies) const;
  Result<Trace> own_part(const Trace& whole) const;
  // Returns the trace's time 0, just early enough for the workers to connect.
  Result<Time> await_start() const;

  std::string socket;
  std::vector<std::string> servers;  // Of memcached, in place of an owner's socket.
  std::string credentials;
  uint32_t host = 0;
  uint64_t start_at = 0;
  double from = 0;  // Seconds.
};

}  // namespace poolkv::bench
