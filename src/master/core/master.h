#pragma once

#include <map>

#include "master/core/admission/admission_queue.h"
#include "master/core/admission/link_gate.h"
#include "master/core/admission/owner_delays.h"
#include "master/core/membership/root.h"
#include "master/core/shard.h"

namespace poolkv::master {

// What the core asks of its process. Neither call blocks or calls the core back.
class Host {
 public:
  virtual ~Host() = default;

  // A batch of protocol::FromMaster. It arrives in order, or the link goes down.
  virtual void send(LinkId link, ByteSpan batch) = 0;
  virtual void set_masters(const std::vector<protocol::MasterInfo>& masters) = 0;
};

// All of a master's decisions, with no I/O, clock or randomness of its own. One thread.
class Master : public consensus::Application {
 public:
  static constexpr size_t kMostQueued = 65536;  // Reads beyond these are refused, even in a burst.

  // The fleet's secret comes from `fresh_secret` if this master is the root's first leader.
  Master(std::string name, DigestSecret fresh_secret, consensus::Groups& groups, Host& host,
         uint64_t seed);

  // `name` is the peer's own word.
  void on_link_up(LinkId link, protocol::Party party, std::string name);
  // `now` is read after the bytes arrived. False if they are garbage, or not this peer's to send:
  // close the link.
  [[nodiscard]] bool on_batch(LinkId link, ByteSpan batch, Time now);
  void on_link_down(LinkId link);
  // Runs timers, proposes, and sends. Call it after each round of events, and every 20 ms or less.
  void poll(Time now);
  // Then poll again at once.
  bool has_backlog() const { return reads_.size() + writes_.size() > 0; }

  protocol::MasterStatus status(Time now) const;
  // Null unless this master has a replica of the shard.
  const Shard* shard(GroupId id) const;

  consensus::StateMachine& open(GroupId group) override;
  void close(GroupId group) override;

 private:
  void admit(const Request& request, Time now);
  void reply(const Request& request, const ServingLeases::Body& body);
  void serve_turn(AdmissionQueue& line, Time now);
  void serve(const Request& request, Time now);
  void make_round(Time now);
  void follow_fleet_id();
  void take_check_in(LinkId link, const protocol::CheckIn& check_in, Time now);
  void answer(LinkId link, const protocol::QuorumLookup& lookup);
  void greet(LinkId link);
  void follow_pace(LinkId link, const protocol::Pace& pace, Time now);
  void subscribe(LinkId link, const protocol::Subscribe& request);
  bool may_be_of(protocol::FleetId fleet) const;
  void recover(const protocol::Recover& order);
  void reset(const protocol::Reset& order);
  void follow_shard_map();

  std::string name_;
  MasterId id_;
  DigestSecret fresh_secret_;
  Host& host_;
  Context context_;
  std::optional<Root> root_;
  std::map<GroupId, Shard> shards_;
  absl::flat_hash_map<LinkId, LinkGate> gates_;
  // A write costs several reads, and a master's followers as much again.
  AdmissionQueue reads_{4096};
  AdmissionQueue writes_{1024};  // Bounded by the owners, which keep only so many in flight.
  Time next_round_;
  Ticker reach_reports_{100ms};
  OwnerDelays delays_;
  Ticker lag_reports_{100ms};
};

}  // namespace poolkv::master
