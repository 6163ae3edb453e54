#include "unit/cores/rig.h"

#include <map>

#include "base/check.h"
#include "master/core/membership/bootstrap.h"
#include "pool/annex.h"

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

owner::CopyTable table_in(Bytes& memory) {
  static uint64_t last_id = 0;
  if (memory.empty()) {
    return {};
  }
  const Result<owner::CopyTable> kept = owner::CopyTable::open(memory);
  return kept ? *kept : owner::CopyTable::create(memory, Rig::kPoolBytes, ++last_id);
}

Bytes edited(ByteSpan batch, bool loses_heartbeats, bool loses_adopts, bool declines_tables) {
  Bytes rest;
  const auto edit = [&](protocol::ToMaster& message) {
    auto* request = std::get_if<protocol::ShardRequest>(&message);
    if (auto* renew = request != nullptr ? std::get_if<protocol::Renew>(&request->body) : nullptr) {
      *renew->fill.declines_tables |= declines_tables;
    }
    const bool is_lost =
        request != nullptr
            ? loses_adopts && std::holds_alternative<protocol::Adopt>(request->body)
            : loses_heartbeats && std::holds_alternative<protocol::Heartbeat>(message);
    if (!is_lost) {
      encode(message, kNewestFormat, rest);
    }
  };
  POOLKV_CHECK(decode_each<protocol::ToMaster>(batch, kNewestFormat, edit));
  return rest;
}

}  // namespace

// An owner, and environment that check whatever the real ones would use as an offset.
struct Rig::Node : owner::Host, pool::SharedIndexWriter, transfer::Transport {
  Node(Rig& rig, size_t host, const Remnants& remnants)
      : rig(rig),
        link{host + 1 + 1000 * rig.nodes_.size() * rig.ended_.size()},
        core({std::to_string(host), std::to_string(host), "address", kPoolBytes},
             secret_of(host + 100 * rig.ended_.size()), owner::FleetSelector({"m0"}),
             {*this, *this, *this, table_in(rig.tables_.at(host)), remnants.workers,
              remnants.hits_end, remnants.transfers_end, rig.list_drives(host)},
             host) {
    core.set_pool_kept(!rig.tables_[host].empty());
  }

  void later(std::function<void()> event) {
    rig.under_way_.emplace_back([this, event = std::move(event)] {
      if (!has_ended) {
        event();
      }
    });
  }
  // What is meant for an incarnation that does not run reaches the next owner instead.
  Node& peer(Incarnation incarnation) {
    const auto found = std::ranges::find(rig.nodes_, incarnation, &Node::self);
    return found != rig.nodes_.end() && found->get() != this
               ? **found
               : *rig.nodes_[raw(link) % rig.nodes_.size()];
  }

