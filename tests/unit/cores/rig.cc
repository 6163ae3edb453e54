#include "unit/cores/rig.h"

#include "base/check.h"
#include "master/core/membership/bootstrap.h"

namespace poolkv {
namespace {

constexpr uint16_t kShards = 2;
constexpr Duration kStep = 50ms;
constexpr WorkerId kHonest{1};

void check_in_pool(Extent extent) {
  POOLKV_CHECK(extent.offset + extent.size <= Rig::kPoolBytes);
}

void check_slot(SlotId slot) {
  POOLKV_CHECK(raw(slot) < pool::slot_limit(Rig::kPoolBytes));
}

}  // namespace

// An owner, and environment that check whatever the real ones would use as an offset.
struct Rig::Node : owner::Host, pool::SharedIndexWriter, transfer::Transport {
  Node(Rig& rig, size_t host)
      : rig(rig),
        link{host + 1},
        core({std::to_string(host), std::to_string(host), "address", kPoolBytes}, secret_of(host),
             owner::Allegiance({"m0"}), {*this, *this, *this}, host) {}

  void later(std::function<void()> event) { rig.under_way_.push_back(std::move(event)); }
  Node& other() { return *rig.nodes_[raw(link) % kOwners]; }

  void send_to_master(LinkId /*link*/, ByteSpan batch) override {
    later([this, bytes = Bytes(batch.begin(), batch.end())] {
      POOLKV_CHECK(rig.frontend().on_batch(link, bytes, rig.now_));
    });
  }
  void set_masters(const std::vector<protocol::MasterInfo>& /*masters*/) override {}
  void reply(WorkerId worker, const protocol::WorkerReply& reply) override {
    if (worker == kHonest) {
      last_reply = reply;
    }
  }
  void start_move(const owner::Move& move) override {
    check_in_pool(move.from);
    check_in_pool(move.to);
    later([this, move] { core.on_moved(move, rig.now_); });
  }
  void slide(Extent from, Extent to) override {
    check_in_pool(from);
    check_in_pool(to);
  }
  void start_checks(const std::vector<owner::Check>& checks) override {
    std::vector<size_t> mismatches;
    for (size_t index = 0; index < checks.size(); ++index) {
      check_in_pool(checks[index].extent);
      if (misreads > 0) {
        --misreads;
        mismatches.push_back(index);
      }
    }
    later([this, mismatches] { core.on_checked(mismatches, rig.now_); });
  }
  void on_bad_copy(const protocol::Value& /*value*/, owner::BadCopy /*what*/) override {}
  void on_registered(Incarnation incarnation, const protocol::Settings& /*settings*/) override {
    self = incarnation;
  }
  void on_fenced() override {}
  void on_fleet_replaced(const protocol::Affiliation& /*successor*/) override {
    is_replaced = true;
  }

  void publish(const pool::IndexEntry& entry) override {
    check_slot(entry.slot);
    check_in_pool(entry.extent);
  }
  void unpublish(const Digest& /*key*/) override {}
  void set_serving_lease(GroupId shard, Epoch /*epoch*/, Time /*deadline*/) override {
    POOLKV_CHECK(raw(shard) <= kShards);
  }
  void lend(WorkerId /*worker*/, SlotId slot) override { check_slot(slot); }
  bool is_leased(SlotId slot) const override {
    check_slot(slot);
    return false;
  }
  void collect_hits(std::vector<SlotId>& slots) override {
    slots.insert(slots.end(), hits.begin(), hits.end());
    hits.clear();
  }

  // A pull is served under its own id.
  void pull(const transfer::Pull& pull) override {
    rig.pulls_.push_back(pull);
    check_in_pool(pull.into);
    POOLKV_CHECK(pull.into.size == pull.value.size);
    later([this, pull] {
      other().core.on_asked(transfer::ServeId{raw(pull.id)}, route_of(pull), rig.now_);
    });
  }
  void serve(transfer::ServeId id, Extent from) override {
    check_in_pool(from);
    later([this, id] { core.on_served(id, rig.now_); });
    end_pull(id, transfer::PullResult::kComplete);
  }
  void withdraw_if_unheard(transfer::PullId /*id*/) override {}
  void decline(transfer::ServeId id) override { end_pull(id, transfer::PullResult::kDeclined); }
  void post(const transfer::Peer& /*to*/, ByteSpan note) override {
    later([this, bytes = Bytes(note.begin(), note.end())] {
      other().core.on_note(self, bytes, rig.now_);
    });
  }
  void warm(const transfer::Peer& /*source*/, transfer::Urgency /*urgency*/) override {}
  void end_pull(transfer::ServeId id, transfer::PullResult result) {
    if (raw(id) < kFirstStrayAsk) {
      later([=, this] { other().core.on_pulled(transfer::PullId{raw(id)}, result, rig.now_); });
    }
  }

  void receive() {
    for (; !incoming.empty() && incoming.front().first + latency <= rig.now_;
         incoming.pop_front()) {
      POOLKV_CHECK(core.on_master_batch(LinkId{1}, incoming.front().second, rig.now_));
    }
  }

  template <class Reply>
  const Reply* await(const protocol::WorkerRequest& request) {
    last_reply.reset();
    core.on_request(kHonest, request, rig.now_);
    rig.settle();
    for (const Time deadline = rig.now_ + 10s; !last_reply && rig.now_ < deadline;) {
      rig.pass(kStep);
    }
    return last_reply ? std::get_if<Reply>(&*last_reply) : nullptr;
  }

