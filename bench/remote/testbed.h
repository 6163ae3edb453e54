// A cluster of its own, one host that reads, and values that this host has never seen.
#pragma once

#include <poolkv/client.h>

#include <atomic>

#include "base/clock.h"
#include "bench/common/scratch_cluster.h"

namespace poolkv::bench {

struct StockedBlock {
  std::string key;
  uint64_t stamp = 0;
  uint64_t size = 0;
  std::vector<std::string> owners;
};

using Blocks = std::span<const StockedBlock>;

std::vector<Key> keys_of(Blocks blocks);

Result<std::vector<Client>> connect_to_all(const local::Cluster& cluster);

// Thread-safe.
class Testbed {
 public:
  static constexpr size_t kReaderHost = 0;

  // A client for each of the cluster's owners.
  Testbed(const local::Cluster& cluster, std::vector<Client> clients)
      : cluster_(cluster), clients_(std::move(clients)) {}

  const local::Cluster& cluster() const { return cluster_; }
  Client& client(size_t host) { return clients_[host]; }

  // Saves new values through a host.
  Result<std::vector<StockedBlock>> save(size_t host, size_t count, uint64_t size,
                                         PutOptions options);
  // Pinned values with no copy on the reader's host.
  Result<std::vector<StockedBlock>> stock(size_t count, uint64_t size);
  void remove(Blocks blocks);

  struct Restored {
    Duration wait{};
    uint64_t remote_bytes = 0;
  };
  // A get if there is one block. Every byte is checked once the clock has stopped.
  Result<Restored> restore(Client& reader, Blocks blocks);
  // The same through the reader's own client. An error if any block did not cross the network.
  Result<Duration> restore_unseen(Blocks blocks);

  // An error unless that client finds them all.
  Result<> match(Blocks blocks);
  // Into `room`, which is as large as the blocks.
  Result<Duration> restore_into(Blocks blocks, MutableByteSpan room, size_t host = kReaderHost);

  // A payload, through the reader's host, under a key that follows from its stamp.
  Result<Duration> save_from(ByteSpan value);

  struct Streamed {
    Duration first{};
    Duration last{};
  };
  Result<Streamed> restore_stream(Blocks blocks);

  uint64_t wrong_answers() const { return wrong_answers_; }

 private:
  const local::Cluster& cluster_;
  std::vector<Client> clients_;
  std::atomic<uint64_t> wrong_answers_ = 0;
};

}  // namespace poolkv::bench
