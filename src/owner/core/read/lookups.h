#pragma once

#include <map>

#include "owner/core/copies/copies.h"

namespace poolkv::owner {

struct Answer {
  const protocol::Found* found = nullptr;  // Null if the key has no value.
  bool is_refused = false;                 // The master was too busy to say.
  Hold copy;  // This owner's copy of that value. With a grant there is one, unless slots ran out.
};

// Questions to the shards' leaders, at most one in flight for each key.
class Lookups {
 public:
  using Done = std::function<void(const Answer&)>;

  Lookups(Context& context, MasterLinks& links, Copies& copies)
      : context_(context), links_(links), copies_(copies) {}

  // The answer was true at some moment between this call and `done`, which is never called at once,
  // and perhaps not at all after `deadline`.
  void ask(const protocol::Lookup& lookup, Time deadline, Done done);
  bool is_pending(const Digest& key) const { return pending_.contains(key); }

  void on_found(const protocol::Found& found);
  void on_missing(const Digest& key) { deliver(key, {}); }
  void on_busy(const Digest& key) { deliver(key, {.is_refused = true}); }
  void on_cut_off(GroupId shard);
  void on_serving(GroupId shard);
  // Keeps an outage from piling up questions that nobody waits for.
  void drop_expired();

 private:
  struct Waiter {
    protocol::Lookup lookup;
    Time deadline;
    Done done;
  };

  struct Pending {
    std::vector<Waiter> waiters;
    size_t covered = 0;  // How many of them came before the lookup in flight. Zero if none is.
  };

  void send(Pending& pending);
  void deliver(const Digest& key, const Answer& answer);

  Context& context_;
  MasterLinks& links_;
  Copies& copies_;
  std::map<Digest, Pending> pending_;
};

}  // namespace poolkv::owner