  void send_to_master(LinkId /*link*/, ByteSpan batch) override {
    later([this,
           bytes = edited(batch, rig.loses_heartbeats_, rig.loses_adopts_, rig.declines_tables_)] {
      POOLKV_CHECK(rig.frontend().on_batch(link, bytes, rig.now_));
    });
  }
  void set_masters(const std::vector<protocol::MasterInfo>& /*masters*/) override {}
  void reply(WorkerId worker, const protocol::WorkerReply& reply) override {
    if (worker == kHonest) {
      last_reply = reply;
    }
  }
  bool lend_links(WorkerId /*worker*/, const protocol::Lent& lent) override {
    rig.loans_.push_back(lent.loan);
    return true;
  }
  void start_move(const owner::Move& move) override {
    check_in_pool(move.from);
    check_in_pool(move.to);
    moves.push_back(move);
  }
  void slide(Extent from, Extent to) override {
    check_in_pool(from);
    check_in_pool(to);
  }
  // There are no bytes, so each copy has what its value's checksum says.
  Checksum checksum_at(Extent extent) const {
    for (const owner::Copy& copy : core.copies().by_slot()) {
      if (copy.extent && copy.extent->offset == extent.offset) {
        const auto [castagnoli, ieee, is_ieee_zero] = copy.value.checksum;
        return {castagnoli, *ieee != 0 ? *ieee : ~castagnoli + (has_changed_old_values ? 1 : 0)};
      }
    }
    return {};
  }
  void start_checks(const std::vector<Extent>& extents) override {
    std::vector<Checksum> found;
    for (const Extent extent : extents) {
      check_in_pool(extent);
      found.push_back(checksum_at(extent));
      if (misreads > 0) {
        --misreads;
        ++found.back().castagnoli;
      }
    }
    end_of_checks = [this, found] { core.on_checked(found, rig.now_); };
    end_checks_unless_held();
  }
  void end_checks_unless_held() {
    if (end_of_checks && !rig.holds_checks_) {
      later(std::exchange(end_of_checks, nullptr));
    }
  }
  void on_bad_copy(const protocol::Value& /*value*/, owner::BadCopy /*what*/) override {}
  void on_registered(Incarnation incarnation, const protocol::Settings& /*settings*/) override {
    self = incarnation;
  }
  void on_fenced() override {}
  void on_fleet_replaced(const protocol::CheckInReply& /*successor*/) override {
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
  void show_fences(uint64_t count) override { fences = count; }
  void show_own_save_wait(protocol::NamespaceId /*id*/, std::optional<Duration> /*wait*/) override {
  }
  void show_save_wait(Duration wait) override { save_wait = wait; }
  void show_cleared(const pool::ClearedIds& ids) override { annex->show_cleared(ids); }
  void lend(WorkerId /*worker*/, SlotId slot, Checksum /*checksum*/) override { check_slot(slot); }
  bool is_leased(SlotId slot) const override {
    check_slot(slot);
    return leases.contains(slot);
  }
  void collect_hits(std::vector<SlotId>& slots) override {
    slots.insert(slots.end(), hits.begin(), hits.end());
    hits.clear();
  }

  void pull(const transfer::Pull& pull) override {
    rig.pulls_.push_back(pull);
    check_in_pool(pull.into);
    POOLKV_CHECK(pull.into.size == pull.value.size);
    if (std::exchange(rig.holds_next_pull_, false)) {
      held_pulls.insert(pull.id);
      return;
    }
    if (const auto failure = std::exchange(rig.next_failure_, std::nullopt)) {
      later([=, this] { core.on_pulled(pull.id, *failure, rig.now_); });
      return;
    }
    later([this, pull] {
      Node& source = peer(pull.source.incarnation);
      source.askers[source.next_ask] = {this, pull.id};
      source.ask(route_of(pull));
    });
  }
  void serve(transfer::ServeId id, Extent from) override {
    check_in_pool(from);
    ++rig.serves_;
    if (!serving_workers.contains(id)) {
      later([this, id] { core.on_served(id, rig.now_); });
    }
    end_pull(id, transfer::PullResult::kComplete);
  }
  void withdraw_if_unheard(transfer::PullId /*id*/) override {}
  void withdraw(transfer::PullId id) override {
    if (held_pulls.erase(id) > 0) {
      later([=, this] { core.on_pulled(id, transfer::PullResult::kWithdrawn, rig.now_); });
    }
  }
  void decline(transfer::ServeId id) override {
    serving_workers.erase(id);
    end_pull(id, transfer::PullResult::kDeclined);
  }
  void post(const transfer::Peer& to, ByteSpan note) override {
    if (rig.loses_notes_) {
      return;
    }
    later([this, to = to.incarnation, bytes = Bytes(note.begin(), note.end())] {
      peer(to).core.on_note(self, bytes, rig.now_);
    });
  }
  void post_question(const transfer::Peer& mirror, ByteSpan question) override {
    if (!question.empty()) {
      later([this, to = mirror.incarnation, bytes = Bytes(question.begin(), question.end())] {
        peer(to).post({self}, peer(to).core.mirror().answer(self, bytes, rig.now_));
      });
    }
  }
  void warm(const transfer::Peer& /*source*/, transfer::Urgency /*urgency*/) override {}
  Duration backlog() const override { return own_backlog; }
  std::vector<transfer::SpareLink> set_aside(const transfer::Peer& /*source*/,
                                             transfer::Urgency /*urgency*/, size_t count) override {
    std::vector<transfer::SpareLink> spares;
    while (spares.size() < count && lent_links.size() < rig.spare_links_) {
      last_loan = successor(last_loan);
      lent_links[last_loan] = {};
      spares.emplace_back(rig.spare_link_).link.loan = last_loan;
    }
    return spares;
  }
  void ask(protocol::LoanId loan, std::vector<transfer::Part> parts) override {
    POOLKV_CHECK(lent_links.at(loan).empty());
    for (const transfer::Part& part : parts) {
      POOLKV_CHECK(uint64_t{part.offset} + part.size <= part.route.size);
      rig.last_direct_ask_ = part.route;
      Node& source = peer(part.route.source);
      const transfer::ServeId id = std::exchange(source.next_ask, successor(source.next_ask));
      lent_links[loan].emplace_back(&source, id);
      source.later([&source, id, route = part.route] {
        source.serving_workers.insert(id);
        source.core.on_asked(id, route, source.rig.now_);
      });
    }
  }
  void take_back(const protocol::ReturnedLink& returned) override {
    for (const auto& [source, id] : lent_links.at(returned.loan)) {
      source->later(std::bind_front(&Node::on_done, source, id));
    }
    lent_links.erase(returned.loan);
  }

  void on_done(transfer::ServeId id) {
    if (serving_workers.erase(id) > 0) {
      core.on_served(id, rig.now_);
    }
  }
  void ask(const transfer::Route& route) {
    core.on_asked(std::exchange(next_ask, successor(next_ask)), route, rig.now_);
  }
  void end_pull(transfer::ServeId id, transfer::PullResult result) {
    if (const auto asked = askers.extract(id)) {
      Node* reader = asked.mapped().first;
      const transfer::PullId pull = asked.mapped().second;
      reader->later(
          [=, this] { reader->core.on_pulled(pull, result, rig.now_, {.backlog = own_backlog}); });
    }
  }

  // A block may be moved to and fro until an eviction comes, so a move must let time pass.
  void finish_moves() {
    for (const owner::Move& move : std::exchange(moves, {})) {
      core.on_moved(move, rig.now_);
    }
  }

  void receive() {
    for (; !incoming.empty() && incoming.front().first + latency <= rig.now_;
         incoming.pop_front()) {
      POOLKV_CHECK(core.on_master_batch(LinkId{1}, incoming.front().second, rig.now_));
    }
  }

  void call(const protocol::WorkerRequest& request) {
    last_reply.reset();
    core.on_request(kHonest, request, rig.now_);
    rig.settle();
    for (const Time deadline = rig.now_ + 10s; !last_reply && rig.now_ < deadline;) {
      rig.pass(kStep);
    }
  }

  template <class Reply>
  const Reply* await(const protocol::WorkerRequest& request) {
    call(request);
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

  Rig& rig;
  const LinkId link;
  Duration own_backlog{};
  bool is_replaced = false;
  bool has_changed_old_values = false;
  bool has_ended = false;
  Incarnation self{};
  Duration latency{};
  std::deque<std::pair<Time, Bytes>> incoming;  // With when each was sent.
  std::vector<owner::Move> moves;
  std::vector<SlotId> hits;
  std::set<SlotId> leases;
  size_t misreads = 0;
  std::function<void()> end_of_checks;
  transfer::ServeId next_ask{1};
  std::map<transfer::ServeId, std::pair<Node*, transfer::PullId>> askers;
  std::set<transfer::PullId> held_pulls;
  protocol::LoanId last_loan{};
  // With the asks that each has carried.
  std::map<protocol::LoanId, std::vector<std::pair<Node*, transfer::ServeId>>> lent_links;
  std::set<transfer::ServeId> serving_workers;
  uint64_t fences = 0;
  Duration save_wait{};
  std::unique_ptr<pool::Annex> annex = std::make_unique<pool::Annex>();
  std::optional<protocol::WorkerReply> last_reply;
  owner::Owner core;
};

Rig::Rig(size_t owners, Duration age, bool has_keepers, uint64_t disk_bytes, size_t drives)
    : master_("m0", founder_id("m0"), {1, 2}, *this, *this, {}, 0) {
  const protocol::Settings settings{.shards = kShards};
  for (const auto& founding :
       master::bootstrap_groups(settings, {{founder_id("m0"), "m0", "m0"}})) {
    machines_.push_back(&master_.open(founding.group));
    machines_.back()->apply(last_index_, founding.first_entry, now_);
    machines_.back()->lead(Term{2}, founding.group == kRootGroup ? now_ : now_ - age);
  }
  nodes_.resize(owners);
  const uint64_t table_bytes = owner::CopyTable::bytes_for(pool::slot_limit(kPoolBytes));
  tables_.assign(owners, Bytes(has_keepers ? table_bytes : 0));
  drives_.assign(disk_bytes > 0 ? owners : 0, std::deque(drives, MemoryDrive(disk_bytes)));
  for (size_t host = 0; host < owners; ++host) {
    start(host);
  }
  pass(disk_bytes > 0 ? 1s : 500ms);  // A new disk waits until the root knows of it.
  POOLKV_CHECK(put_and_get({}));
}

Rig::~Rig() = default;

// Only an heir's disk needs to know them.
std::vector<MasterId> Rig::voters(GroupId /*group*/) const {
  return drives_.empty() ? std::vector<MasterId>() : std::vector{founder_id("m0")};
}

void Rig::start(size_t host, const Remnants& remnants) {
  nodes_.at(host) = std::make_unique<Node>(*this, host, remnants);
  frontend().on_link_up(nodes_[host]->link, protocol::Party::kOwner, std::to_string(host),
                        kNewestFormat);
  owner(host).on_link_up(LinkId{1}, {"m0", "m0"}, kNewestFormat, now_);
}

void Rig::end_mirrors() {
  declines_tables_ = true;
  pass(500ms);
}

LinkId Rig::link_of(size_t host) const {
  return nodes_.at(host)->link;
}

void Rig::restart(size_t host) {
  POOLKV_CHECK(tables_.at(host).empty());
  restart(host, {});
}

void Rig::lose_pool(size_t host) {
  std::ranges::fill(tables_.at(host), std::byte{});
  restart(host, {});
}

void Rig::end(size_t host) {
  Node& old = *nodes_.at(host);
  old.has_ended = true;
  while (!old.askers.empty()) {
    old.end_pull(old.askers.begin()->first, transfer::PullResult::kUnreachable);
  }
  while (!old.lent_links.empty()) {
    old.take_back({old.lent_links.begin()->first});
  }
  frontend().on_link_down(old.link);
}

void Rig::restart(size_t host, const Remnants& remnants) {
  end(host);
  if (!drives_.empty()) {
    std::ranges::for_each(drives(host), &MemoryDrive::detach);
  }
  ended_.push_back(std::move(nodes_[host]));
  start(host, remnants);
  // A daemon lets no worker or peer in before then. But the root may refuse it.
  for (const Time end = now_ + 30s; nodes_[host]->self == Incarnation{} && now_ < end;) {
    pass(kStep);
  }
}

std::vector<owner::CopyTable::Entry> Rig::rows(size_t host) const {
  Bytes memory = tables_.at(host);
  return owner::CopyTable::open(memory)->found();
}

size_t Rig::host_of(Incarnation owner) const {
  return std::ranges::find(nodes_, owner, &Node::self) - nodes_.begin();
}

owner::Owner& Rig::owner(size_t host) {
  return nodes_.at(host)->core;
}

transfer::Transport& Rig::transport(size_t host) {
  return *nodes_.at(host);
}

void Rig::change_old_values(size_t host) {
  nodes_.at(host)->has_changed_old_values = true;
}

std::vector<SlotId>& Rig::hits(size_t host) {
  return nodes_.at(host)->hits;
}

std::set<SlotId>& Rig::leases(size_t host) {
  return nodes_.at(host)->leases;
}

size_t Rig::links_lent(size_t host) const {
  return nodes_.at(host)->lent_links.size();
}

size_t Rig::pieces_kept_for_workers() const {
  size_t count = 0;
  for (const auto& node : nodes_) {
    count += node->serving_workers.size();
  }
  return count;
}

uint64_t Rig::fences(size_t host) const {
  return nodes_.at(host)->fences;
}

bool Rig::suspends_hits(size_t host, protocol::NamespaceId id) const {
  return nodes_.at(host)->annex->hits_suspended.at(raw(id));
}

Duration Rig::save_wait(size_t host) const {
  return nodes_.at(host)->save_wait;
}

bool Rig::is_replaced(size_t host) const {
  return nodes_.at(host)->is_replaced;
}

void Rig::set_latency(size_t host, Duration latency) {
  nodes_.at(host)->latency = latency;
}

void Rig::set_backlog(size_t host, Duration backlog) {
  nodes_.at(host)->own_backlog = backlog;
}

void Rig::fail_checks(size_t host, size_t count) {
  nodes_.at(host)->misreads = count;
}

void Rig::hold_checks(bool holds) {
  holds_checks_ = holds;
  std::ranges::for_each(nodes_, &Node::end_checks_unless_held);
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
  for (const auto& node : nodes_) {
    node->finish_moves();
  }
  do {
    for (const auto& event : std::exchange(under_way_, {})) {
      event();
    }
    master_.poll(now_);
    master_.flush();
    frontend().poll(now_);
    for (const auto& node : nodes_) {
      node->receive();
      node->core.poll(now_);
    }
  } while (run_drives() || !under_way_.empty());
}

std::vector<owner::Drive*> Rig::list_drives(size_t host) {
  std::vector<owner::Drive*> listed;
  for (size_t place = 0; !drives_.empty() && place < drives(host).size(); ++place) {
    listed.push_back(&drive(host, place));
  }
  return listed;
}

bool Rig::run_drives() {
  bool has_worked = false;
  for (size_t host = 0; host < drives_.size(); ++host) {
    for (const owner::DriveId id : owner::drive_ids(drives(host).size())) {
      has_worked |= drive(host, raw(id)).work_for(owner(host), id, now_);
    }
  }
  return has_worked;
}

void Rig::ask(size_t host, const transfer::Route& route) {
  nodes_.at(host)->ask(route);
}

std::optional<protocol::WorkerReply> Rig::call(size_t host,
                                               const protocol::WorkerRequest& request) {
  nodes_.at(host)->call(request);
  return nodes_[host]->last_reply;
}

std::optional<protocol::Commit> Rig::reserve(const Digest& key, uint32_t size) {
  return nodes_[0]->reserve(key, size);
}

void Rig::commit(const protocol::Commit& request) {
  owner(0).on_request(kHonest, request, now_);
}

void Rig::give(const protocol::Order& order) {
  const LinkId tool{100};
  frontend().on_link_up(tool, protocol::Party::kOperator, "operator", kNewestFormat);
  POOLKV_CHECK(frontend().on_batch(tool, encode(protocol::ToMaster(order)), now_));
  frontend().on_link_down(tool);
}

void Rig::give_and_listen(const protocol::Order& order) {
  frontend().on_link_up(kListeningTool, protocol::Party::kOperator, "operator", kNewestFormat);
  POOLKV_CHECK(frontend().on_batch(kListeningTool, encode(protocol::ToMaster(order)), now_));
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
  // Of two owners, each holds every value.
  return put != nullptr && put->outcomes[0] == protocol::WriteOutcome::kApplied && get != nullptr &&
         (get->results[0].status == protocol::ReadStatus::kLocal ||
          (get->results[0].status == protocol::ReadStatus::kFetched && nodes_.size() > kOwners));
}

void Rig::send(size_t /*link_thread*/, LinkId link, ByteSpan batch) {
  if (Node& node = *nodes_[(raw(link) - 1) % nodes_.size()]; node.link == link) {
    node.incoming.emplace_back(now_, Bytes(batch.begin(), batch.end()));
  } else if (link == kListeningTool) {
    const auto message = decode<protocol::FromMaster>(batch, kNewestFormat);
    if (message && std::holds_alternative<protocol::OrderResult>(*message)) {
      order_result_ = std::get<protocol::OrderResult>(*message);
    }
  }
}

bool Rig::propose(GroupId group, ByteSpan entry) {
  if (is_full_ || group == stalled_) {
    return false;
  }
  under_way_.emplace_back([this, group, bytes = Bytes(entry.begin(), entry.end())] {
    last_index_ = successor(last_index_);
    machine(group).apply(last_index_, bytes, now_ - clock_lag_);
  });
  return true;
}

}  // namespace poolkv
