#pragma once

#include <functional>
#include <map>

#include "owner/core/masters/master_links.h"
#include "protocol/holdings.h"

namespace poolkv::owner {

// What a shard said between two epochs is lost, and a new epoch has no grants. This decides which
// copies get theirs back on the leader's sums, and when the others are looked up.
// README.md has the rules.
class AuditPlan {
 public:
  enum class Kind : uint8_t { kSaved, kUndecided, kArriving, kCached };

  struct Item {
    WriteId value;
    Kind kind{};
    bool has_grant = false;  // In this epoch.
    uint8_t bucket = 0;
    uint64_t fingerprint = 0;  // Of a saved copy's record.
  };

  struct Hooks {
    std::function<std::vector<Item>(GroupId)> list;
    // For these two, the copy may have changed or gone since it was listed.
    std::function<void(GroupId, WriteId)> grant_again;
    std::function<bool(GroupId, WriteId)> look_up;  // False if there was no need.
  };

  AuditPlan(const LocalState& state, MasterLinks& links, Hooks hooks)
      : state_(state), links_(links), hooks_(std::move(hooks)) {}

  void on_serving(GroupId shard) { audits_[shard] = {.questions_left = 2, .owes_question = true}; }
  void on_cut_off(GroupId shard) { audits_.erase(shard); }
  void on_holdings(GroupId shard, const protocol::Holdings& holdings);
  void on_refused(GroupId shard, WriteId value) { audits_[shard].doubtful.push_back(value); }

  // Every 25 ms.
  void step(size_t copies_held, size_t fleet_size);

 private:
  struct Audit {
    uint8_t questions_left = 0;
    bool owes_question = false;  // It waits for the next two, so that its answer follows theirs.
    std::vector<WriteId> confirmed;
    std::vector<WriteId> doubtful;
    std::vector<WriteId> caches;

    bool is_over() const {
      return questions_left == 0 && confirmed.empty() && doubtful.empty() && caches.empty();
    }
  };

  // What is left of one step's.
  struct Allowance {
    size_t questions = 0;
    size_t grants = 0;
    size_t lookups = 0;
    size_t cache_lookups = 0;
  };

  void sort_copies(GroupId shard, const protocol::HoldingSums* sums);
  void advance(GroupId shard, Audit& audit, Allowance& left);

  const LocalState& state_;
  MasterLinks& links_;
  Hooks hooks_;
  std::map<GroupId, Audit> audits_;
  size_t steps_ = 0;
};

}  // namespace poolkv::owner
