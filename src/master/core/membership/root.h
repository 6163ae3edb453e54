#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/ticker.h"
#include "master/core/context.h"
#include "master/core/membership/last_copy_guard.h"
#include "master/core/proposals.h"
#include "master/core/quotas/pin_allowances.h"
#include "master/core/quotas/quota_keeper.h"
#include "master/core/retention/retention_planner.h"
#include "protocol/timing.h"

namespace poolkv::master {

// The replica of the root group. While it leads, it registers owners, notices their silence, plans
// how long they keep values, says which disk is each master, and carries out the operator's orders.
class Root : public consensus::StateMachine {
 public:
  Root(Context& context, DigestSecret fresh_secret)
      : context_(context), fresh_secret_(fresh_secret) {}

  std::optional<Term> leading_term() const;
  bool has_room_for_requests() const { return !leader_ || !leader_->proposals.is_backed_up(); }
  protocol::OwnerStatus status_of(const protocol::Member& member, Time now) const;
  std::vector<protocol::NamespaceStatus> namespaces() const;  // Without their usage.
  bool is_finishing_upgrade() const;                          // If so, no node may go back.
  bool has_heard_every_claimant() const;                      // As the leader of this term.
  QuotaKeeper* quotas() { return leader_ ? &leader_->quotas : nullptr; }
  LastCopyGuard* guard() { return leader_ ? &leader_->guard : nullptr; }
  // Whether the masters or the shard map have changed since the last call.
  bool take_masters_changed() { return std::exchange(masters_changed_, false); }

  void on_heartbeat(LinkId link, const protocol::Heartbeat& heartbeat, Time now);
  void on_register(LinkId link, const protocol::Register& request, Time now);
  void on_namespace_request(LinkId link, const protocol::NamespaceRequest& request, Time now);
  void on_relayed_roster_request(LinkId link, const protocol::AskRelayedRoster& request);
  void on_relayed_roster(const protocol::SealedRelayedRoster& sealed);
  void on_order(LinkId link, const protocol::Order& order, Time now);
  void poll(Time now);

  void on_voter_view(const consensus::VoterView& voter_view) override;
  void apply(LogIndex index, ByteSpan entry, Time now) override;
  void lead(Term term, Time now) override;
  void follow() override { leader_.reset(); }
  bool has_outrun_placement() const override {
    return context_.fleet.facts().version > context_.placed_at;
  }
  std::unique_ptr<consensus::Snapshot> snapshot() override;
  std::unique_ptr<consensus::Restoration> restore() override;

 private:
  struct OpenOrder {
    LinkId link{};
    Time since;
  };

  struct Leader {
    Leader(Term term, Context& context, Format format, Time now)
        : term(term),
          proposals(context.groups, kRootGroup, format, Salt{context.random.next()}),
          listening_since(now),
          quotas(context.fleet, now),
          guard(context.fleet, context.owners, watches, context.random) {}

    Term term{};
    Proposals<RootCommand> proposals;
    Time listening_since;  // An outage of the masters is not the owners' silence.
    RetentionPlanner retention{listening_since};
    QuotaKeeper quotas;
    Watches watches;
    LastCopyGuard guard;
    PinAllowances pin_allowances;
    absl::btree_map<uint64_t, OpenOrder> orders;                          // By nonce.
    absl::btree_map<uint64_t, protocol::OrderResult> unwitnessed_clears;  // Those that are applied.
    absl::btree_set<std::string> changing_namespaces;  // Each has a request on its way to the log.
    LogIndex mapped{};  // The change of masters that it has answered.
    LogIndex sized{};   // The version at which it last counted the owners.
    bool is_finishing_upgrade = false;
    Ticker reviews{50ms};
    Ticker disk_marks{500ms};
    TermSpan term_span;
  };

  bool believes(const RelayedRoster& relayed_roster) const;
  void propose(const protocol::Register& request);
  void answer(const protocol::OrderResult& result);
  void answer_witnessed_clears();
  void take_order(LinkId link, const protocol::Order& order, Time now);
  std::vector<std::string> absent_witnesses(Time now) const;
  void carry_out(const LastCopyGuard::Verdict& verdict);
  void review_health(Time now);
  void review_pool(const protocol::Member& member, Watch& watch, Time now);
  void mark_disks();
  void review_masters();
  void review_leaders();
  ShardMap wanted_map() const;
  void complete_upgrade();
  uint64_t evictable_bytes() const;

  Context& context_;
  DigestSecret fresh_secret_;
  bool masters_changed_ = false;
  ChangeId change_id_;
  Ticker relayed_roster_requests_{protocol::kRenewalInterval};
  std::unique_ptr<Leader> leader_;
};

}  // namespace poolkv::master
