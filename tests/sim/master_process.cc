#include "sim/master_process.h"

#include "base/sabotage.h"
#include "master/core/membership/bootstrap.h"

namespace poolkv::sim {

namespace {

// The sender of the batch, if it has a lookup.
std::optional<Incarnation> reader_of(ByteSpan batch) {
  std::optional<Incarnation> reader;
  std::ignore = decode_each<protocol::ToMaster>(batch, [&](const protocol::ToMaster& message) {
    const auto* request = std::get_if<protocol::ShardRequest>(&message);
    if (request != nullptr && std::holds_alternative<protocol::Lookup>(request->body)) {
      reader = request->owner;
    }
  });
  return reader;
}

// Enough requests to overload a link thread. They are for no shard, so they change nothing.
ByteSpan flood_from(Incarnation owner) {
  thread_local std::map<Incarnation, Bytes> floods;
  const auto [flood, is_new] = floods.try_emplace(owner);
  const protocol::ToMaster touch{protocol::ShardRequest{.owner = owner, .body = protocol::Touch{}}};
  for (size_t count = 0; is_new && count < master::ReadLimiter::kMostInBurst; ++count) {
    encode(touch, flood->second);
  }
  return flood->second;
}

// How long a thread may be off its core with no fault in force.
constexpr Duration kBriefStall = 2ms;

}  // namespace

// Shows the oracle each entry on its way to the real state machine. Each call takes the shard's
// lock anew, so the other threads may get in ahead of it.
class MasterProcess::Witness : public consensus::StateMachine {
 public:
  Witness(MasterProcess& process, GroupId group, StateMachine& real)
      : process_(process), group_(group), real_(real) {}