  std::optional<protocol::Commit> reserve(const Digest& key, uint32_t size = 4) {
    const auto* reply = await<protocol::Reserved>(protocol::Reserve{{}, rig.now_ + 5s, {size}});
    if (reply == nullptr || reply->reservations[0].outcome != protocol::WriteOutcome::kApplied) {
      return std::nullopt;
    }
    return protocol::Commit{.deadline = rig.now_ + 5s,
                            .slots = {{reply->reservations[0].slot, key}}};
  }

  static constexpr uint64_t kFirstStrayAsk = uint64_t{1} << 62;

  Rig& rig;
  const LinkId link;
  bool is_replaced = false;
  Incarnation self{};
  Duration latency{};
  std::deque<std::pair<Time, Bytes>> incoming;  // With when each was sent.
  std::vector<SlotId> hits;
  size_t misreads = 0;
  uint64_t next_stray_ask = kFirstStrayAsk;
  std::optional<protocol::WorkerReply> last_reply;
  owner::Owner core;
};

Rig::Rig() : master_("m0", founder_id("m0"), {1, 2}, *this, *this, {}, 0) {
  const protocol::Settings settings{.shards = kShards};
  for (const auto& founding :
       master::bootstrap_groups(settings, {{founder_id("m0"), "m0", "m0"}})) {
    machines_.push_back(&master_.open(founding.group));
    machines_.back()->apply(last_index_, founding.first_entry, now_);
    machines_.back()->lead(Term{2}, now_);
  }
  for (size_t host = 0; host < kOwners; ++host) {
    nodes_.push_back(std::make_unique<Node>(*this, host));
    frontend().on_link_up(LinkId{host + 1}, protocol::Party::kOwner, std::to_string(host));
    owner(host).on_link_up(LinkId{1}, {"m0", "m0"}, now_);
  }
  pass(500ms);
  POOLKV_CHECK(put_and_get({}));
}

Rig::~Rig() = default;

owner::Owner& Rig::owner(size_t host) {
  return nodes_.at(host)->core;
}

std::vector<SlotId>& Rig::hits(size_t host) {
  return nodes_.at(host)->hits;
}

bool Rig::is_replaced(size_t host) const {
  return nodes_.at(host)->is_replaced;
}

void Rig::set_latency(size_t host, Duration latency) {
  nodes_.at(host)->latency = latency;
}

void Rig::fail_checks(size_t host, size_t count) {
  nodes_.at(host)->misreads = count;
}

void Rig::pass(Duration span) {
  const Time end = now_ + span;
  do {
    now_ = std::min(end, now_ + kStep);
    settle();
  } while (now_ < end);
}

// An exchange that never ends shows as the fuzzer's time-out.
void Rig::settle() {
  do {
    for (const auto& event : std::exchange(under_way_, {})) {
      event();
    }
    master_.poll(now_);
    frontend().poll(now_);
    for (const auto& node : nodes_) {
      node->receive();
      node->core.poll(now_);
    }
  } while (!under_way_.empty());
}

void Rig::ask(size_t host, const transfer::Route& route) {
  owner(host).on_asked(transfer::ServeId{nodes_.at(host)->next_stray_ask++}, route, now_);
}

std::optional<protocol::Commit> Rig::reserve(const Digest& key, uint32_t size) {
  return nodes_[0]->reserve(key, size);
}

void Rig::commit(const protocol::Commit& request) {
  owner(0).on_request(kHonest, request, now_);
}

void Rig::start_put(const Digest& key) {
  if (const auto request = reserve(key)) {
    commit(*request);
  }
}

void Rig::request(const protocol::WorkerRequest& request) {
  nodes_[0]->last_reply.reset();
  owner(0).on_request(kHonest, request, now_);
}

const std::optional<protocol::WorkerReply>& Rig::reply() const {
  return nodes_[0]->last_reply;
}

bool Rig::put_and_get(const Digest& key) {
  const auto commit = nodes_[0]->reserve(key);
  const auto* put = commit ? nodes_[0]->await<protocol::WriteDone>(*commit) : nullptr;
  const auto* get = nodes_[1]->await<protocol::ReadDone>(
      protocol::Read{.deadline = now_ + 5s, .budget_bytes = kMiB, .keys = {key}});
  return put != nullptr && put->outcomes[0] == protocol::WriteOutcome::kApplied && get != nullptr &&
         get->results[0].status == protocol::ReadStatus::kLocal;
}

bool Rig::is_full_of_pins() {
  return owner(0).report(now_).pinned_bytes > kPoolBytes / 2;
}

void Rig::send(size_t /*link_thread*/, LinkId link, ByteSpan batch) {
  if (raw(link) <= nodes_.size()) {
    nodes_[raw(link) - 1]->incoming.emplace_back(now_, Bytes(batch.begin(), batch.end()));
  }
}

bool Rig::propose(GroupId group, ByteSpan entry) {
  if (is_full_) {
    return false;
  }
  under_way_.emplace_back([this, group, bytes = Bytes(entry.begin(), entry.end())] {
    last_index_ = successor(last_index_);
    machine(group).apply(last_index_, bytes, now_ - clock_lag_);
  });
  return true;
}

}  // namespace poolkv
