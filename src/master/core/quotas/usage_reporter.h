#pragma once

#include <map>

#include "master/core/notes.h"
#include "master/core/shard.h"

namespace poolkv::master {

// Answers AskUsage, one at a time, and the more rarely the larger the answers are.
class UsageReporter {
 public:
  UsageReporter(const std::map<GroupId, Shard&>& shards, consensus::Groups& groups)
      : shards_(shards), groups_(groups) {}

  void on_asked(MasterId asker, const AskUsage& question, Time now);
  // Sends the answer once the writers have counted. It never waits for them.
  void poll(Time now);

 private:
  const std::map<GroupId, Shard&>& shards_;
  consensus::Groups& groups_;
  MasterId asker_{};
  ShardsUsage answer_;
  Time rests_until_ = Time::min();
};

}  // namespace poolkv::master
