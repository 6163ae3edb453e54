// A workload as plain data, with no cluster in it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"

namespace poolkv::bench {

using KeyNumber = uint32_t;  // Keys are numbered from 0, and get new names in every run.
inline constexpr KeyNumber kNoTag = UINT32_MAX;  // For a key that is in no chain.

struct Block {
  KeyNumber key = 0;
  uint32_t size = 0;  // In a get, what the key was last given in the trace: 0 if nothing.
};

uint64_t bytes_of(std::span<const Block> blocks);

enum class Op : uint8_t {
  kRestore,  // Reads the longest prefix, then saves the rest.
  kGet,
  kPut,
  kDelete,
};

constexpr bool is_read(Op op) {
  return op == Op::kRestore || op == Op::kGet;
}

struct Request {
  Duration due{};
  uint32_t host = 0;
  uint32_t worker = 0;
  Op op{};
  bool pin = false;
  bool looks_up_first = false;  // A restore, as engines do.
  Duration hold{};              // How long what was read stays leased.
  std::vector<Block> blocks;
};

enum class Mishap : uint8_t {
  kKill,
  kRestart,
  kRestartEmpty,
  kPause,
  kResume,
  kIsolate,
  kHeal,
  kStarve,
  kRoll,  // A restart as an operator makes it.
  kStutter,
};
enum class Role : uint8_t { kOwner, kWorker, kMasterLeader, kMasterFollower };

inline constexpr const char* kOpNames[] = {"restore", "get", "put", "delete"};
inline constexpr const char* kMishapNames[] = {"kill",   "restart", "restart_empty", "pause",
                                               "resume", "isolate", "heal",          "starve",
                                               "roll",   "stutter"};
inline constexpr const char* kRoleNames[] = {"owner", "worker", "master_leader", "master_follower"};

struct Fault {
  Duration due{};
  Mishap what{};
  Role role{};
  uint32_t host = 0;
  uint32_t worker = 0;
};

struct Layout {
  uint32_t hosts = 4;
  uint32_t workers = 4;  // On each host.
};

struct Period {
  Duration begin{};
  Duration end = Duration::max();
};

// Requests and faults are each in order of time.
struct Trace {
  std::vector<Request> requests;
  std::vector<Fault> faults;
  uint32_t keys = 0;
  // For each key, the one whose name is its tag. Empty if the keys are plain.
  std::vector<KeyNumber> tags;
  // Set if other machines play other parts of it. They agree on names and bytes through this.
  std::optional<uint64_t> shared_run;
  std::optional<Period> burst;

  // When the last request or fault is due.
  Duration length() const;
  // The first quarter warms the pools: requests due before this count in no figure.
  Duration warm_up() const;
  // The smallest layout with room for every host and worker named.
  Layout layout() const;
  // For each key, the largest value that it is ever given.
  std::vector<uint32_t> largest_sizes() const;

  // As `Client::chain_keys` would, by the first restore that names each key.
  void tag_chains();
  void speed_up(double factor);
  void shrink_blocks(uint32_t divisor);
  void cut_at(Duration end);
  // Hosts beyond the layout's share its hosts, and their workers stay apart while there is room.
  void fold_into(Layout target);
};

}  // namespace poolkv::bench
