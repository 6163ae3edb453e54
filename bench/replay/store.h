// What the replay needs of a store. poolkv and its peers stand behind the same two interfaces, so
// that all are timed and verified by the same code.
#pragma once

#include <poolkv/client.h>
#include <sys/types.h>

#include <atomic>
#include <functional>
#include <memory>
#include <numeric>

#include "base/bytes.h"
#include "bench/workload/trace.h"
#include "protocol/read_times.h"

namespace poolkv::bench {

inline constexpr Duration kRequestTimeout = 5s;

// A call has that long again for each GiB that it may move.
inline Duration timeout_for(std::span<const size_t> sizes) {
  return kRequestTimeout * (1 + std::reduce(sizes.begin(), sizes.end()) / kGiB);
}

struct Found {
  ByteSpan bytes;
};

struct Reading {
  // For each key, in order. Those of a prefix end at the first miss.
  std::vector<std::optional<Found>> values;
  size_t local_values = 0;     // How many of them crossed no network.
  bool failed = false;         // Some key had no answer, so a miss proves nothing.
  std::shared_ptr<void> hold;  // Keeps the bytes as they are.
  protocol::ReadTimes phases;  // Zero if the store does not say, or all were local hits.
};

enum class Written : uint8_t { kDone, kRefused, kUnknown };

// Writes the value of the key with this index into the buffer.
using Filler = std::function<void(size_t index, MutableByteSpan buffer)>;

// A worker's connection, used by several of its threads at once.
class Session {
 public:
  virtual ~Session() = default;

  // What an engine asks before it restores: how long a prefix there is. Empty if there is no
  // answer.
  virtual std::optional<size_t> look_up(Keys /*keys*/) { return std::nullopt; }
  // No value can be larger than its entry in `sizes`.
  virtual Reading read(Keys keys, std::span<const size_t> sizes, bool prefix) = 0;
  virtual std::vector<Written> write(Keys keys, std::span<const size_t> sizes, PutOptions options,
                                     const Filler& fill) = 0;
  virtual std::vector<Written> erase(Keys keys) = 0;
  // Empty if there is no answer.
  virtual std::vector<std::string> tagged_keys(Keys names, Keys /*tags*/) {
    return {names.begin(), names.end()};
  }
};

// What a worker will ask of its session.
struct Needs {
  uint32_t host = 0;
  uint32_t workers = 1;  // That share this machine.
  // Threads, each with one call at a time.
  uint32_t readers = 1;
  uint32_t writers = 1;
  // For a store that copies: the memory that it will need, and how much of that the machine can
  // afford to touch beforehand.
  size_t buffer_bytes = 0;
  size_t touched_bytes = 0;
  std::atomic<uint64_t>* cold_buffers = nullptr;  // Counts the calls that go beyond it.
};

struct StoreShape {
  uint32_t masters = 0;
  uint32_t hosts = 0;
  uint64_t total_pool_bytes = 0;
  uint32_t replicas = 0;
  uint64_t total_disk_bytes = 0;
};

// Of all hosts together.
struct Traffic {
  uint64_t disk_hit_bytes = 0;
  uint64_t disk_written_bytes = 0;
  uint64_t reads = 0;  // Requests to match or to read.
  uint64_t reads_by_masters = 0;
};

// Shares of the pools, and of the disks, that values' own bytes fill.
struct Fill {
  double all = 0;
  double saved = 0;
  double disks = 0;
  Traffic traffic;  // Since each host's start.
};

struct StoreProcess {
  std::string kind;  // "masters" or "owners".
  pid_t pid = 0;
};

struct Victim {
  std::string name;
  std::optional<uint32_t> host;  // None for a master.
};

// For a store that the benchmark starts itself. Its files go into `scratch`.
struct StoreOptions {
  uint32_t masters = 3;
  uint32_t hosts = 4;
  uint64_t pool_bytes = 256 * kMiB;  // On each host.
  uint64_t disk_bytes = 0;
  uint32_t replicas = 2;
  uint32_t zones = 0;
  std::vector<std::string> server_flags;  // For each host's server, or Mooncake's master.
  std::string python = "python3";         // The interpreter that has Mooncake's wheel.
  std::string programs;  // The folder with poolkv's daemons, if not this program's.
  std::string peers;     // The folder that `make peers` fills.
  std::string scratch;
  // Where a sharded peer runs on separate machines: each host's server, as IP:PORT, which of them
  // is to be started here, and the folder from `poolkv credentials` that they share.
  std::vector<std::string> servers;
  uint32_t own_server = 0;
  std::string credentials;
};

// A running store. It keeps no threads, since the replay forks.
class Store {
 public:
  virtual ~Store() = default;

  virtual StoreShape shape() const = 0;
  virtual std::vector<StoreProcess> processes() const = 0;
  // Called in a forked worker.
  virtual Result<std::unique_ptr<Session>> connect(const Needs& needs) const = 0;
  // Empty while the store cannot say.
  virtual std::optional<Fill> fill() const = 0;

  virtual bool keeps_pins() const { return false; }
  virtual Result<Victim> inflict(const Fault& /*fault*/) {
    return Error{ErrorCode::kInvalidArgument, "only --store poolkv takes faults of its nodes"};
  }
  // Called often, for faults that take upkeep. They end with the Store, except for kills.
  virtual void sustain_faults() {}
};

}  // namespace poolkv::bench
