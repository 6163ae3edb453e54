#include "sim/master_process.h"

#include <ranges>

#include "base/sabotage.h"
#include "newest_format.h"

namespace poolkv::sim {

namespace {

struct Contents {
  uint64_t messages = 0;
  uint64_t lookups = 0;  // Of a leader or of a quorum.
};

Contents contents_of(ByteSpan batch) {
  Contents contents;
  std::ignore = decode_each<protocol::ToMaster>(batch, [&](const protocol::ToMaster& message) {
    const auto* request = std::get_if<protocol::ShardRequest>(&message);
    const auto* quorum = std::get_if<protocol::QuorumLookup>(&message);
    const auto* chain = std::get_if<protocol::ProbeChain>(&message);
    ++contents.messages;
    if (request != nullptr && std::holds_alternative<protocol::Lookup>(request->body)) {
      ++contents.lookups;
    }
    contents.lookups += quorum != nullptr ? count_keys(*quorum) : 0;
    contents.lookups += chain != nullptr ? chain->keys.size() : 0;
  });
  return contents;
}

// Empty frames that seem to have kept the thread busy until now. They change nothing else.
void make_lap_long(master::Frontend& frontend, LinkId link, Time now) {
  using master::LoadShedder;
  for (Duration ago = 2 * LoadShedder::kLongestLap; ago > 0s; ago -= LoadShedder::kLongestFrame) {
    std::ignore = frontend.on_batch(link, {}, now - ago);
  }
}

// To read a message, and so to refuse one, takes this part of what a lookup does.
constexpr int kMessagesPerLookup = 20;

// How long a thread may be off its core with no fault in force.
constexpr Duration kBriefStall = 2ms;

}  // namespace

// Shows the oracle each entry on its way to the real state machine. The other threads may get in
// ahead of each call.
class MasterProcess::Witness : public consensus::StateMachine {
 public:
  Witness(MasterProcess& process, GroupId group, StateMachine& real)
      : process_(process),
        group_(group),
        real_(real),
        committed_before_(process.cluster_.oracle.last_proposal(group)) {}

  void appended(LogIndex index, ByteSpan entry) override { real().appended(index, entry); }
  void truncated(LogIndex index) override { real().truncated(index); }
  void on_voter_view(const consensus::VoterView& voter_view) override {
    real().on_voter_view(voter_view);
  }
  void apply(LogIndex index, ByteSpan entry, Time now) override {
    lineage_ = process_.cluster_.lineages.extend(lineage_, index, entry);
    if (process_.is_astray()) {
      real().apply(index, entry, now);
      return;
    }
    Oracle& oracle = process_.cluster_.oracle;
    // A quorum could have answered from the entry while this leader still denied it. The clock is
    // read afresh, since a thread that was stalled has an old `now`.
    process_.world_.require(!oracle.was_applied(group_, index) ||
                                !process_.node_->is_sure_leader(group_, process_.clock()) ||
                                !enforced(Safeguard::kLeaderLease),
                            "a follower applied an entry before its leader");
    oracle.on_applied(group_, index, entry);
    real().apply(index, entry, now);
  }
  std::optional<LogIndex> first_unfinished() const override { return real().first_unfinished(); }
  void finish_applying() override { real().finish_applying(); }
  bool is_backed_up() const override { return real().is_backed_up(); }
  bool has_outrun_placement() const override { return real().has_outrun_placement(); }
  void lead(Term term, Time now) override {
    process_.world_.log(process_.name() + " leads group " + std::to_string(raw(group_)) +
                        " in term " + std::to_string(raw(term)));
    process_.world_.require(
        process_.is_astray() || process_.commit_history(group_).newest().last >= committed_before_,
        process_.name() + " was elected with a log that lacks a committed entry");
    real().lead(term, now);
  }
  void follow() override { real().follow(); }
  std::unique_ptr<consensus::Snapshot> snapshot() override {
    return with_lineage(lineage_, real().snapshot());
  }
  std::unique_ptr<consensus::Restoration> restore() override {
    const auto on_restored = [this](Lineage restored) {
      process_.world_.require(
          process_.cluster_.lineages.begins_with(restored, lineage_),
          process_.name() + " has taken a snapshot that lacks an entry which it had applied");
      lineage_ = restored;
    };
    return taking_lineage(on_restored, real().restore());
  }

