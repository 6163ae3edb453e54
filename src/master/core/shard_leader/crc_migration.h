#pragma once

#include <map>

#include "master/core/proposals.h"
#include "master/core/shard_leader/serving_leases.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// Gives the values from before format 12 their second CRC. Every holder that is not gone is asked
// to take it from its copy. If they agree it is committed, and otherwise the value is lost, since
// nothing tells which copy is right. The leader's soft state. See journal/second-crc-migration.md.
class CrcMigration {
 public:
  CrcMigration(const ShardState& state, ServingLeases& leases, Proposals<ShardCommand>& proposals)
      : state_(state), leases_(leases), proposals_(proposals) {}

  // Owners withhold such a value, so one that somebody wants goes ahead of the lap.
  void hurry(const Digest& key, Time now);
  void on_answer(Incarnation holder, const protocol::SecondCrc& answer, Time now);
  void step(Time now);

 private:
  struct Poll {
    WriteId value;
    Time ends;  // Then it makes way for others, until the next lap.
    Time next_questions;
    std::map<Incarnation, uint32_t> answers;
    bool is_proposed = false;
  };

  bool is_active() const;
  void open(const protocol::Record& record, Time now);
  bool advance(const Digest& key, Poll& poll, Time now);  // False once it is over.

  const ShardState& state_;
  ServingLeases& leases_;
  Proposals<ShardCommand>& proposals_;
  std::map<Digest, Poll> polls_;
  size_t page_ = 0;
};

}  // namespace poolkv::master
