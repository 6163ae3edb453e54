#pragma once

#include <map>

#include "owner/core/metadata/lookups.h"

namespace poolkv::owner {

// Evicts values whose rows are still unclaimed, as they may be until an operator acts. Such a row
// cannot tell that its value is no pin, so its shard is asked first. The row may be the last copy,
// so it stays until the shard says that its value has ended.
class FoundVictims {
 public:
  FoundVictims(Context& context, MasterLinks& links, DiskCopies& disk, Lookups& lookups)
      : context_(context), links_(links), disk_(disk), lookups_(lookups) {}

  void evict(const DiskCopy& found);
  uint64_t pages_coming() const { return pages_coming_; }

 private:
  struct Question {
    uint64_t pages = 0;
    Alarms::Handle next;  // Gives the lookup up, or makes another.
    bool is_counted = false;
  };

  void ask(const Digest& key, WriteId value);
  void on_answer(WriteId value, const Answer& answer);
  void ask_to_evict(const protocol::Value& value, Question& question);

  Context& context_;
  MasterLinks& links_;
  DiskCopies& disk_;
  Lookups& lookups_;
  std::map<WriteId, Question> questions_;
  uint64_t pages_coming_ = 0;
};

}  // namespace poolkv::owner