 private:
  StateMachine& real() const {
    process_.interleave();
    return real_;
  }

  MasterProcess& process_;
  GroupId group_;
  StateMachine& real_;
  Lineage lineage_{};
  LogIndex committed_before_;  // This replica was opened.
};

MasterProcess::MasterProcess(Cluster& cluster, const std::string& name)
    : Process(cluster.world, name), cluster_(cluster) {}

void MasterProcess::stall_disk(bool stalled) {
  is_disk_stalled_ = stalled;
}

void MasterProcess::stall_a_thread(Duration span) {
  if (is_running()) {
    threads_[world_.random.below(threads_.size())]->stall(span);
  }
}

// On a link of its own, which is gone before the answer comes.
void MasterProcess::give(const protocol::Order& order) {
  after(0ms, [this, order] {
    const LinkId link{++cluster_.last_id};
    master::NodeFormats::ByName masters;
    for (const MasterProcess* host : cluster_.master_hosts()) {
      if (host == this || consensus::contains(connected(), host->id_)) {
        masters.emplace(host->name(), kNewestFormat);
      }
    }
    master_->set_master_formats(std::move(masters));
    on_link_up(link, protocol::Party::kOperator, "operator");
    on_batch(link, encode<protocol::ToMaster>(order));
    on_link_down(link);
  });
}

void MasterProcess::recover(const protocol::RecoveryOrder& order) {
  after(0ms, [=, this] {
    add_step(*consensus_thread_, [=, this](Time now) {
      const Result<> taken = master_->recover(order, now);
      world_.log(name() + " is told to recover: " + (taken ? "taken" : taken.error().message));
    });
  });
}

void MasterProcess::stop() {
  after(0ms, [this] {
    node_->leave();
    is_stopping_ = true;
  });
}

// The operator sees to it that some host goes on under the name.
void MasterProcess::end_for_good(consensus::Exit reason) {
  const bool is_retired = reason == consensus::Exit::kRetired;
  world_.log(name() + (is_retired ? " ends, retired" : " ends, superseded"));
  world_.require(is_retired ? cluster_.oracle.was_retired(id_) : has_twin(),
                 name() + " ends, though nothing has taken its place");
  kill();
  const auto place = std::ranges::find(cluster_.masters, this);
  if (place == cluster_.masters.end()) {
    return;
  }
  if (has_twin() && cluster_.twin->is_running()) {
    std::swap(*place, cluster_.twin);
    return;
  }
  if (is_retired) {
    disk_ = {};
  }
  start();
}

std::shared_ptr<Link> MasterProcess::accept(LinkId id, Link::End client, Receive receive) {
  const auto on_down = [this, id] {
    clients_.erase(id);
    on_link_down(id);
  };
  if (client.process->is_astray() != is_astray() || client.process->may_have_changed_sides()) {
    links_across_fork_.insert(id);
  }
  on_link_up(id, protocol::Party::kOwner, client.process->name());
  auto link =
      std::make_shared<Link>(world_, cluster_.network, std::move(client), Link::End{this, on_down});
  clients_[id] = {link, std::move(receive)};
  return link;
}

void MasterProcess::on_link_up(LinkId link, protocol::Party party, const std::string& name) {
  add_step(link_threads_[thread_of(link)], [=, this](Time /*now*/) {
    master_->frontend(thread_of(link)).on_link_up(link, party, name, kNewestFormat);
  });
}

void MasterProcess::on_batch(LinkId link, ByteSpan batch) {
  Thread& thread = link_threads_[thread_of(link)];
  Bytes bytes(batch.begin(), batch.end());
  if (lookup_cost_ == 0s) {
    add_step(thread, [=, this](Time now) { read_batch(link, bytes, now); });
    return;
  }
  if (unread_[link].empty()) {
    add_step(thread, [=, this](Time /*now*/) { read_socket(link); });
  }
  unread_[link].push_back(std::move(bytes));
}

// A thread that has fallen behind finds many frames in each socket.
void MasterProcess::read_socket(LinkId link) {
  for (const Bytes& batch : std::views::reverse(std::exchange(unread_[link], {}))) {
    link_threads_[thread_of(link)].add_next([=, this](Time now) { read_batch(link, batch, now); });
  }
}

void MasterProcess::read_batch(LinkId link, ByteSpan batch, Time now) {
  if (closed_links_.contains(link)) {
    return;
  }
  master::Frontend& frontend = master_->frontend(thread_of(link));
  const auto [messages, lookups] = contents_of(batch);
  if (batches_to_swamp_ > 0 && lookups > 0) {
    --batches_to_swamp_;
    make_lap_long(frontend, link, now);
  }
  const uint64_t refused = frontend.refused_reads();
  if (!frontend.on_batch(link, batch, now)) {
    world_.require(links_across_fork_.contains(link), "a master could not read a batch");
    closed_links_.insert(link);
    if (const auto client = clients_.find(link); client != clients_.end()) {
      client->second.link->break_off();
    }
  }
  if (lookup_cost_ > 0s) {
    const uint64_t served = lookups - (frontend.refused_reads() - refused);
    const Duration cost = lookup_cost_ * served + lookup_cost_ * messages / kMessagesPerLookup;
    link_threads_[thread_of(link)].occupy(cost * static_cast<int>(link_threads_.size()));
  }
}

void MasterProcess::on_link_down(LinkId link) {
  add_step(link_threads_[thread_of(link)],
           [=, this](Time /*now*/) { master_->frontend(thread_of(link)).on_link_down(link); });
}

// It may lose its core between any two turns, which may end between any two steps.
Time MasterProcess::write(size_t writer, Time now) {
  while (master_->write(writer, now)) {
    if (world_.chance(0.05)) {
      writers_[writer].stall(world_.between(0us, kBriefStall));
      return now;
    }
  }
  return Time::max();
}

void MasterProcess::add_step(Thread& thread, Thread::Step step) {
  if (world_.chance(0.1)) {
    thread.stall(world_.between(0us, kBriefStall));
  }
  thread.add(std::move(step));
}

void MasterProcess::on_start() {
  id_ = disk_.id(name(), world_.random);
  // Small logs, so that snapshots are taken and sent in every run.
  const consensus::Options options{
      .self = id_,
      .seed = world_.random.next(),
      .run_number = static_cast<uint64_t>(clock().time_since_epoch() / 1us),
      .disk_log_bytes = 8 * kKiB << world_.random.below(6),
      .memory_log_bytes = kKiB << world_.random.below(6)};
  node_.emplace(options, static_cast<consensus::Network&>(*this), disk_);
  const master::Threading threading{.link_threads = 1 + world_.random.below(3),
                                    .writers = 1 + world_.random.below(2),
                                    .steps_per_turn = world_.chance(0.75) ? 1U : 100U};
  const DigestSecret secret{world_.random.next(), 1};
  known_as_ = protocol::MasterRun{digest_of("run", secret).low};
  master_.emplace(name(), id_, secret, *node_, static_cast<master::Host&>(*this), threading,
                  world_.random.next());
  master_->set_spread_from(cluster_.spread_from);
  // Small enough that tables load in several pages, and that some mirrors cannot resume.
  master_->set_feed_sizes(
      {.page = size_t{2} << world_.random.below(6), .ring = size_t{4} << world_.random.below(10)});
  consensus_thread_.emplace(*this, [this](Time now) { return poll_consensus(now); });
  threads_ = {&*consensus_thread_};
  for (size_t writer = 0; writer < threading.writers; ++writer) {
    writers_.emplace_back(*this, std::bind_front(&MasterProcess::write, this, writer));
    threads_.push_back(&writers_.back());
  }
  for (size_t thread = 0; thread < threading.link_threads; ++thread) {
    link_threads_.emplace_back(
        *this, [this, thread](Time now) { return master_->frontend(thread).poll(now); });
    threads_.push_back(&link_threads_.back());
  }
  node_->start(*this, clock());
}

void MasterProcess::on_kill() {
  for (const auto& [id, client] : std::exchange(clients_, {})) {
    client.link->break_off();
  }
  unread_.clear();
  threads_.clear();
  consensus_thread_.reset();
  writers_.clear();
  link_threads_.clear();
  node_.reset();
  witnesses_.clear();
  master_.reset();
  is_syncing_ = false;
  is_stopping_ = false;
  disk_.crash(world_.random);
}

Time MasterProcess::poll() {
  for (Thread* thread : threads_) {
    thread->run();
  }
  if (const std::optional<consensus::Exit> reason = node_->exit()) {
    after(0ms, [this, reason] { end_for_good(*reason); });
  } else if (is_stopping_ && !node_->can_hand_over(clock())) {
    after(0ms, [this] { kill(); });
  }
  if (disk_.has_work() && !is_disk_stalled_ && !std::exchange(is_syncing_, true)) {
    after(world_.between(100us, world_.chance(0.01) ? 50ms : 2ms), [this] {
      is_syncing_ = false;
      disk_.sync();
      consensus_thread_->wake();
    });
  }
  Time next = Time::max();
  for (const Thread* thread : threads_) {
    next = std::min(next, thread->due());
  }
  return std::max(next, clock());
}

Time MasterProcess::poll_consensus(Time now) {
  master_->set_may_have_older_daemons(hears_older_daemons_);
  node_->poll(now);
  master_->flush();
  interleave();
  const Time next = master_->poll(now);
  interleave();
  const Time next_for_node = node_->poll(now);
  master_->flush();
  return std::min(next, next_for_node);
}

// In the midst of a step of the consensus thread.
void MasterProcess::interleave() {
  for (Thread* thread : std::span(threads_).subspan(1)) {
    if (thread->due() <= clock() + kBriefStall && world_.chance(0.5)) {
      thread->run(kBriefStall);
    }
  }
}

void MasterProcess::send(size_t /*link_thread*/, LinkId link, ByteSpan batch) {
  if (const auto client = clients_.find(link); client != clients_.end()) {
    client->second.link->send(
        *this, [receive = client->second.receive, bytes = Bytes(batch.begin(), batch.end())] {
          receive(bytes);
        });
  }
}

void MasterProcess::send(MasterId to, ByteSpan frame) {
  for (MasterProcess* peer : cluster_.master_hosts()) {
    if (peer->id_ == to) {
      const auto step = [peer, from = id_, to,
                         bytes = Bytes(frame.begin(), frame.end())](Time now) {
        peer->world_.require(peer->id_ != to || peer->node_->on_frame(from, bytes, now),
                             "a master could not read a frame");
      };
      cluster_.network.send(*this, *peer,
                            [peer, step] { peer->add_step(*peer->consensus_thread_, step); });
    }
  }
}

std::vector<MasterId> MasterProcess::connected() const {
  std::vector<MasterId> masters;
  for (const MasterProcess* host : cluster_.master_hosts()) {
    if (host->id_ != id_ && host->is_running() && !consensus::contains(masters, host->id_) &&
        !cluster_.network.is_cut(*this, *host)) {
      masters.push_back(host->id_);
    }
  }
  return masters;
}

// The host that is in service has the name's address. While it is down, its twin may take that.
std::optional<MasterId> MasterProcess::disk_at_address_of(MasterId master) const {
  for (const MasterProcess* host : cluster_.master_hosts()) {
    if (have_same_name(host->id_, master) && host->is_running()) {
      return cluster_.network.is_cut(*host, *this) ? std::nullopt : std::optional(host->id_);
    }
  }
  return std::nullopt;
}

consensus::StateMachine& MasterProcess::open(GroupId group) {
  return *(witnesses_[group] = std::make_unique<Witness>(*this, group, master_->open(group)));
}

void MasterProcess::close(GroupId group) {
  witnesses_.erase(group);
  master_->close(group);
}

void MasterProcess::on_note(MasterId from, ByteSpan note, Time now) {
  master_->on_note(from, note, now);
}

}  // namespace poolkv::sim