  void appended(LogIndex index, ByteSpan entry) override { real().appended(index, entry); }
  void truncated(LogIndex index) override { real().truncated(index); }
  void seated(const consensus::Seat& seat) override { real().seated(seat); }
  void apply(LogIndex index, ByteSpan entry, Time now) override {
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
  void finish_applying() override { real().finish_applying(); }
  void lead(Term term, Time now) override {
    process_.world_.log(process_.name() + " leads group " + std::to_string(raw(group_)) +
                        " in term " + std::to_string(raw(term)));
    real().lead(term, now);
  }
  void follow() override { real().follow(); }
  std::unique_ptr<consensus::Snapshot> snapshot() override { return real().snapshot(); }
  std::unique_ptr<consensus::Restoration> restore() override { return real().restore(); }

 private:
  StateMachine& real() {
    process_.interleave();
    return real_;
  }

  MasterProcess& process_;
  GroupId group_;
  StateMachine& real_;
};

MasterProcess::MasterProcess(Cluster& cluster, const std::string& name)
    : Process(cluster.world, name), cluster_(cluster), id_(master::master_id(name)) {}

protocol::MasterInfo MasterProcess::info() const {
  return {id_, name(), name()};
}

void MasterProcess::stall_disk(bool stalled) {
  is_disk_stalled_ = stalled;
}

void MasterProcess::stall_a_thread(Duration span) {
  if (is_running()) {
    threads_[world_.random.below(threads_.size())]->stall(span);
  }
}

// On a link of its own, which is gone before the answer comes.
void MasterProcess::give(const protocol::ToMaster& order) {
  after(0ms, [this, order] {
    const LinkId link{++cluster_.last_id};
    on_link_up(link, protocol::Party::kOperator, "operator");
    on_batch(link, encode(order));
    on_link_down(link);
  });
}

void MasterProcess::stop() {
  after(0ms, [this] {
    node_->leave();
    is_stopping_ = true;
  });
}

// The operator sees to it that one of the two goes on.
void MasterProcess::give_up_name() {
  world_.log(name() + " has lost its name");
  world_.require(has_twin(), name() + " lost its name, though no other host has it");
  kill();
  if (const auto place = std::ranges::find(cluster_.masters, this);
      place != cluster_.masters.end()) {
    cluster_.twin->is_running() ? std::swap(*place, cluster_.twin) : start();
  }
}

std::shared_ptr<Link> MasterProcess::accept(LinkId id, Link::End client, Receive receive) {
  const auto on_down = [this, id] {
    clients_.erase(id);
    on_link_down(id);
  };
  on_link_up(id, protocol::Party::kOwner, client.process->name());
  auto link =
      std::make_shared<Link>(world_, cluster_.network, std::move(client), Link::End{this, on_down});
  clients_[id] = {link, std::move(receive)};
  return link;
}

void MasterProcess::on_link_up(LinkId link, protocol::Party party, const std::string& name) {
  add_step(link_threads_[thread_of(link)], [=, this](Time /*now*/) {
    master_->frontend(thread_of(link)).on_link_up(link, party, name);
  });
}

void MasterProcess::on_batch(LinkId link, ByteSpan batch) {
  const auto step = [this, link, bytes = Bytes(batch.begin(), batch.end())](Time now) {
    master::Frontend& frontend = master_->frontend(thread_of(link));
    if (const auto reader = batches_to_swamp_ > 0 ? reader_of(bytes) : std::nullopt) {
      --batches_to_swamp_;
      world_.require(frontend.on_batch(link, flood_from(*reader), now),
                     "a master could not read a flood");
    }
    world_.require(frontend.on_batch(link, bytes, now), "a master could not read a batch");
  };
  add_step(link_threads_[thread_of(link)], step);
}

void MasterProcess::on_link_down(LinkId link) {
  add_step(link_threads_[thread_of(link)],
           [=, this](Time /*now*/) { master_->frontend(thread_of(link)).on_link_down(link); });
}

void MasterProcess::wake_apply_thread() {
  add_step(*apply_thread_, [this](Time /*now*/) { master_->apply_waiting(); });
}

void MasterProcess::add_step(Thread& thread, Thread::Step step) {
  if (world_.chance(0.1)) {
    thread.stall(world_.between(0us, kBriefStall));
  }
  thread.add(std::move(step));
}

void MasterProcess::on_start() {
  // Small logs, so that snapshots are taken and sent in every run.
  const consensus::Options options{
      .self = id_,
      .seed = world_.random.next(),
      .run_number = static_cast<uint64_t>(clock().time_since_epoch() / 1us),
      .disk_log_bytes = 8 * kKiB << world_.random.below(6),
      .memory_log_bytes = kKiB << world_.random.below(6)};
  node_.emplace(options, static_cast<consensus::Network&>(*this), disk_);
  // Entries are small here, and most would never reach the apply thread.
  const master::Threading threading{.link_threads = 1 + world_.random.below(3),
                                    .largest_inline_entry = 64 * world_.random.below(3)};
  master_.emplace(name(), DigestSecret{world_.random.next(), 1}, *node_,
                  static_cast<master::Host&>(*this), threading, world_.random.next());
  consensus_thread_.emplace(*this, [this](Time now) { return poll_consensus(now); });
  apply_thread_.emplace(*this, [](Time /*now*/) { return Time::max(); });
  threads_ = {&*consensus_thread_, &*apply_thread_};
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
  threads_.clear();
  consensus_thread_.reset();
  apply_thread_.reset();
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
  if (node_->name_loss()) {
    after(0ms, [this] { give_up_name(); });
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
      const auto step = [peer, from = id_, bytes = Bytes(frame.begin(), frame.end())](Time now) {
        peer->world_.require(peer->node_->on_frame(from, bytes, now),
                             "a master could not read a frame");
      };
      cluster_.network.send(*this, *peer,
                            [peer, step] { peer->add_step(*peer->consensus_thread_, step); });
    }
  }
}

size_t MasterProcess::processes(MasterId master) const {
  const auto is_connected = [&](const MasterProcess* host) {
    return host->id_ == master && host->is_running() && !host->is_paused() &&
           !cluster_.network.is_cut(*host, *this);
  };
  return std::ranges::count_if(cluster_.masters, is_connected) +
         (cluster_.twin != nullptr && is_connected(cluster_.twin) ? 1 : 0);
}

consensus::StateMachine& MasterProcess::open(GroupId group) {
  return *(witnesses_[group] = std::make_unique<Witness>(*this, group, master_->open(group)));
}

void MasterProcess::close(GroupId group) {
  witnesses_.erase(group);
  master_->close(group);
}

}  // namespace poolkv::sim
