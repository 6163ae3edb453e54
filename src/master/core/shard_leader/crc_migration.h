#pragma once

#include <map>
#include <set>

#include "master/core/proposals.h"
#include "master/core/shard_leader/serving_leases.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// Gives the values from before format 12 their second CRC. Every holder that is not gone is asked
// to take it from its copy, and what they agree on is committed. A holder that most others
// contradict must drop its copy first. Without a majority the value is lost, since nothing tells
// which copy is right.
//
// A holder that is away or does not answer is waited for only if the first CRC cannot vouch for the
// others' copies: see `has_shared_crc`. The leader's soft state. See
// journal/second-crc-migration.md.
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
    Time began;
    Time next_questions;
    std::map<Incarnation, uint32_t> answers;
    std::set<Incarnation> outvoted;
    bool is_proposed = false;
  };

  bool is_active() const;
  bool has_shared_crc(const protocol::Value& value);
  void open(const protocol::Record& record, Time now);
  bool advance(const Digest& key, Poll& poll, Time now);  // False once it is over.
  void conclude(const Digest& key, Poll& poll, bool has_heard_all);

  const ShardState& state_;
  ServingLeases& leases_;
  Proposals<ShardCommand>& proposals_;
  std::map<Digest, Poll> polls_;
  std::map<uint32_t, std::vector<uint32_t>> shared_crcs_;  // By size, as far as they are known.
  size_t page_ = 0;
};

}  // namespace poolkv::master
