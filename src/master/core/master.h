#pragma once

#include <map>

#include "master/core/root.h"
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
  static constexpr size_t kMostQueued = 65536;  // Lookups beyond these are answered Busy.

  // `fresh_secret` becomes the fleet's if this master is the root's first leader.
  Master(std::string name, DigestSecret fresh_secret, consensus::Groups& groups, Host& host,
         uint64_t seed);

  // `now` is read after the bytes arrived. False if they are garbage: close the link.
  [[nodiscard]] bool on_batch(LinkId link, ByteSpan batch, Time now);
  // Only such a link may give orders.
  void admit_operator(LinkId link) { operators_.insert(link); }
  void on_link_down(LinkId link);
  // Runs timers, proposes, and sends. Call it after each round of events, and every 20 ms or less.
  void poll(Time now);
  bool has_backlog() const { return !queue_.empty(); }  // Then poll again at once.

  protocol::MasterStatus status(Time now) const;
  // Null unless this master has a replica of the shard.
  const Shard* shard(GroupId id) const;

  consensus::StateMachine& open(GroupId group) override;
  void close(GroupId group) override;

 private:
  struct Request {
    LinkId link{};
    protocol::ShardRequest message;
  };

  void admit(const Request& request, Time now);
  void serve_queue(Time now);
  void serve(const Request& request, Time now);
  void greet(LinkId link);
  void subscribe(LinkId link, const protocol::Subscribe& request);
  void take_order(LinkId link, const protocol::Order& order);
  void follow_shard_map();

  std::string name_;
  DigestSecret fresh_secret_;
  Host& host_;
  Context context_;
  std::optional<Root> root_;
  std::map<GroupId, Shard> shards_;
  std::set<LinkId> operators_;
  // Reads wait here and are served in turns, so that renewals and consensus never wait behind them.
  std::deque<Request> queue_;
};

}  // namespace poolkv::master
