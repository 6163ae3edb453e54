// Memory and disks as two ideal LRUs, with a budget for each owner's writes. It shows what a rule
// for admission costs by itself. See journal/disk-admission.md.
#pragma once

#include "bench/workload/trace.h"

namespace poolkv::bench {

// What a value's holders could know of it.
struct Candidate {
  double save_lot = 0;          // From 0 to 1, and the same for all blocks of one save.
  double conversation_lot = 0;  // Inherited from the block before it, unless that is a prompt's.
  uint32_t save_blocks = 0;
  uint32_t reads = 0;
  bool was_missed = false;  // Its key was evicted, and then wanted again.
};

struct AdmissionRule {
  enum class Moment : uint8_t { kSave, kEveryUse, kEviction };

  const char* name;
  Moment moment;
  // From 0 to 1. The further an owner is ahead of its budget, the lower a rank it asks for.
  double (*rank)(const Candidate&);
};

struct Tiers {
  uint64_t memory_bytes = 0;  // Of distinct values, as the disks'.
  uint64_t disk_bytes = 0;
  uint32_t owners = 0;
  uint32_t replicas = 0;
  double write_budget = 0;  // Bytes of distinct values, for the whole trace.
};

struct TierFigures {
  uint64_t asked_bytes = 0;  // These two leave out the warm-up.
  uint64_t hit_bytes = 0;
  uint64_t saved_bytes = 0;
  uint64_t written_bytes = 0;  // By all holders.
};

TierFigures replay_on_tiers(const Trace& trace, const Tiers& tiers, const AdmissionRule& rule);

}  // namespace poolkv::bench
