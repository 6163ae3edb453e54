#pragma once

#include "owner/core/context.h"
#include "owner/core/metadata/shard_writes.h"
#include "owner/core/write/write_receipt.h"

namespace poolkv::owner {

class Deletes {
 public:
  Deletes(Context& context, ShardWrites& writes) : context_(context), writes_(writes) {}

  void start(WorkerId worker, const protocol::Erase& request);

 private:
  struct Delete {
    WriteReceipt receipt;
    Alarms::Handle deadline;
  };

  void answer(WriteId id, protocol::WriteOutcome outcome);

  Context& context_;
  ShardWrites& writes_;
  std::map<WriteId, Delete> unanswered_;
};

}  // namespace poolkv::owner
