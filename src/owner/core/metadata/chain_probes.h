#pragma once

#include <map>
#include <memory>

#include "owner/core/masters/master_links.h"

namespace poolkv::owner {

// Lookups that want no grant go to each leading master as one message, and keep no state for each
// key. Whatever is not plain is left to the lookups of single keys.
class ChainProbes {
 public:
  // One master's part of a chain.
  struct Sent {
    protocol::ChainId id{};
    Time at;
    bool is_late = false;
  };

  // Each key has one outcome: `on_answer` or `on_refused`. Abstains means that it must be asked for
  // by itself. `on_late` may come first.
  class Asker {
   public:
    virtual ~Asker() = default;
    virtual void on_answer(size_t position, const Sent& sent, const protocol::Vote& answer) = 0;
    virtual void on_refused(size_t position, const Sent& sent) = 0;
    virtual void on_late(size_t position, const Sent& sent) = 0;
  };

  ChainProbes(const LocalState& state, MasterLinks& links) : state_(state), links_(links) {}

  // At most kMaxChainKeys. A key that has no leader abstains at once.
  void ask(std::span<const Digest> keys, const std::shared_ptr<Asker>& asker);
  // Those that are unanswered, and not late.
  size_t keys_awaited() const { return keys_awaited_; }

  void on_answer(LinkId link, const protocol::ChainProbed& probed);
  void on_cut_off(GroupId shard);
  // Each returns when to call it again. The first sends empty chains: see HedgePolicy::on_asked.
  Time probe_quiet_masters();
  Time poll();

 private:
  struct Key {
    uint16_t position = 0;
    GroupId shard{};  // Zero once it has had its outcome.
  };

  struct Part {
    LinkId link{};
    Sent sent;
    Time due;
    std::vector<Key> keys;
    std::shared_ptr<Asker> asker;
  };

  void send(LinkId link, std::vector<Key> some, std::span<const Digest> all,
            const std::shared_ptr<Asker>& asker);
  void stop_awaiting(Part& part);

  const LocalState& state_;
  MasterLinks& links_;
  std::map<protocol::ChainId, Part> parts_;
  std::set<std::pair<Time, protocol::ChainId>> agenda_;
  protocol::ChainId last_id_{};
  size_t keys_awaited_ = 0;
};

}  // namespace poolkv::owner
