#include "bench/remote/repair_storm.h"

#include "cli/local/process.h"

namespace poolkv::bench {
namespace {

constexpr uint64_t kRepairedBytes = 4 * kMiB;
constexpr size_t kBlocksInBatch = 16;  // One of each batch is watched.
constexpr size_t kBatches = 20;
constexpr Duration kPatience = 30s;

}  // namespace

Result<> RepairStorm::begin() {
  const size_t host = testbed_.cluster().owners.size() - 1;
  while (watched_.size() < kBatches) {
    const auto batch = testbed_.save(host, kBlocksInBatch, kRepairedBytes, {});
    if (!batch) {
      return batch.error();
    }
    blocks_.insert(blocks_.end(), batch->begin(), batch->end());
    watched_.push_back(batch->front());
  }
  // A value that the victim never held would look repaired from the start.
  std::erase_if(watched_, [&](const StockedBlock& block) {
    const auto placement = testbed_.client(host).where(block.key);
    return !placement || !*placement || std::ranges::count((*placement)->owners, victim()) == 0;
  });
  Result<> restarted = local::kill_nodes({victim_});
  restarted =
      restarted ? local::start_node_afresh(victim_, local::Lifetime::kWithCaller) : restarted;
  if (!restarted) {
    return restarted;
  }
  for (const Time deadline = Clock::now() + kPatience; Clock::now() < deadline;) {
    if (forget_repaired() > 0) {
      watched_at_start_ = watched_.size();
      return {};
    }
  }
  return Error{ErrorCode::kRetry, "no value of a restarted owner was repaired"};
}

bool RepairStorm::goes_on() {
  while (!watched_.empty() && is_repaired(watched_.back())) {
    watched_.pop_back();
  }
  return !watched_.empty();
}

uint64_t RepairStorm::end() {
  forget_repaired();
  testbed_.remove(std::exchange(blocks_, {}));
  return (watched_at_start_ - std::exchange(watched_, {}).size()) * kBlocksInBatch * kRepairedBytes;
}

size_t RepairStorm::forget_repaired() {
  return std::erase_if(watched_, [&](const StockedBlock& block) { return is_repaired(block); });
}

// Only the new victim is sure to have heard of the old one's end.
bool RepairStorm::is_repaired(const StockedBlock& block) {
  const auto placement = testbed_.client(testbed_.cluster().owners.size() - 1).where(block.key);
  return placement && (!*placement || (*placement)->owners.size() > 1);
}

}  // namespace poolkv::bench
